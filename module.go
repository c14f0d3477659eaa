package placewell

import (
	"context"
	"reflect"
	"runtime"

	"github.com/placewell/placewell/internal/agent/decl"
)

// Module is the unit that the runtime places. Define makes one.
type Module = *decl.Module

// An Option adds a method, route, task or constraint to a module.
type Option struct{ apply func(*decl.Module) }

// Define declares a module. Each replica gets its value from open, whose ctx
// lasts until the replica stops. Other modules may not be running yet, so open
// should not call them. If the value has a method Close() or Close() error, it
// runs when the replica stops, after its last call has returned. If a call
// still hangs when the process must end, Close runs beside it.
func Define[T any](name string, open func(context.Context) (T, error), options ...Option) Module {
	m := &decl.Module{Type: reflect.TypeFor[T]()}
	m.Name = name
	m.Owns(open)
	m.Bare = isNew(open)
	m.Open = func(ctx context.Context, _ any) (any, error) { return open(ctx) }
	for _, option := range options {
		option.apply(m)
	}
	return m
}

// New is the open function of a module whose value needs no setting up.
func New[T any](context.Context) (*T, error) { return new(T), nil }

// isNew reports whether open is an instance of New. All of those have one name.
func isNew(open any) bool {
	name := func(function any) string { return runtime.FuncForPC(reflect.ValueOf(function).Pointer()).Name() }
	return name(open) == name(New[struct{}])
}

// DefineWith is Define for a module with settings or secrets. C is a struct,
// read from the table with the module's name in the version's TOML file. If *C
// has a method Defaults(), it runs before the file is read, and Validate() error
// after. An unknown or invalid setting stops a deploy before anything starts.
func DefineWith[C, T any](name string, open func(context.Context, C) (T, error), options ...Option) Module {
	m := Define[T](name, nil, options...)
	m.Owns(open)
	m.NewConfig = func() any { return new(C) }
	m.Open = func(ctx context.Context, config any) (any, error) { return open(ctx, *config.(*C)) }
	return m
}

// Isolated keeps the module in a process with no other module.
func Isolated() Option {
	return Option{func(m *decl.Module) { m.Isolated = true }}
}

// Resumable keeps the module open in a standby, so that a rollback need not open it again.
// Other modules are closed once their version has drained, and a rollback opens them afresh.
//
// Declare it only if the module works in nothing but its methods, routes, Background and Job;
// remembers nothing that a later version could change, as a cache does; and writes nothing in
// Close. It must not keep what Version or Draining gave to its open function (journal/standby.md).
func Resumable() Option {
	return Option{func(m *decl.Module) { m.Resumable = true }}
}

// Contained declares two things of the module's methods and routes. They have no effect outside its
// tables, calls and tasks, which they use with the context that they are given. So they send no mail, charge no
// card and hand no work to another request. And they leave nothing in the module's memory that changes a later
// answer, not even after a write has returned, though they may cache what they have read.
//
// The runtime may then run them for work that never takes effect, such as a copy of a request (docs/trying-releases.md).
// The module's tasks and jobs are not covered, and may have any effect. The contexts of its open function and of
// Background can only read, in the module and in whatever they call, since a copy could hand its work to them.
func Contained() Option {
	return Option{func(m *decl.Module) { m.Contained = true }}
}

// MaxReplicas lets each version run the module on at most n machines.
func MaxReplicas(n int) Option {
	return Option{func(m *decl.Module) {
		if m.MaxReplicas = n; n < 1 {
			m.Problemf("MaxReplicas(%d) must be at least 1", n)
		}
	}}
}

// MaxShare lets each version run the module on at most this share of the
// machines, rounded down, but always on two.
func MaxShare(share float64) Option {
	return Option{func(m *decl.Module) {
		if m.MaxShare = share; !(share > 0 && share <= 1) {
			m.Problemf("MaxShare(%v) must be above 0 and at most 1", share)
		}
	}}
}

// RequireLabel runs the module only on machines that have the label.
func RequireLabel(label string) Option {
	return Option{func(m *decl.Module) { m.Label = label }}
}

// Check adds a test that a new version must pass before its cut. It may call
// any method and read shared data, but may not write it.
func Check[T any](check func(T, context.Context) error) Option {
	return Option{func(m *decl.Module) {
		decl.Expect[T](m, "its check")
		m.Owns(check)
		m.Checks = append(m.Checks, func(ctx context.Context, impl any) error { return check(impl.(T), ctx) })
	}}
}

// Background runs work on every replica of the module while its version serves.
// It starts after the version's cut. Its ctx ends just before the next cut, when
// the replica stops, and when the machine's lease lapses. Work that returns an
// error or panics is started again after a pause, as is work that a lapse ended.
func Background[T any](work func(T, context.Context) error) Option {
	return background("", work)
}

// Job is Background on one replica in the whole cluster, across versions. If
// that replica is lost, another takes over. A replica that is paused learns so
// only when it wakes, so work must stay safe if it overlaps for that moment.
func Job[T any](name string, work func(T, context.Context) error) Option {
	if name == "" {
		return Option{func(m *decl.Module) { m.Problemf("a job needs a name") }}
	}
	return background(name, work)
}

func background[T any](job string, work func(T, context.Context) error) Option {
	return Option{func(m *decl.Module) {
		decl.Expect[T](m, "its background work")
		m.Owns(work)
		run := func(ctx context.Context, impl any) error { return work(impl.(T), ctx) }
		m.Background = append(m.Background, decl.Background{Job: job, Run: run})
	}}
}
