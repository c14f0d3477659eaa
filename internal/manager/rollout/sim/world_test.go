package sim

import (
	"container/heap"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/placewell/placewell/internal/base/clock"
)

// world holds true time, which no code under test can read.
type world struct {
	*rand.Rand
	now    time.Duration
	events events
	queued uint64
	trace  func(string, ...any)
	// failure is the first broken rule. It stops the run.
	failure error

	weather   weather
	log       managers
	nodes     []*node
	followers []*follower
	judge     judge
}

// weather is the state of the network and of the managers' disks.
type weather struct {
	latency, slowest time.Duration
	// packet is how long a manager takes over each message, one at a time.
	packet time.Duration
	// The shares of messages that are lost, repeated, and delayed by up to slowest.
	loss, repeat, slow float64
}

type event struct {
	at    time.Duration
	order uint64
	do    func()
}

type events []event

func (e events) Len() int      { return len(e) }
func (e events) Swap(i, j int) { e[i], e[j] = e[j], e[i] }
func (e *events) Push(x any)   { *e = append(*e, x.(event)) }
func (e events) Less(i, j int) bool {
	return e[i].at < e[j].at || e[i].at == e[j].at && e[i].order < e[j].order
}

func (e *events) Pop() any {
	*e = (*e)[:len(*e)-1]
	return nil
}

func (w *world) after(d time.Duration, do func()) {
	w.queued++
	heap.Push(&w.events, event{w.now + max(d, 0), w.queued, do})
}

// runFor runs for d, or until done or a failure.
func (w *world) runFor(d time.Duration, done func() bool) {
	end := w.now + d
	for w.failure == nil && w.events[0].at <= end {
		if done != nil && done() {
			return
		}
		next := w.events[0]
		heap.Pop(&w.events)
		w.now = next.at
		next.do()
	}
	w.now = end
}

func (w *world) require(ok bool, rule string, args ...any) {
	if !ok && w.failure == nil {
		w.failure = fmt.Errorf("at %v: "+rule, append([]any{w.now}, args...)...)
	}
}

func (w *world) note(format string, args ...any) {
	if w.trace != nil {
		w.trace("%12v "+format, append([]any{w.now.Round(time.Microsecond)}, args...)...)
	}
}

func (w *world) upTo(d time.Duration) time.Duration { return time.Duration(w.Int64N(int64(d) + 1)) }

func (w *world) chance(p float64) bool { return w.Float64() < p }

func (w *world) delay() time.Duration {
	if w.chance(w.weather.slow) {
		return w.weather.latency + w.upTo(w.weather.slowest)
	}
	return w.weather.latency/2 + w.upTo(w.weather.latency)
}

// send delivers a message none, one or two times, each after a delay of its own.
func (w *world) send(from, to *host, deliver func()) {
	if from.cutOff || to.cutOff || w.chance(w.weather.loss) {
		return
	}
	w.after(w.delay(), to.runs(deliver))
	if w.chance(w.weather.repeat) {
		w.after(w.delay(), to.runs(deliver))
	}
}

// A host is one run of a process, with a clock of its own.
type host struct {
	*world
	// The clock reads boot at true time 0, and ticks rate times in a thousand.
	boot         clock.Time
	rate         int64
	dead, cutOff bool
	pausedUntil  time.Duration
	busyUntil    time.Duration
}

// newHost favours the extreme rates, where a missing margin shows.
func (w *world) newHost() *host {
	rates := []int64{900, 1100, 900 + w.Int64N(201)}
	return &host{world: w, boot: clock.Time(time.Second + w.upTo(time.Hour)), rate: rates[w.IntN(len(rates))]}
}

func (h *host) clock() clock.Time { return h.boot + clock.Time(int64(h.now)*h.rate/1000) }

// until returns the true time left until the host's clock first reads t or more.
func (h *host) until(t clock.Time) time.Duration {
	return time.Duration((int64(max(t-h.boot, 0))*1000+h.rate-1)/h.rate) - h.now
}

// inTurn does work on a packet after the host has finished with earlier ones.
func (h *host) inTurn(do func()) {
	if h.weather.packet == 0 {
		do()
		return
	}
	h.busyUntil = max(h.busyUntil, h.now) + h.weather.packet
	h.after(h.busyUntil-h.now, h.runs(do))
}

// runs wraps work that waits out a pause and is lost in a crash.
func (h *host) runs(do func()) func() {
	var wrapped func()
	wrapped = func() {
		switch {
		case h.dead:
		case h.now < h.pausedUntil:
			h.after(h.pausedUntil-h.now, wrapped)
		default:
			do()
		}
	}
	return wrapped
}

// every runs do now and then at the given interval, for as long as the host lives.
func (h *host) every(interval time.Duration, do func()) {
	var again func()
	again = h.runs(func() {
		do()
		h.after(interval, again)
	})
	again()
}

// An alarm runs its work at the latest instant that it was set for.
type alarm struct {
	at  clock.Time
	set bool
}

func (a *alarm) reset(h *host, at clock.Time, do func()) {
	if a.set && a.at == at {
		return
	}
	a.at, a.set = at, true
	h.after(h.until(at), h.runs(func() {
		if a.set && a.at == at {
			a.set = false
			do()
		}
	}))
}
