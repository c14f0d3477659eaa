package store

import (
	"cmp"
	"context"
	"maps"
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
	askClocksEvery, askClocksWithin = 10 * time.Second, 3 * time.Second
	// They are asked every askClocksOften while the time is unknown, or the shard is backed up.
	askClocksOften = time.Second
	// otherClocksWithin is how long a commit waits for more clocks than a majority of its own shard's, since their servers may be down.
	otherClocksWithin = 250 * time.Millisecond
	// clocksAgree is the most by which clocks may differ and count as one.
	clocksAgree = 500 * time.Microsecond
	// clockStep is the least change of the host's clock that is taken for its being set.
	clockStep = 50 * time.Millisecond
	// A shard that is backed up dates no commit by answers that are older than clocksStaleAfter.
	clocksStaleAfter = 2*askClocksOften + askClocksOften/2
)

// A wallClock is the time that instants follow. An instant never falls, so one host whose clock is far ahead
// would keep them all ahead. The clock therefore shows a time that a majority of some servers have reached.
//
// A restore keeps the commits up to an instant. So a shard that is backed up commits nothing until it has asked for the time,
// and dates its commits by whichever shard's clock is furthest ahead. Its timescales show whether the shards then agree.
type wallClock struct {
	// offset is from the monotonic clock, in microseconds. It is 0 until a majority has answered.
	// dating is that by which a shard that is backed up dates its commits.
	offset, dating atomic.Int64

	// These belong to the batches of writes: when they last had the servers asked, and the offset of the host's clock then.
	asked, askedOffset int64
	askedAll           bool

	mu sync.Mutex
	// servers has the last offset of each server's clock, and offsets that of each shard's.
	servers map[string]int64
	offsets map[int]int64
}

// A clockReader asks a server for the time on its host.
type clockReader func(ctx context.Context, address string) (kv.Instant, error)

// monotonicMicros starts far below any date, so that no true offset is 0.
func monotonicMicros() int64 { return time.Duration(clock.Now()).Microseconds() - 1<<61 }

func hostOffset() int64 {
	monotonic := monotonicMicros() // It is read first, so that a pause cannot make the offset too low.
	return time.Now().UnixMicro() - monotonic
}

// date gives a batch the time of day, and the least instant that it may have. It returns the monotonic time of that.
func (s *server) date(ctx context.Context, batch *shard.Batch) (now int64) {
	shipping := s.backups.current.Load() != nil
	if shipping && !s.wallClock.askedAll {
		s.wallClock.asked = 0 // The backup has just begun.
	}
	s.wallClock.keep(ctx, s.peers.WallClock, batch.Settings(), func() bool { return shipping || batch.HasChain() })
	batch.SetWallClock(s.wallClock.read())
	now = monotonicMicros()
	batch.After(s.wallClock.datingAt(now))
	if least := s.backups.timescales.least(now); least != 0 {
		batch.After(least - 1)
	}
	return now
}

// agree has a batch of a shard that is backed up list the timescales that its final instant agrees with.
func (s *server) agree(ctx context.Context, batch *shard.Batch, dated int64) {
	settings := batch.Settings()
	if !s.wallClock.askedAll || settings.Map == nil || settings.Format < agreementFormat {
		return
	}
	previous, firstOfTerm := batch.Previous()
	last := batch.Agreement()
	next := s.backups.timescales.agree(last, dating{position{previous, batch.Instant()}, s.wallClock.datingAt(dated), dated, firstOfTerm})
	if next != last {
		batch.NoteAgreement(next)
	}
	if s.backups.timescales.mustRead(dated) {
		s.backups.timescales.readAll(ctx, s.peers.Timescale, settings.Map)
	}
}

// datingAt returns the time by which commits are dated at a monotonic time, or 0 if it is not known yet.
func (w *wallClock) datingAt(monotonic int64) kv.Instant {
	return instantAt(w.dating.Load(), monotonic)
}

// read returns the time, or 0 if it is not known yet.
func (w *wallClock) read() kv.Instant { return instantAt(w.offset.Load(), monotonicMicros()) }

func instantAt(offset, monotonic int64) kv.Instant {
	if offset == 0 {
		return 0
	}
	return kv.Instant(offset + monotonic)
}

