package decl

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/placewell/placewell/internal/agent/codec"
)

// Method is a declared contract.
type Method struct {
	Name string
	// ID is its index in Declared.
	ID     int
	IsTask bool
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
type Binding interface {
	Contract() *Method
	// Serve decodes an argument, runs the method and appends its result to reply.
	// failed is told the key of a call that fails.
	Serve(ctx context.Context, impl any, request, reply []byte, failed KeyLog) ([]byte, error)
	problem() error
}

// KeyLog notes keys.
type KeyLog interface{ NoteKey(key string) }

// Bound is a contract with its implementation.
type Bound[A, R any] struct {
	Run func(ctx context.Context, impl any, arg A) (R, error)
	// Key is nil unless calls go to the key's owner.
	Key    func(A) string
	Arg    codec.Codec[A]
	Result codec.Codec[R]
	// FlatArg and FlatResult are set if assignment makes a full copy.
	FlatArg, FlatResult bool

	method *Method
	err    error
}

// Bind returns a binding. Compile reports it if A or R cannot travel.
func Bind[A, R any](m *Method, run func(context.Context, any, A) (R, error), key func(A) string) *Bound[A, R] {
	b := &Bound[A, R]{method: m, Run: run, Key: key}
	arg, err := codec.For[A]()
	if err != nil {
		b.err = fmt.Errorf("the argument of %s: %w", m.Name, err)
		return b
	}
	result, err := codec.For[R]()
	if err != nil {
		b.err = fmt.Errorf("the result of %s: %w", m.Name, err)
		return b
	}
	b.Arg, b.Result, b.FlatArg, b.FlatResult = *arg, *result, arg.Flat(), result.Flat()
	return b
}

// Contract returns the contract.
func (b *Bound[A, R]) Contract() *Method { return b.method }

func (b *Bound[A, R]) problem() error { return b.err }

// Serve implements Binding.
func (b *Bound[A, R]) Serve(ctx context.Context, impl any, request, reply []byte, failed KeyLog) ([]byte, error) {
	var arg A
	err := b.Arg.Decode(request, &arg)
	if err != nil {
		return nil, b.BadArg(err) // No other replica would do better, so it is no refusal.
	}
	succeeded := false
	if b.Key != nil {
		key := b.Key(arg)
		defer func() {
			if !succeeded {
				failed.NoteKey(key)
			}
		}()
	}
	result, err := b.Run(ctx, impl, arg)
	if err != nil {
		return nil, err
	}
	if reply, err = b.Result.Append(reply, &result); err != nil {
		return nil, b.BadResult(err)
	}
	succeeded = true
	return reply, nil
}

// BadArg explains why one argument, such as a cyclic one, cannot travel.
func (b *Bound[A, R]) BadArg(err error) error {
	return fmt.Errorf("the argument of %s cannot travel: %w", b.method.Name, err)
}

// BadResult explains why one result cannot travel.
func (b *Bound[A, R]) BadResult(err error) error {
	return fmt.Errorf("the result of %s cannot travel: %w", b.method.Name, err)
}
