package job

import (
	"context"
	"fmt"
	"strconv"
	"time"

	"github.com/placewell/placewell/internal/base/clock"
	"github.com/placewell/placewell/internal/base/sleep"
	"github.com/placewell/placewell/internal/store/kv"
)

// Each job has a record, which outlasts its claims, of the holder that was last allowed to write. A holder
// is put there before it works, and is dismissed before it is replaced. So only the latest one's writes count.

const (
	// holderSpace cannot be the name of a table.
	holderSpace = "/job-holders"
	retryEvery  = 100 * time.Millisecond
)

// succeed dismisses the job's last holder, and returns the new one. Held ends with the claim.
func (c *claim) succeed(held context.Context) (uint64, error) {
	holder := kv.NewHolder(c.next.Key.Name)
	err := c.replaceHolder(held, holder)
	if err != nil {
		ctx, cancel := context.WithTimeout(context.Background(), time.Second)
		defer cancel()
		_ = c.setPermit(ctx, holder, false) // If this fails, it permits a holder that never writes.
	}
	return holder, err
}

func (c *claim) setPermit(ctx context.Context, holder uint64, permitted bool) error {
	_, _, err := c.store.Swap(ctx, kv.Write{Key: kv.Permit(holder), Always: true, Delete: !permitted, Version: c.next.Version})
	return err
}

// replaceHolder permits holder before it names it, so that a successor's deletion of that permit comes last.
func (c *claim) replaceHolder(held context.Context, holder uint64) error {
	w := kv.Write{
		Key: kv.Key{Space: holderSpace, Name: c.next.Key.Name}, Value: strconv.AppendUint(nil, holder, 10), Version: c.next.Version,
	}
	for {
		last, err := c.store.Get(held, w.Key)
		switch {
		case !clock.Before(clock.Time(c.until.Load())):
			return errLost // The record may name this claim's successor.
		case err != nil:
		case string(last.Value) == string(w.Value):
			return nil // The reply to an earlier write was lost.
		case last.Revision != 0:
			former, unreadable := strconv.ParseUint(string(last.Value), 10, 64)
			if unreadable != nil {
				return fmt.Errorf("the record of the job's last holder: %w", unreadable)
			}
			if err = c.setPermit(held, former, false); err == nil {
				err = c.store.Dismiss(held, former)
			}
		}
		if err == nil {
			err = c.setPermit(held, holder, true)
		}
		if err == nil {
			w.If = last.Revision
			if _, won, _ := c.store.Swap(held, w); won {
				return nil
			}
		}
		if !sleep.For(held, retryEvery) {
			return context.Cause(held)
		}
	}
}
