package job

import (
	"context"
	"fmt"
	"math/rand/v2"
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
func (c *claim) succeed(held context.Context) (holder uint64, _ error) {
	holder = rand.Uint64() | 1
	w := kv.Write{
		Key: kv.Key{Space: holderSpace, Name: c.next.Key.Name}, Value: strconv.AppendUint(nil, holder, 10), Version: c.next.Version,
	}
	for {
		last, err := c.store.Get(held, w.Key)
		switch {
		case !clock.Before(clock.Time(c.until.Load())):
			return 0, errLost // The record may name this claim's successor.
		case err != nil:
		case string(last.Value) == string(w.Value):
			return holder, nil // The reply to an earlier write was lost.
		case last.Revision != 0:
			former, unreadable := strconv.ParseUint(string(last.Value), 10, 64)
			if unreadable != nil {
				return 0, fmt.Errorf("the record of the job's last holder: %w", unreadable)
			}
			err = c.store.Dismiss(held, former)
		}
		if err == nil {
			w.If = last.Revision
			if _, won, _ := c.store.Swap(held, w); won {
				return holder, nil
			}
		}
		if !sleep.For(held, retryEvery) {
			return 0, context.Cause(held)
		}
	}
}
