package decl

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/placewell/placewell/internal/agent/codec"
	"github.com/placewell/placewell/internal/cluster/outcome"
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
type Binding interface {
	Contract() *Method
	// Serve decodes an argument, runs the method and appends its result to reply.
	// ran is false if the argument did not decode.
	Serve(ctx context.Context, impl any, request, reply []byte) (_ []byte, ran bool, err error)
	problem() error
}

// Bound is a contract with its implementation.
type Bound[A, R any] struct {
	method *Method
	err    error

	Run func(ctx context.Context, impl any, arg A) (R, error)
	// Key is nil unless calls go to the key's owner.
	Key    func(A) string
	Arg    *codec.Codec[A]
	Result *codec.Codec[R]
	// FlatArg and FlatResult are set if assignment makes a full copy.
	FlatArg, FlatResult bool
}

// Bind returns a binding. Compile reports it if A or R cannot travel.
func Bind[A, R any](m *Method, run func(context.Context, any, A) (R, error), key func(A) string) *Bound[A, R] {
	b := &Bound[A, R]{method: m, Run: run, Key: key}
	var err error
	if b.Arg, err = codec.For[A](); err != nil {
		b.err = fmt.Errorf("the argument of %s: %w", m.Name, err)
	} else if b.Result, err = codec.For[R](); err != nil {
		b.err = fmt.Errorf("the result of %s: %w", m.Name, err)
	} else {
		b.FlatArg, b.FlatResult = b.Arg.Flat(), b.Result.Flat()
	}
	return b
}

// Contract returns the contract.
func (b *Bound[A, R]) Contract() *Method { return b.method }

func (b *Bound[A, R]) problem() error { return b.err }

// Serve implements Binding.
func (b *Bound[A, R]) Serve(ctx context.Context, impl any, request, reply []byte) ([]byte, bool, error) {
	var values struct { // one allocation for both
		arg    A
		result R
	}
	err := b.Arg.Decode(request, &values.arg)
	if err != nil {
		return nil, false, outcome.Refused("%w", b.BadArg(err))
	}
	if values.result, err = b.Run(ctx, impl, values.arg); err != nil {
		return nil, true, err
	}
	if reply, err = b.Result.Append(reply, &values.result); err != nil {
		return nil, true, b.BadResult(err)
	}
	return reply, true, nil
}

// BadArg explains why one argument, such as a cyclic one, cannot travel.
func (b *Bound[A, R]) BadArg(err error) error {
	return fmt.Errorf("the argument of %s cannot travel: %w", b.method.Name, err)
}

// BadResult explains why one result cannot travel.
func (b *Bound[A, R]) BadResult(err error) error {
	return fmt.Errorf("the result of %s cannot travel: %w", b.method.Name, err)
}
