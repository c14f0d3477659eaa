package placewell

import (
	"cmp"
	"context"
	"errors"
	"reflect"
	"time"

	"github.com/placewell/placewell/internal/agent"
	"github.com/placewell/placewell/internal/agent/decl"
	"github.com/placewell/placewell/internal/agent/table"
	"github.com/placewell/placewell/internal/agent/task"
	"github.com/placewell/placewell/internal/agent/txn"
	"github.com/placewell/placewell/state"
)

// DefaultConcurrency is how many tasks of one kind a replica runs at once, unless Concurrency says otherwise.
const DefaultConcurrency = 128

// The most that a task's options may ask for.
const (
	maxConcurrency = 10_000
	maxTaskTimeout = 24 * time.Hour
)

var errNoTask = errors.New("this contract was not made by placewell.Task")

// TaskContract is a kind of task, which is a call for later that takes an A. Like a Contract, it refers to no code.
type TaskContract[A any] struct {
	method *decl.Method
	table  *table.Declaration
}

// Task declares a kind of task, named "module.Task". Assign it to a package-level variable, and bind it with BindTask.
// Its arguments are stored, so A and the options are as in state.NewTable, and a deploy checks them in the same way.
func Task[A any](name string, options ...state.Option) TaskContract[A] {
	var gathered table.Options
	for _, option := range options {
		option(&gathered)
	}
	method := decl.NewMethod(name)
	method.IsTask = true
	return TaskContract[A]{method, table.DeclareTasks(name, reflect.TypeFor[A](), gathered)}
}

// Name returns the name that the task was declared with.
func (c TaskContract[A]) Name() string { return c.method.Name }

// Send stores a task, which runs as a new request on the version that serves when it is due. That is now, unless an
// option says otherwise. In a transaction Send returns at once, and the task exists only if that commits.
//
// A task that sends several with equal arguments must tell them apart with Named, unless it is Atomic and sends them in its own transaction.
// The new task's ID is derived from its argument, so a task cannot send one with a type that marshals itself, other than a well-known one such as a time.
//
// An error that matches ErrUnknown means that the task may have been stored, once. After any other, it was not.
func (c TaskContract[A]) Send(ctx context.Context, arg A, options ...SendOption) error {
	how := table.Sending{Parent: TaskID(ctx)}
	if c.method == nil {
		return errNoTask
	}
	for _, option := range options {
		if option.due != nil && how.Due != nil || option.name != "" && how.Name != "" || option.key != nil && how.Key != nil {
			return errors.New("a task takes only one of After and At, one Named and one Key")
		}
		if option.due != nil {
			how.Due = option.due
		}
		how.Name, how.Key = how.Name+option.name, cmp.Or(option.key, how.Key)
	}
	return table.Send(agent.Lasting(ctx), c.table, arg, how)
}

// Cancel cancels the unfinished tasks of this kind that were sent with the Key. It is no error if there are none. In a transaction it
// returns at once, and takes effect only if that commits. Errors are as for Send.
//
// An attempt that a replica has already claimed goes on, and later tasks with the key wait for it. It is not retried, and leads to no OnGiveUp.
// If it is Atomic, it commits before the cancellation or never, so the cancellation may have to wait for it.
func (c TaskContract[A]) Cancel(ctx context.Context, key string) error {
	if c.method == nil {
		return errNoTask
	}
	return table.Cancel(agent.Lasting(ctx), c.table, key)
}

// A SendOption says when a task is due, which work it is, or what its key is.
type SendOption struct {
	due  func(now time.Time) time.Time
	name string
	key  *string
}

// Key gives a task a key, of 1 to 1,024 bytes. The tasks of one kind and key run one at a time, in the order in which they were committed.
// Each waits until the one before it is done, even while that is not yet due, pauses before a retry, or has given up.
func Key(key string) SendOption { return SendOption{key: &key} }

// After makes a task due after a delay, of up to ten years.
func After(d time.Duration) SendOption {
	return SendOption{due: func(now time.Time) time.Time { return now.Add(d) }}
}

// At makes a task due at a time, or now if that has passed.
func At(t time.Time) SendOption {
	return SendOption{due: func(time.Time) time.Time { return t }}
}

// Named says which piece of its sender's work a task is, such as "instalment 3", where the argument does not.
// If a later attempt of the sender gives the same name, kind and argument, it means the same task, and that gets the same TaskID.
// One attempt cannot send two such tasks. The name has no effect when a request or a job sends the task.
func Named(name string) SendOption { return SendOption{name: name} }

// A TaskOption changes how tasks are run. It is Retries, OnGiveUp, Concurrency, Timeout or Atomic.
type TaskOption interface {
	applyToTask(*decl.Module, *task.Kind)
}

type taskOption func(*task.Kind)

func (o taskOption) applyToTask(_ *decl.Module, k *task.Kind) { o(k) }

func (o RouteOption) applyToTask(m *decl.Module, k *task.Kind) {
	var r decl.Route
	r.Timeout, r.Atomic = k.Timeout, k.Atomic
	o.apply(&r)
	k.Timeout, k.Atomic = r.Timeout, r.Atomic
	if r.KeyParam != "" {
		m.Problemf("task %s: KeyParam is an option of a route", k.Name)
	}
	if r.Priority != 0 {
		m.Problemf("task %s: Critical and Sheddable are options of a route", k.Name)
	}
	if r.RequiresKey {
		m.Problemf("task %s: RequireKey is an option of a route", k.Name)
	}
}

