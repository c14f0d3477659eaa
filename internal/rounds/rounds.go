// Package rounds makes a one-core process look at its sockets at intervals, and not
// wake for each message, whenever messages are many and the cores that it shares with
// others are nearly used up. A network card moderates its interrupts for the same reasons:
// a round costs one context switch, finds the caches warm, and shares its writes.
//
// A message then waits for half a round, which is little beside the queues of so busy
// a machine. Callers that wait for each answer cannot be starved, since rounds end
// when they leave the CPU idle or the messages few.
package rounds

import (
	"context"
	"runtime"
	"sync/atomic"
	"time"

	"github.com/placewell/placewell/internal/sleep"
)

const (
	// A round's length changes by step at each review, up to longest.
	longest, step = 2 * time.Millisecond, 500 * time.Microsecond
	reviewEvery   = 100 * time.Millisecond
	// Reviews begin at manyReads in that time, and end below fewReads, with which a round
	// gathers too few to pay. Rounds themselves make reads fewer.
	manyReads, fewReads = 240, 150
	// Rounds grow while less than scarce of the CPU is idle, and shrink above ample.
	// Below spent a backlog is building, and they take their full length at once.
	spent, scarce, ample = 0.08, 0.15, 0.2
)

var (
	reads atomic.Uint64
	// enough is woken after each manyReads, so that an idle process needs no timer.
	enough = make(chan struct{}, 1)
)

// NoteRead counts a read from a socket.
func NoteRead() {
	if reads.Add(1)%manyReads == 0 {
		sleep.Wake(enough)
	}
}

// Run decides on rounds until ctx ends, or returns at once on a system that cannot have them.
func Run(ctx context.Context) {
	m, err := openMachine()
	if err != nil {
		return
	}
	defer m.close()
	for last := time.Now(); ; last = time.Now() {
		select {
		case <-ctx.Done():
			return
		case <-enough:
		}
		if time.Since(last) < reviewEvery && oneCore() {
			whileBusy(ctx, m)
		}
	}
}

// oneCore reports whether holding one processor stops all polling. That can change.
func oneCore() bool { return runtime.GOMAXPROCS(0) == 1 }

// whileBusy reviews the length of a round until reads have become few.
func whileBusy(ctx context.Context, m *machine) {
	var length time.Duration
	for ticks := m.ticks(); ctx.Err() == nil && oneCore(); {
		began, before := time.Now(), reads.Load()
		if length == 0 {
			sleep.For(ctx, reviewEvery)
		}
		for length > 0 && time.Since(began) < reviewEvery {
			round(m, length)
		}
		if float64(reads.Load()-before) < fewReads*float64(time.Since(began))/float64(reviewEvery) {
			return
		}
		now := m.ticks()
		length, ticks = adjust(length, now.idleSince(ticks)), now
	}
}

// adjust returns the next length, given the part of the CPU that was idle.
func adjust(length time.Duration, idle float64) time.Duration {
	switch {
	case idle > ample:
		return max(length-step, 0)
	case idle < spent:
		return longest
	case idle < scarce:
		return min(length+step, longest)
	}
	return length
}

// round lets all that has arrived run, and holds the processor for the time that is left.
func round(m *machine, length time.Duration) {
	// A yield that is this quick ran nothing else. The scheduler now and then returns
	// from one early, so it takes two.
	const quick = 5 * time.Microsecond
	began := time.Now()
	m.awaitPoll()
	used := time.Since(began)
	for empty := 0; empty < 2 && used < length; empty++ {
		before := used
		runtime.Gosched()
		if used = time.Since(began); used-before > quick {
			empty = -1
		}
	}
	if used < length {
		m.hold(length - used)
	}
}
