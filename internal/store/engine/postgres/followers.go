package postgres

import (
	"errors"
	"sync"
)

// A standby that ran on while its primary went back to older files holds a log that the primary has lost. It
// reconnects, and reports positions that satisfy PostgreSQL, but it can replay none of the new log. At first it
// shows by being ahead of the primary. Once the primary has passed it, it shows only by replaying nothing.

var errDiverged = errors.New("the database's synchronous standby holds a log that the primary has lost, so a failover " +
	"would lose every new write; build it again from the primary, or, to get the lost writes back, " +
	"stop the primary at once, before it spoils that log, and promote the standby")

// followers knows which connections of standbys have been seen to replay what they were sent.
type followers struct {
	mu sync.Mutex
	// flushedAtFirst is how much log each had when it was first seen.
	flushedAtFirst map[int64]int64
}

// positions returns how far each standby is known to hold the primary's log, and whether one is ahead of its end.
// A report has a connection's identity, and how far its standby has flushed and replayed.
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
		case replayed > first:
			held = append(held, flushed)
		default:
			held = append(held, min(flushed, replayed))
		}
	}
	f.flushedAtFirst = present
	return held, diverged
}
