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

// A restingTurn holds the time at which the next piece of work may begin, and is empty while one runs.
type restingTurn chan time.Time

func newRestingTurn() restingTurn {
	turn := make(restingTurn, 1)
	turn <- time.Time{}
	return turn
}

// take waits for the turn and runs work, which says how long the next must wait.
func (turn restingTurn) take(ctx context.Context, work func() (rest time.Duration)) error {
	var next time.Time
	select {
	case next = <-turn:
		defer func() { turn <- next }()
	case <-ctx.Done():
		return errGone
	}
	var overslept time.Duration // Timers are late by a good part of a rest.
	if wait := time.Until(next); wait > 0 {
		if !sleep.For(ctx, wait) {
			return errGone
		}
		overslept = time.Since(next)
	}
	rest := work()
	next = time.Now().Add(rest - overslept)
	return nil
}

// list serves kv.OpList.
func (s *server) list(ctx context.Context, _ uint16, request, reply []byte) ([]byte, error) {
	var listing kv.Listing
	if err := listing.Parse(request); err != nil {
		return nil, refusal(err)
	}
	var answer kv.Answer
	var locked []kv.Key
	err := s.scanInTurn(ctx, func(v *shard.View) {
		answer = v.List(listing)
		if answer.Status == kv.OK {
			answer.Revision = kv.ListedIn(v.Settings().Generation)
		}
		locked = v.Locked
	})
	if err != nil {
		return nil, err
	}
	if len(locked) > 0 {
		if answer.Value, err = s.reread(ctx, answer.Value, locked, listing.PassesLocks); err != nil {
			return nil, refusal(err)
		}
	}
	if listing.Instant != 0 {
		answer.Instant = s.seen.Instant()
	}
	return answer.Append(reply), nil
}

// scanInTurn is viewRecords for a scan, which takes turns with the others.
func (s *server) scanInTurn(ctx context.Context, scan func(*shard.View)) error {
	var misdirected, failure error
	err := s.listTurn.take(ctx, func() (rest time.Duration) {
		failure = s.viewRecords(ctx, nil, func(v *shard.View) {
			began := time.Now()
			misdirected = checkShard(ctx, v)
			scan(v)
			rest = min(listRest*time.Since(began), longestListRest)
		})
		return rest
	})
	return cmp.Or(err, failure, misdirected)
}
