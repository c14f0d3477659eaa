package store

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/placewell/placewell/internal/base/clock"
	"github.com/placewell/placewell/internal/base/sleep"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/shard"
)

const (
	// clockSources is how many servers are asked for the time.
	clockSources = 5
	// They are asked every askClocksEvery, and have askClocksWithin to answer.
	askClocksEvery, askClocksWithin = 10 * time.Second, time.Second
)

// A wallClock is the time that instants follow. An instant never falls, so one host whose clock is far ahead
// would keep them all ahead. The clock therefore shows a time that a majority of some servers have reached.
type wallClock struct {
	// offset is from the monotonic clock, in microseconds. It is 0 until a majority has answered.
	offset atomic.Int64
	asking atomic.Bool
}

func monotonicMicros() int64 { return time.Duration(clock.Now()).Microseconds() }

// now returns the time, or 0 if it is not known yet. It has the servers asked again when that is due.
func (w *wallClock) now(ctx context.Context, peers *kv.Client, settings kv.Settings) kv.Instant {
	if settings.Format >= kv.DatedFormat && settings.Map != nil && !w.asking.Swap(true) {
		go func() {
			defer w.asking.Store(false)
			pause := askClocksWithin
			if w.ask(ctx, sourcesOf(settings), peers.WallClock) {
				pause = askClocksEvery
			}
			sleep.For(ctx, pause)
		}()
	}
	return w.read()
}

func (w *wallClock) read() kv.Instant {
	if offset := w.offset.Load(); offset != 0 {
		return kv.Instant(offset + monotonicMicros())
	}
	return 0
}

// sourcesOf returns the shard's own servers. If they are too few to outvote one, it adds those of other shards.
func sourcesOf(settings kv.Settings) []string {
	shards := settings.Map.Shards
	if own := shards[settings.Index]; len(own) >= 3 {
		return own
	}
	all := slices.Concat(slices.Concat(shards[settings.Index:], shards[:settings.Index])...)
	return all[:min(len(all), clockSources)]
}

// ask sets the clock as soon as a majority has answered, and reports whether one did.
func (w *wallClock) ask(ctx context.Context, servers []string, read func(context.Context, string) (kv.Instant, error)) bool {
	ctx, cancel := context.WithTimeout(ctx, askClocksWithin)
	defer cancel()
	var (
		calls   sync.WaitGroup
		mu      sync.Mutex
		offsets []int64
	)
	majority := len(servers)/2 + 1
	for _, address := range servers {
		calls.Go(func() {
			theirs, err := read(ctx, address)
			if err != nil {
				return
			}
			mu.Lock()
			defer mu.Unlock()
			offsets = append(offsets, int64(theirs)-monotonicMicros())
			slices.Sort(offsets)
			if len(offsets) >= majority {
				w.offset.Store(offsets[len(offsets)-majority])
			}
		})
	}
	calls.Wait()
	return len(offsets) >= majority
}

// witness makes the server's later answers, and its writes to other shards, follow the state that v shows.
func (s *server) witness(v *shard.View) {
	s.seen.Witness(v.Instant())
	s.peers.Witness(v.Instant())
}

// stamp gives j's answer an instant, if its client has asked for one.
func (j *job) stamp() kv.Instant {
	if j.seen != nil && j.request.Instant != 0 {
		j.answer.Instant = j.seen.Instant()
	}
	return j.answer.Instant
}