// keep has the servers asked again when that is due. If the shard is backed up and the last answers are stale, it waits for the next.
func (w *wallClock) keep(ctx context.Context, read clockReader, settings kv.Settings, backedUp func() bool) {
	if settings.Format < kv.DatedFormat || settings.Map == nil {
		return
	}
	now, offset := monotonicMicros(), hostOffset()
	since := time.Duration(now-w.asked) * time.Microsecond
	stale := w.asked == 0 || since > 2*askClocksEvery || (time.Duration(offset-w.askedOffset)*time.Microsecond).Abs() > clockStep
	stale = stale || w.askedAll && since > clocksStaleAfter
	often := w.askedAll || w.offset.Load() == 0
	if !stale && since < askClocksEvery && (!often || since < askClocksOften) {
		return
	}
	w.asked, w.askedOffset, w.askedAll = now, offset, backedUp()
	own := w.ask(ctx, read, settings, true)
	if !w.askedAll {
		w.keepOnly([]int{settings.Index})
		return
	}
	var others []<-chan struct{}
	w.keepOnly(settings.Map.Present())
	for _, i := range settings.Map.Present() {
		if i != settings.Index {
			others = append(others, w.ask(ctx, read, kv.Settings{Map: settings.Map, Index: i}, false))
		}
	}
	if !stale {
		return
	}
	end := time.Now().Add(otherClocksWithin)
	<-own
	for _, answered := range others {
		sleep.AtMost(ctx, time.Until(end), answered)
	}
	if w.offset.Load() == 0 {
		w.note(settings.Index, hostOffset()) // A shard that borrows the clocks of others must serve while those are down.
	}
}

// note sets the offset that a shard's servers have given.
func (w *wallClock) note(shard int, offset int64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.offsets == nil {
		w.offsets = map[int]int64{}
	}
	w.offsets[shard] = offset
	w.dating.Store(slices.Max(slices.Collect(maps.Values(w.offsets))))
}

func (w *wallClock) keepOnly(shards []int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	maps.DeleteFunc(w.offsets, func(shard int, _ int64) bool { return !slices.Contains(shards, shard) })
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

// ask notes a shard's offset, if a majority of its sources answers. The channel is closed when it has done so, or failed.
func (w *wallClock) ask(ctx context.Context, read clockReader, of kv.Settings, own bool) <-chan struct{} {
	servers, ended := sourcesOf(of), make(chan struct{})
	answers := make(chan int64, len(servers))
	for _, address := range servers {
		go func() { answers <- w.offsetOf(ctx, read, address) }()
	}
	go func() {
		defer close(ended)
		if offset := reachedByMost(answers); offset != 0 {
			w.note(of.Index, offset)
			if own {
				w.offset.Store(offset)
			}
		}
	}()
	return ended
}

// reachedByMost returns the highest offset that a majority of cap(answers) servers have reached, or 0.
// If the first majority disagrees, it waits a little for the others, since the clock that is behind may be the wrong one.
func reachedByMost(answers <-chan int64) (reached int64) {
	var offsets []int64
	var enough <-chan time.Time
	for range cap(answers) {
		select {
		case <-enough:
			return reached
		case offset := <-answers:
			if offset == 0 {
				continue
			}
			offsets = append(offsets, offset)
		}
		slices.Sort(offsets)
		if spare := len(offsets) - (cap(answers)/2 + 1); spare >= 0 {
			reached, enough = offsets[spare], time.After(otherClocksWithin)
			if slices.Max(offsets)-reached <= clocksAgree.Microseconds() {
				break
			}
		}
	}
	return reached
}

// offsetOf returns that of a server's clock, or 0 if it does not answer. The clock was read at some moment of the
// call, so the last estimate stands if it fits that. A slow answer thus sets no clock back, and clocks that agree are not touched.
func (w *wallClock) offsetOf(ctx context.Context, read clockReader, address string) int64 {
	ctx, cancel := context.WithTimeout(ctx, askClocksWithin)
	defer cancel()
	sent := monotonicMicros()
	theirs, err := read(ctx, address)
	if err != nil {
		return 0
	}
	least, most := int64(theirs)-monotonicMicros(), int64(theirs)-sent
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.servers == nil {
		w.servers = map[string]int64{}
	}
	w.servers[address] = min(max(cmp.Or(w.servers[address], hostOffset()), least), most)
	return w.servers[address]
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
