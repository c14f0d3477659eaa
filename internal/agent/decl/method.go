package decl

import (
	"context"
	"slices"
	"sync"
)

// Method is a declared contract.
type Method struct {
	Name string
	// ID is its index in Declared.
	ID int
}

// Contracts are package-level variables, so the list of them is the one thing
// that belongs to the process and not to an agent.
var declared struct {
	sync.Mutex
	methods []*Method
}

// NewMethod declares a contract.
func NewMethod(name string) *Method {
	declared.Lock()
	defer declared.Unlock()
	m := &Method{Name: name, ID: len(declared.methods)}
	declared.methods = append(declared.methods, m)
	return m
}

// Declared returns every contract that the binary has declared.
func Declared() []*Method {
	declared.Lock()
	defer declared.Unlock()
	return slices.Clone(declared.methods)
}

// Binding is a *Bound of any types.
type Binding interface{ Contract() *Method }

// Bound is a contract with its implementation.
type Bound[A, R any] struct {
	Method *Method
	Run    func(impl any, ctx context.Context, arg A) (R, error)
	// Key is nil unless calls go to the key's owner.
	Key func(A) string
}

// Contract returns the contract.
func (b *Bound[A, R]) Contract() *Method { return b.Method }
