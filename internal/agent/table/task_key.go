package table

import (
	"context"
	"fmt"

	"github.com/placewell/placewell/internal/agent/txn"
	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/queue"
)

// Cancel cancels the tasks of a kind that have a key. It returns at once if it is in a transaction.
func Cancel(ctx context.Context, d *Declaration, key string) error {
	s, err := enter(ctx, d, "", true)
	defer s.end()
	if err == nil {
		err = checkTaskKey(key)
	}
	if err == nil {
		err = s.command(ctx, kv.LineOf(d.schema.Name, key), kv.LineCommand{})
	}
	if err != nil {
		kind, _ := queue.KindOf(d.schema.Name)
		return txn.FailUnawaited(ctx, outcome.Note(ctx, fmt.Errorf("cancelling tasks %s: %w", kind, err)))
	}
	return nil
}

func checkTaskKey(key string) error {
	if key == "" || len(key) > queue.MaxKey {
		return fmt.Errorf("a task's key must have 1 to %d bytes, not %d", queue.MaxKey, len(key))
	}
	return nil
}

// command has the shard carry out c, when the operation's transaction commits if it has one.
func (o *operation) command(ctx context.Context, line kv.Line, c kv.LineCommand) error {
	if o.txn == nil {
		return queue.Command(ctx, o.config.Store, o.writer(), line, c)
	}
	if err := line.RequireFormat(ctx, o.config.Store); err != nil {
		return err
	}
	return o.txn.Overwrite(ctx, o.writer(), line.CommandKey(), c.Append(nil))
}
