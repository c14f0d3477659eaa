package store

import (
	"cmp"
	"context"
	"time"

	"github.com/placewell/placewell/internal/base/sleep"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/shard"
)

// Scans get a tenth of one core, however many there are, so that they do not slow requests. A
// server reads one page at a time, and the next waits listRest times as long as that took.
const (
	listRest = 9
	// longestListRest keeps a page that met a stall from holding up the others.
	longestListRest = 200 * time.Millisecond
)

// listTurn holds the time at which the next page may be read, and is empty while one is.
type listTurn chan time.Time

func newListTurn() listTurn {
	turn := make(listTurn, 1)
	turn <- time.Time{}
	return turn
}

// list serves kv.OpList.
func (s *server) list(ctx context.Context, _ uint16, request, reply []byte) ([]byte, error) {
	var listing kv.Listing
	if err := listing.Parse(request); err != nil {
		return nil, refusal(err)
	}
	var next time.Time
	select {
	case next = <-s.listTurn:
		defer func() { s.listTurn <- next }()
	case <-ctx.Done():
		return nil, errGone
	}
	if !sleep.For(ctx, time.Until(next)) {
		return nil, errGone
	}
	var answer kv.Answer
	var locked []kv.Key
	var misdirected error
	err := s.viewRecords(ctx, nil, func(v *shard.View) {
		began := time.Now()
		misdirected = checkShard(ctx, v, listing.Epoch)
		answer = v.List(listing)
		locked = v.Locked
		next = time.Now().Add(min(listRest*time.Since(began), longestListRest))
	})
	if err = cmp.Or(err, misdirected); err != nil {
		return nil, err
	}
	if len(locked) > 0 {
		if answer.Value, err = s.reread(ctx, answer.Value, locked); err != nil {
			return nil, refusal(err)
		}
	}
	if listing.Instant != 0 {
		answer.Instant = s.seen.Instant()
	}
	return answer.Append(reply), nil
}
