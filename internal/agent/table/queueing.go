package table

import (
	"context"
	"time"

	"github.com/placewell/placewell/internal/transport/rpc"
)

// A gateway limits a route whose requests wait in queues, so an operation tells its request's origin
// of the waits that admitting fewer requests would shorten. A scan tells nothing, since it rests on purpose.

// slowStore is the least wait for the store that is taken for a queue. Shorter ones would add
// up in a request that makes many operations, and its route would be limited with no overload.
const slowStore = 100 * time.Millisecond

// noteSlowStore is told of a wait that has just ended. One that failed shows an outage, and not a queue.
func noteSlowStore(origin context.Context, waited time.Duration, err error) {
	if origin != nil && err == nil && waited >= slowStore {
		rpc.NoteQueued(origin, waited)
	}
}

// noteQueued is for an update that has ended, and is given the time and p.edited at its arrival.
// A key's edits run one at a time, so those of other callers are a queue, however short.
func (u *update) noteQueued(p *pipeline, arrived time.Time, edited int64) {
	if u.origin != nil {
		rpc.NoteQueued(u.origin, time.Duration(p.edited.Load()-edited)-u.worked)
		noteSlowStore(u.origin, time.Since(arrived)-u.worked, u.err)
	}
}
