package store

import (
	"sync/atomic"
	"time"

	"github.com/placewell/placewell/internal/store/engine"
	"github.com/placewell/placewell/internal/store/shard"
)

const (
	minBatch = shard.FewRequests
	// A batch ends once its answers have maxAnswerBytes.
	maxAnswerBytes = 8 << 20
)

// A batchLimit bounds the requests in a batch. A request does not show how large its record is, so a batch may
// be unable to hold them all, or to read them in time. Its clients would then send the same requests again, for as long as they last.
type batchLimit struct{ belowMax atomic.Int64 }

func (l *batchLimit) get() int { return maxBatch - int(l.belowMax.Load()) }

// cut follows a batch whose rows were too large, and returns the new limit.
func (l *batchLimit) cut(requests int) int {
	limit := max(min(requests, maxBatch)/minBatch, minBatch)
	l.belowMax.Store(int64(maxBatch - limit))
	return limit
}

// note takes the bytes of the rows that a batch has read, the time for which it has, and whether that failed.
func (l *batchLimit) note(requests, bytes int, took time.Duration, failed bool) {
	limit := l.get()
	switch {
	case failed && took > stallAfter/2 && requests > minBatch:
		limit = max(requests/minBatch, minBatch)
	case failed || requests < limit || bytes > engine.MaxAhead/4:
		return
	case took < stallAfter/4:
		limit *= 2
	default:
		limit += limit / minBatch
	}
	l.belowMax.Store(int64(max(maxBatch-limit, 0)))
}
