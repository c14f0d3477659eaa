package store

import (
	"sync/atomic"
	"time"
)

// minBatch is so few requests that the largest records can be read for all of them in time.
const minBatch = 8

// A batchLimit bounds the requests in a batch. A request does not show how large its record is, so a batch may
// be unable to read them all in time. Its clients would then send the same requests again, for as long as they last.
type batchLimit struct{ belowMax atomic.Int64 }

func (l *batchLimit) get() int { return maxBatch - int(l.belowMax.Load()) }

// note takes the time for which a batch has read its rows, and whether that failed.
func (l *batchLimit) note(requests int, took time.Duration, failed bool) {
	limit := l.get()
	switch {
	case failed && took > stallAfter/2 && requests > minBatch:
		limit = max(requests/minBatch, minBatch)
	case failed || requests < limit:
		return
	case took < stallAfter/4:
		limit *= 2
	default:
		limit += limit / minBatch
	}
	l.belowMax.Store(int64(max(maxBatch-limit, 0)))
}
