package postgres

import (
	"errors"
	"sync"
)

// A standby that ran on while its primary went back to older files holds a log that the primary has lost. It
// reconnects, and reports positions that satisfy PostgreSQL, but it can replay none of the new log. At first it
// shows by being ahead of the primary. Once the primary has passed it, it shows only by replaying nothing.
// If a new record happens to begin where its own log ends, it even follows, with the wrong rows. So nothing is written while any is ahead.

var errDiverged = errors.New("a standby of the database holds a log that the primary has lost, so a failover would lose every new write; " +
	"load a pg_dump of that standby, which has the lost writes, into a new cluster, and point the shard's servers at that; " +
	"do not restart or promote the standby, since the primary has overwritten part of its log")

// followers knows which connections of standbys have been seen to replay what they were sent.
type followers struct {
	mu sync.Mutex
	// flushedAtFirst is how much log each had when it was first seen.
	flushedAtFirst map[int64]int64
}

// positions returns how far each standby is known to hold the primary's log, and whether one is ahead of its end.
func (f *followers) positions(reports []report, end int64) (held []int64, diverged bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	present := make(map[int64]int64, len(reports))
	for _, r := range reports {
		first, seen := f.flushedAtFirst[r.Connection]
		if !seen {
			first = max(r.Flushed, r.Replayed)
		}
		present[r.Connection], diverged = first, diverged || max(r.Flushed, r.Replayed) > end
		if r.Replayed > first {
			held = append(held, r.Flushed)
		} else {
			held = append(held, min(r.Flushed, r.Replayed))
		}
	}
	f.flushedAtFirst = present
	return held, diverged
}
