// Package batchpoll makes a process look at its sockets at intervals, and not wake for each
// message, whenever messages are many and the cores that it shares with others are nearly
// used up. A network card moderates its interrupts for the same reasons: a poll costs one
// context switch, and some of its messages share a write. Meanwhile the process keeps only
// the processors that it needs, since Go wakes a spare one for every message.
//
// A message then waits for half an interval, which is little beside the queues of so busy
// a machine. Callers that wait for each answer cannot be starved, since batching ends
// when it leaves the CPU idle or the messages few.
//
// On two cores, a process with many messages but little work also gives up its spare processor, without batching.
//
// On one core, [GiveWay] polls between pieces of work that can wait, so that urgent messages overtake them.
package batchpoll

import (
	"context"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/placewell/placewell/internal/base/clock"
	"github.com/placewell/placewell/internal/base/cores"
	"github.com/placewell/placewell/internal/base/processor"
	"github.com/placewell/placewell/internal/base/sleep"
)

const (
	reviewEvery = 100 * time.Millisecond
	// Reviews begin at someReads in that time, and end below half as many.
	someReads = 40
	// Batching begins at manyReads, and ends below half as many, with which a poll
	// gathers too few to pay. Batching itself makes reads fewer.
	manyReads = 100
)

var (
	reads atomic.Uint64
	// readsSignal is woken after each someReads, so that an idle process needs no timer.
	readsSignal = make(chan struct{}, 1)
	longWorks   longWorkMeter
)

// NoteRead counts a read from a socket.
func NoteRead() {
	if reads.Add(1)%someReads == 0 {
		sleep.Wake(readsSignal)
	}
	longWorks.note()
}

// Run turns batching on and off until ctx ends, or it finds that the system does not support it.
func Run(ctx context.Context) {
	if runtime.NumCPU() == 1 || !awaitBusy(ctx) {
		return
	}
	m, err := openPoller()
	if err != nil {
		return
	}
	defer m.close()
	single := whileBusy(ctx, m, singleMode{})
	for awaitBusy(ctx) {
		single = whileBusy(ctx, m, single)
	}
}

// awaitBusy returns once reads are many, or false if ctx ends first.
func awaitBusy(ctx context.Context) bool {
	for last := time.Now(); ; last = time.Now() {
		select {
		case <-ctx.Done():
			return false
		case <-readsSignal:
		}
		if time.Since(last) < reviewEvery {
			return true
		}
	}
}

// whileBusy reviews both modes until reads have become few, and returns what it has learnt of the second.
func whileBusy(ctx context.Context, m *poller, single singleMode) singleMode {
	defer processor.Confine(0)
	defer longWorks.turn(false)
	var c pollMode
	var ticks cores.Ticks
	for ctx.Err() == nil {
		began, readsBefore, usedBefore := time.Now(), reads.Load(), clock.ProcessCPU()
		var rested time.Duration
		processors := c.processors
		if processors == 0 && single.on {
			processors = 1
		}
		confined := processor.Confine(processors)
		longWorks.turn(confined && c.processors == 0)
		if confined && c.processors > 0 {
			rested = c.pollUntil(m, began.Add(reviewEvery))
		} else {
			c.processors = 0
			sleep.For(ctx, reviewEvery)
		}
		took := float64(time.Since(began))
		seen := observation{
			allowed: processor.Allowed(), longWork: longWorks.take(),
			used: float64(clock.ProcessCPU()-usedBefore) / took, rested: float64(rested) / took,
		}
		single = single.next(seen)
		switch made := float64(reads.Load()-readsBefore) * float64(reviewEvery) / took; {
		case made < someReads/2:
			return single
		case made < manyReads/2 || made < manyReads && ticks.All == 0:
			c, ticks = pollMode{}, cores.Ticks{}
		case ticks.All == 0:
			ticks = cores.Read()
		default:
			now := cores.Read()
			seen.cores, seen.idle = now.Cores, now.IdleSince(ticks)
			c, ticks = c.next(seen), now
		}
	}
	return single
}

// pollUntil polls at intervals on every processor, and returns how long they rested in all.
func (c pollMode) pollUntil(m *poller, until time.Time) time.Duration {
	inRounds.Store(true)
	defer inRounds.Store(false)
	var rested atomic.Int64
	var wg sync.WaitGroup
	for _, b := range m.eventFDs[:c.processors] {
		wg.Go(func() {
			for time.Now().Before(until) {
				rested.Add(int64(pollOnce(b, c.interval)))
			}
		})
	}
	wg.Wait()
	return time.Duration(rested.Load())
}

// pollOnce lets all that has arrived run, and holds the processor for the time that is
// left, which it returns.
func pollOnce(b *eventFD, interval time.Duration) time.Duration {
	// A yield that is this quick ran nothing else. The scheduler now and then returns
	// from one early, so it takes two.
	const quick = 5 * time.Microsecond
	began := time.Now()
	b.awaitPoll()
	used := time.Since(began)
	for empty := 0; empty < 2 && used < interval; empty++ {
		before := used
		runtime.Gosched()
		if used = time.Since(began); used-before > quick {
			empty = -1
		}
	}
	if used >= interval {
		return 0
	}
	hold(interval - used)
	return time.Since(began) - used
}
