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
	"build it again from the primary; to get the lost writes back, first pg_dump it and later load that into the primary, " +
	"but do not restart or promote it, since the primary has overwritten part of its log")

// followers knows which connections of standbys have been seen to replay what they were sent.
type followers struct {
	mu sync.Mutex
	// flushedAtFirst is how much log each had when it was first seen.
	flushedAtFirst map[int64]int64
}

// positions returns how far each standby is known to hold the primary's log, and whether one is ahead of its end.
// A report has a connection's identity, how far its standby has flushed and replayed, and 1 if it is synchronous now.
func (f *followers) positions(reports [][]int64, end int64) (held []int64, diverged bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	present := make(map[int64]int64, len(reports))
	for _, report := range reports {
		connection, flushed, replayed := report[0], report[1], report[2]
		first, seen := f.flushedAtFirst[connection]
		if !seen {
			first = max(flushed, replayed)
		}
		switch present[connection] = first; {
		case max(flushed, replayed) > end:
			diverged = true
		case report[3] == 0:
		case replayed > first:
			held = append(held, flushed)
		default:
			held = append(held, min(flushed, replayed))
		}
	}
	f.flushedAtFirst = present
	return held, diverged
}
