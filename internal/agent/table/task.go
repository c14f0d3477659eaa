package table

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"reflect"
	"time"

	"github.com/placewell/placewell/internal/agent/txn"
	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/queue"
)

// The arguments of one kind of task are the records of a table, so they have its schemas, conversions and checks.

// ErrClaimLost is why Consume commits nothing for a task that is no longer its attempt's.
var ErrClaimLost = errors.New("the task was cancelled or dropped, or the attempt took so long that it was given up")

// DeclareTasks is Declare for the arguments of a kind of task.
func DeclareTasks(kind string, t reflect.Type, options Options) *Declaration {
	d := declare(queue.SpacePrefix, kind, t, options)
	if options.KeepFor != nil {
		d.err = errors.New("state.KeepFor is no option of a task")
	}
	return d
}

// A Sending says how to send a task. The zero value sends it now, with a new ID.
type Sending struct {
	Due  func(now time.Time) time.Time
	ID   string
	Sent kv.Instant
	// Parent is the ID of the task whose work this is, if it is one's.
	Parent string
	// Name says which piece of that work this is, or is empty.
	Name string
	// Key is nil unless the task joins a line.
	Key *string
	// from is set by HandOver.
	from *storedArgument
}

// Send stores a task. It returns at once if it is in a transaction.
func Send[T any](ctx context.Context, d *Declaration, argument T, how Sending) error {
	s, err := enter(ctx, d, "", true)
	defer s.end()
	if err == nil {
		err = s.send(ctx, d, &argument, how)
	}
	if err != nil {
		kind, _ := queue.KindOf(d.schema.Name)
		return txn.FailUnawaited(ctx, outcome.Note(ctx, fmt.Errorf("sending task %s: %w", kind, err)))
	}
	return nil
}

func (o *operation) send(ctx context.Context, d *Declaration, argument any, how Sending) error {
	now, store := o.config.TaskClock.Now(), o.config.Store
	due := now
	if how.Due != nil {
		due = how.Due(now)
	}
	if due.Sub(now) > queue.MaxDelay {
		return fmt.Errorf("it would be due at %s, and the limit is ten years from now", due.Format(time.RFC3339))
	}
	if how.Key != nil {
		if err := checkTaskKey(*how.Key); err != nil {
			return err
		}
	}
	value, err := d.encodeArgument(o.Session, argument)
	if err == nil && how.from != nil {
		value, err = d.handOver(o.Session, how.from, value)
	}
	if err != nil {
		return err
	}
	id, failed, err := o.taskID(ctx, d, argument, how)
	if err != nil {
		return err
	}
	t := queue.Task{
		Space: d.schema.Name, State: queue.Waiting, Time: kv.InstantOf(now.Add(max(due.Sub(now), 0))),
		ID: id, Version: o.author.Version,
		Sent: cmp.Or(how.Sent, max(kv.InstantOf(now), kv.ClockOf(store).Instant())),
	}
	if err = o.storeTask(ctx, &t, how.Key, value); err != nil {
		failed()
	}
	return err
}

func (o *operation) storeTask(ctx context.Context, t *queue.Task, key *string, value []byte) error {
	store := o.config.Store
	switch {
	case key != nil:
		line := kv.LineOf(t.Space, *key)
		t.ID = line.ID(t.ID)
		return o.command(ctx, line, kv.LineCommand{Key: *key, Name: t.Key().Unpinned(), Value: value})
	case o.txn == nil: // Any slot would do. Each that has tasks costs every poll a seek, so a shard gets them all in one.
		t.Slot = store.Map().HomeSlot(rand.IntN(kv.Slots))
		return kv.Enqueue(ctx, store, o.writer(), t.Key(), value)
	}
	t.Slot = store.Map().HomeSlot(o.txn.Slot()) // The write that commits then also resolves the task's lock.
	return o.txn.Overwrite(ctx, o.writer(), t.Key(), value)
}

func (d *Declaration) encodeArgument(s *Session, argument any) ([]byte, error) {
	data, err := d.forms[0].encode(argument)
	if err != nil {
		return nil, err
	}
	if len(data) > queue.MaxArgument {
		return nil, fmt.Errorf("its argument has %d bytes, and the limit is %d; store it in a table, and send its key", len(data), queue.MaxArgument)
	}
	return d.write(data, 0, stored{}, s.use(d), true)
}

// Argument decodes the argument of a task.
func Argument[T any](ctx context.Context, d *Declaration, value []byte) (T, error) {
	return decode[T](d, value, ctx.Value(SessionKey{}).(*Session).use(d))
}

// Rewritten returns the argument of a task as a sweep would leave it, or unchanged if that fails.
func (s *Session) Rewritten(d *Declaration, value []byte) []byte {
	next, err := guard(func(old []byte) ([]byte, error) { return d.rewrite(old, s.use(d)) }, value)
	if err != nil {
		return value
	}
	return next
}

// Consume runs a task's function in a transaction that deletes the running task, and that commits only if the task's claim stands.
func Consume(ctx context.Context, t *queue.Task, function func(context.Context) error) error {
	return Replace(ctx, t, func(ctx context.Context) error {
		defer txn.Of(ctx).Occupy(ctx).Restore()
		return function(ctx)
	})
}

// Replace is Consume for a body that is the runtime's. The task's module takes no part in that transaction.
func Replace(ctx context.Context, t *queue.Task, body func(context.Context) error) error {
	remove := func(old []byte) ([]byte, error) {
		if old == nil {
			return nil, ErrClaimLost
		}
		return nil, nil
	}
	return Transact(ctx, func(ctx context.Context) error {
		s, err := enterSession(ctx, true)
		if err == nil {
			deletion := kv.Rider{Kind: kv.StepSwap, Write: kv.Write{Key: t.Key(), If: t.Revision, Delete: true}}
			err = s.txn.StartWith(ctx, s.writer(), deletion, func(op *txn.Op) error { return lockAndEdit(op, t.Record, true, remove) })
		}
		s.end()
		if err != nil {
			return err
		}
		return body(ctx)
	})
}
