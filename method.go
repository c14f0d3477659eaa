package placewell

import (
	"context"

	"github.com/placewell/placewell/internal/agent"
	"github.com/placewell/placewell/internal/agent/decl"
)

// Contract is a method that takes an A and returns an R. It refers to no code,
// so it can live in a package that both caller and implementation import.
type Contract[A, R any] struct{ method *decl.Method }

// Method declares a contract, named "module.Method". Assign it to a
// package-level variable. It is an error at start-up if no module binds it, or
// if A or R holds something that cannot travel, such as a channel.
func Method[A, R any](name string) Contract[A, R] {
	return Contract[A, R]{decl.NewMethod(name)}
}

// Name returns the name that the contract was declared with.
func (c Contract[A, R]) Name() string { return c.method.Name }

// Call runs the method at most once, on this version, wherever its module is.
// The ctx must come from the runtime, or be derived from one that does. The
// method sees its deadline, cancellation and Metadata, and no other value.
//
// The error is the method's own, or matches ErrRefused, ErrUnknown, ErrPanicked or
// ErrRecursion, or says that a value has a cycle or is too large to send. The method's
// own is a copy, in which errors.Is and errors.As find what Sentinel and ErrorType declare.
func (c Contract[A, R]) Call(ctx context.Context, arg A) (R, error) {
	return agent.Call[A, R](agent.Lasting(ctx), c.method, arg)
}

// Bind makes run the implementation of a contract. It is usually a method
// expression, such as (*Stock).Reserve.
func Bind[T, A, R any](c Contract[A, R], run func(T, context.Context, A) (R, error)) Option {
	return BindKeyed(c, run, nil)
}

// BindKeyed is Bind for a method whose calls should reach the same replica when
// they have the same key. It makes the module keyed. A key gives affinity, not a
// lock: two versions overlap, and a hot key may get several owners.
func BindKeyed[T, A, R any](c Contract[A, R], run func(T, context.Context, A) (R, error), key func(A) string) Option {
	return Option{func(m *decl.Module) {
		if c.method == nil {
			m.Problemf("it binds a contract that Method did not make")
			return
		}
		decl.Expect[T](m, "the function bound to "+c.Name())
		m.Owns(run)
		m.Keyed = m.Keyed || key != nil
		untyped := func(ctx context.Context, impl any, arg A) (R, error) { return run(impl.(T), ctx, arg) }
		m.Bindings = append(m.Bindings, decl.Bind(c.method, untyped, key))
	}}
}