// Retries lets a task be attempted up to n more times, after an attempt that failed or was lost. Such an attempt may
// have done any part of its work, unless the task is Atomic. The pause between attempts doubles from a second to an hour.
func Retries(n int) TaskOption { return taskOption(func(k *task.Kind) { k.Retries = n }) }

// OnGiveUp replaces a task that gives up by a task of another kind, with the same argument and no key. One transaction does both.
// The task is then not kept for the operator, and the next with its key may run. Its attempts may have done any part of its work, unless it is Atomic.
func OnGiveUp[A any](fallback TaskContract[A]) TaskOption { return giveUpOption[A]{fallback} }

type giveUpOption[A any] struct{ fallback TaskContract[A] }

func (o giveUpOption[A]) applyToTask(m *decl.Module, k *task.Kind) {
	switch {
	case o.fallback.method == nil:
		m.Problemf("task %s: OnGiveUp was given a contract that Task did not make", k.Name)
	case k.Fallback != nil:
		m.Problemf("task %s: it takes only one OnGiveUp", k.Name)
	case k.Argument != reflect.TypeFor[A]():
		m.Problemf("task %s: OnGiveUp needs a task that takes a %v, and %s takes a %v", k.Name, k.Argument, o.fallback.Name(), reflect.TypeFor[A]())
	default:
		k.Fallback = &task.Fallback{Name: o.fallback.Name(), Send: func(ctx context.Context, stored []byte, how table.Sending) error {
			return table.HandOver[A](ctx, k.Table, o.fallback.table, stored, how)
		}}
	}
}

// Concurrency lets each replica of the module run at most n tasks of the kind at once.
func Concurrency(n int) TaskOption { return taskOption(func(k *task.Kind) { k.Concurrency = n }) }

// BindTask makes run the implementation of a kind of task. A task is done once run returns nil. Otherwise, and
// if its process dies meanwhile, it gives up and is kept for the operator, unless Retries says to try again.
//
// With Atomic, each attempt is one transaction, which commits if run returns nil. The commit also
// deletes the task, so its writes are made at most once however many attempts it takes.
func BindTask[T, A any](c TaskContract[A], run func(T, context.Context, A) error, options ...TaskOption) Option {
	return Option{func(m *decl.Module) {
		if c.method == nil {
			m.Problemf("it binds a contract that Task did not make")
			return
		}
		decl.Expect[T](m, "the function bound to "+c.Name())
		m.Owns(run)
		kind := c.kind(m, options)
		untyped := func(ctx context.Context, impl any, stored []byte) (none struct{}, _ error) {
			arg, err := table.Argument[A](ctx, c.table, stored)
			if err != nil {
				return none, err
			}
			return none, run(impl.(T), ctx, arg)
		}
		m.Tasks, m.Bindings = append(m.Tasks, kind), append(m.Bindings, decl.Bind(c.method, untyped, nil))
		m.Background = append(m.Background, decl.Background{Tasks: true, Run: func(ctx context.Context, _ any) error {
			agent.RunTasks(ctx, kind, c.method)
			return nil
		}})
	}}
}

func (c TaskContract[A]) kind(m *decl.Module, options []TaskOption) *task.Kind {
	k := &task.Kind{Name: c.Name(), Table: c.table, Argument: reflect.TypeFor[A](), Concurrency: DefaultConcurrency, Timeout: DefaultTimeout}
	for _, option := range options {
		option.applyToTask(m, k)
	}
	switch {
	case k.Retries < 0:
		m.Problemf("task %s: Retries(%d) must not be negative", k.Name, k.Retries)
	case k.Concurrency < 1 || k.Concurrency > maxConcurrency:
		m.Problemf("task %s: Concurrency(%d) must be from 1 to %d", k.Name, k.Concurrency, maxConcurrency)
	case k.Timeout <= 0 || k.Timeout > maxTaskTimeout:
		m.Problemf("task %s: Timeout(%v) must be positive, and at most %v", k.Name, k.Timeout, maxTaskTimeout)
	case k.Atomic:
		k.Timeout = min(k.Timeout, txn.MaxTime)
	}
	return k
}

// BindCron is BindTask, and has the runtime send a task at each time of a schedule, with that time as its argument.
// The schedule has the five fields of cron, such as "30 3 * * MON-FRI", and is read in a zone such as "Europe/Lisbon".
// If several of its times pass while no version serves, only the last is sent.
func BindCron[T any](c TaskContract[time.Time], schedule, zone string, run func(T, context.Context, time.Time) error, options ...TaskOption) Option {
	return Option{func(m *decl.Module) {
		parsed, err := task.ParseSchedule(schedule, zone)
		if err != nil {
			m.Problemf("%w", err)
		}
		scheduled := taskOption(func(k *task.Kind) { k.Schedule = parsed })
		BindTask(c, run, append([]TaskOption{scheduled}, options...)...).apply(m)
	}}
}

// TaskID returns the ID of the task that ctx works for, in any module, or "". Every attempt at
// one task has the same ID, so it suits an outside system's idempotency key.
//
// Another task has that ID only if a later run of the same sender has sent the same task again. See Named.
func TaskID(ctx context.Context) string {
	id, _ := agent.TaskAttempt(ctx)
	return id
}

// TaskAttempt returns the number of the attempt that ctx works for, from 1, or 0 outside a task.
func TaskAttempt(ctx context.Context) int {
	_, attempt := agent.TaskAttempt(ctx)
	return attempt
}
