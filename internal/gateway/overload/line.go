package overload

import (
	"cmp"
	"container/list"
	"math"
	"time"

	"github.com/placewell/placewell/internal/base/clock"
)

const (
	// A line with a longWait that has lasted standingAfter is no backlog that is clearing.
	longWait, standingAfter = time.Second, 8 * time.Second
	// Nor is a growingWait that has lasted growingAfter, if the queue has grown too, and far more requests come than usual.
	growingWait, growingAfter = 300 * time.Millisecond, 4500 * time.Millisecond
	// noiseCount is a number of requests that chance explains.
	noiseCount = 4
	// Clients leave in numbers if they come to a part in leavingShare of the usual rate.
	leavingShare = 20
	// A client that stops sending before leastPatience has most likely half-closed, or changed its mind.
	// One that stays for mostPatience is served well enough by a wait.
	leastPatience, mostPatience = 200 * time.Millisecond, 2500 * time.Millisecond
	// A line that sheds gives one turn in retryShare to the oldest retry. One of the oldestRetries goes first if it has been sent again more than oftenRetried times.
	retryShare, oldestRetries, oftenRetried = 4, 128, 4
)

// line limits the requests of one route or hot spot, and holds those that must wait.
//
// The oldest waiter goes first, which keeps the longest wait short, so a backlog that can be cleared
// is cleared without a refusal. Once a wait runs out, or clients leave in numbers, the line sheds.
// Then it aims for a tight queue, and the newest goes first. So those who are served are served
// promptly, as is everyone who comes after the load has fallen.
type line struct {
	gate     *Gate // nil until its first request
	priority Priority
	shut     bool // it admits nothing
	hotspot  bool

	window      window
	flight      flight
	callers     *callers // nil until it has met a queue
	waiting     [ranks]list.List
	waiters     int
	turns       int
	newestFirst bool
	started     float64 // requests in about the last second

	// The last signs of a queue over the tight and the calm aim have effect until these times.
	tightUntil, calmUntil clock.Time
	greedyUntil           clock.Time // until when there is a greedy caller
	shedding              spell
	left                  meter // of the clients that leave while there is a limit

	lastStart, lastEnd, paced clock.Time
	promptStart, promptEnd    clock.Time    // of the latest request to meet no long queue
	lastShort                 clock.Time    // when nobody had a longWait, or the longest had fallen
	longest                   time.Duration // wait since then

	// Waits have been over growingWait since growsFrom, when requests queued for queuedThen.
	growsFrom  clock.Time
	queuedThen time.Duration
	calmFor    time.Duration // in all, with neither a queue nor a wait
	calmAt     clock.Time    // when it last heard news without shedding
}

// watched is false while the line has no reason to look at a request.
func (l *line) watched(now clock.Time) bool {
	return now < l.tightUntil || l.waiters > 0 || l.shut ||
		l.gate != nil && (l.gate.troubled(now) || l.gate.guesses() || len(l.gate.lines) > 0 && l.hearsLate())
}

// sheds is true of a line that refuses requests, and of one that must give way to such a line.
func (l *line) sheds(now clock.Time) bool {
	return l.shedding.lasts(now) || l.gate.sheds(now, l.priority)
}

// shedsRank is also true of a greedy caller's requests whenever a sheddable route would shed.
func (l *line) shedsRank(now clock.Time, r rank) bool {
	return l.sheds(now) || r == greedy && l.gate.sheds(now, Sheddable)
}

func (l *line) enter(now clock.Time, t *Ticket) bool {
	l.gate.noteRequest(now)
	l.gate.highest = max(l.gate.highest, l.priority)
	if t.rank = ordinary; !l.watched(now) {
		l.admit(now, t, math.Inf(1))
		return true
	}
	if l.callers == nil {
		l.callers = new(callers)
	}
	l.shedding.arrive(now)
	l.gate.hurry.arrive(now)
	l.advance(now)
	if t.rank = l.callers.rank(now, t, l.window.rate); t.rank == greedy {
		l.greedyUntil = now.Add(spellTime)
	}
	limit, open := l.open(now, t.rank)
	if !open || l.waiting[t.rank].Len() > 0 {
		return false
	}
	l.admit(now, t, limit)
	return true
}

func (l *line) inFlight(now clock.Time) float64 {
	return float64(l.flight.count(now, l.window.unqueued()+longQueue))
}

func (l *line) admit(now clock.Time, t *Ticket, limit float64) {
	l.started += (1 - l.started*min(now.Sub(l.lastStart), time.Second).Seconds())
	if l.surplus() == 0 && !l.sheds(now) || l.window.heardAt >= l.tightUntil && l.started > l.window.rate {
		t.rate = l.started
	}
	// A slow route that filled its limit at once would go on in waves.
	interval := float64(l.window.work) / max(limit, 1) * 3 / 4
	if l.window.queued > LongestWait { // So would one in an outage, and its end would go unseen between them.
		interval += float64(2*longQueue) / max(limit, 1)
	}
	l.paced = max(l.paced, now.Add(-shortQueue/2-time.Duration(2*noiseCount*interval))).Add(time.Duration(interval))
	t.ahead, l.lastStart = min(l.inFlight(now)+1, limit), now
	t.started, t.counted = l.flight.start(now), l.gate.shared.start(now)
	l.gate.inFlight++
	if t.rank != modest && t.rank != unlike && l.callers != nil {
		l.callers.give(t)
	}
}

func (l *line) join(now clock.Time, t *Ticket) bool {
	switch {
	case l.short(now, t.rank) && l.full(now, t.rank):
		l.noteRefusal(now)
		if t.rank = probed; t.expires.Sub(now) < probeTime || !l.gate.startProbe(now) {
			return false
		}
	case t.expires <= now, l.shut && now >= l.gate.patientUntil:
		return false
	}
	l.add(t)
	return true
}

func (l *line) add(t *Ticket) {
	if l.callers == nil {
		l.callers = new(callers)
	}
	t.line, t.place = l, l.waiting[t.rank].PushBack(t)
	if l.waiters++; l.waiters == 1 {
		l.gate.addLine(l)
	}
}

func (l *line) remove(t *Ticket) *Ticket {
	l.waiting[t.rank].Remove(t.place)
	t.place = nil
	l.waiters--
	return t
}

func (l *line) noteRefusal(now clock.Time) {
	l.gate.noteRefusal(now)
	l.shed(now)
}

func (l *line) shed(now clock.Time) {
	if l.shut {
		return
	}
	refused := l.priority
	if now < l.greedyUntil { // No other line need give way to that caller.
		refused = Sheddable
	}
	if l.shedding.prolong(now); !l.hotspot {
		l.gate.shedUntil[refused+1] = max(l.gate.shedUntil[refused+1], l.shedding.until)
	}
}

// waited is the longest wait so far.
func (l *line) waited(now clock.Time) (longest time.Duration) {
	for r := range probed {
		if oldest := l.waiting[r].Front(); oldest != nil {
			longest = max(longest, now.Sub(oldest.Value.(*Ticket).arrived))
		}
	}
	return longest
}

// advance starts the waiters whose turn has come, and refuses those who can wait no longer.
func (l *line) advance(now clock.Time) {
	waited := l.waited(now)
	if waited < longWait || waited < l.longest*7/8 {
		l.lastShort, l.longest = now, waited
	}
	if waited < growingWait {
		l.growsFrom, l.queuedThen = now, l.window.queued
	}
	l.longest = max(l.longest, waited)
	// Clients allow only so long for the wait and the queue inside together.
	late := waited+min(l.window.queued, longQueue) > LongestWait+longQueue/2
	lasting := waited > 2*shortQueue && l.shedding.lasts(now) || waited > longWait/2 && now < l.gate.shedUntil[l.priority+1]
	if late || lasting || l.grows(now, waited) || l.causesStorm(now) || l.crowded(now) || now.Sub(l.lastShort) > standingAfter {
		l.shedding.begin(now)
		l.shed(now)
	}
	l.newestFirst = l.shedding.lasts(now) && (waited > longWait || l.newestFirst && waited > shortQueue)
	for l.waiters > 0 {
		t, limit := l.next(now)
		if t == nil {
			break
		}
		l.admit(now, l.remove(t), limit)
		t.over()
	}
	for r := range ranks {
		for waiters := &l.waiting[r]; waiters.Len() > 0; {
			t := waiters.Front().Value.(*Ticket)
			if r == probed && now.Sub(t.arrived) >= probeTime {
				l.gate.noteStayed(now)
			} else if now >= t.expires {
				l.shedding.begin(now)
				l.noteRefusal(now)
			} else if l.overstays(now, t) {
				l.noteRefusal(now)
			} else {
				break
			}
			l.remove(t).over()
		}
	}
}

// grows lets the lines of many gateways begin to shed together. One that began early would give way to the others, which then might never.
func (l *line) grows(now clock.Time, waited time.Duration) bool {
	return waited > longWait && now.Sub(l.growsFrom) > growingAfter && l.window.queued > l.queuedThen+shortQueue &&
		l.calmFor > time.Second && l.callers.surges(now, l.callers.asked, l.window.rate*6/5)
}

// surplus counts the waiters that accept only a tight queue even before the line sheds.
func (l *line) surplus() int {
	if l.priority <= Sheddable {
		return l.waiters
	}
	return l.waiting[greedy].Len()
}

// crowded reports whether a measured queue keeps many of those waiting, and far more come than usually do.
func (l *line) crowded(now clock.Time) bool {
	many := float64(l.surplus()) > firstFlight/2+l.window.rate
	return many && now < l.tightUntil && l.callers.surges(now, l.callers.asked, l.window.rate) && !l.gate.guesses()
}

// next returns the waiter that may start now, if any. Those that a census wants go first, then modest callers, and new requests mostly before retries.
func (l *line) next(now clock.Time) (*Ticket, float64) {
	newest := l.newestFirst && !l.gate.hurry.lasts(now)
	order := [...]rank{unlike, modest, ordinary, retried, greedy}
	if l.turns%retryShare == 0 || !newest {
		order[2], order[3] = retried, ordinary
	}
	for _, r := range order {
		if l.waiting[r].Len() == 0 {
			continue
		}
		limit, open := l.open(now, r)
		if !open {
			return nil, 0
		}
		t := l.waiting[r].Front().Value.(*Ticket)
		if newest && r == retried && l.turns%retryShare == 0 {
			t = mostRetried(&l.waiting[r])
		} else if newest && r != retried {
			t = l.waiting[r].Back().Value.(*Ticket)
		}
		// Once the load has fallen, the backlog must leave room for requests that have yet to come.
		if backlog := r == retried && l.turns%retryShare > 0 || now.Sub(t.arrived) > longQueue/2 && r != retried; newest && backlog && l.inFlight(now) > limit*3/4 {
			continue
		}
		l.turns++
		return t, limit
	}
	return nil, 0
}

func mostRetried(waiters *list.List) (most *Ticket) {
	for e, n := waiters.Front(), 0; e != nil && n < oldestRetries; e, n = e.Next(), n+1 {
		if t := e.Value.(*Ticket); most == nil || t.Retries > max(most.Retries, oftenRetried) {
			most = t
		}
	}
	return most
}

// abandoned counts a client that has left. Impatient clients never let a wait expire, but they leave in numbers.
// They count only if queues made them leave, so a route whose handlers hang affects no other.
func (l *line) abandoned(now clock.Time, t *Ticket, queued time.Duration) {
	stayed := now.Sub(t.arrived)
	if t.rank == probed {
		l.gate.noteImpatient(now)
		return
	}
	// A wait has no reply, so those of the others say whether a queue caused it.
	if now.Sub(l.promptEnd) < longWait {
		queued += cmp.Or(t.started, now).Sub(t.arrived)
	}
	if !l.watched(now) || stayed < leastPatience || stayed > mostPatience || queued < stayed/4 {
		return
	}
	if l.left.add(now); l.left.recent(now) > noiseCount+l.window.rate*rateSpan.Seconds()/leavingShare {
		l.gate.noteImpatient(now)
		l.gate.hurry.begin(now)
		l.gate.leavingUntil = l.gate.hurry.until
		l.shedding.begin(now)
		l.shed(now)
	}
}

func (l *line) leave(now clock.Time, t *Ticket) {
	switch {
	case t.InFlight():
		if t.ahead = 0; l.flight.counts(t.started) {
			l.lastEnd = now
		}
		l.flight.end(t.started)
		l.gate.shared.flight.end(t.counted)
		l.gate.inFlight--
		l.gate.ended++
	case t.place != nil:
		l.remove(t)
	}
	if l.gate.shared.lasts(now) {
		l.gate.passOn(now)
	} else if l.waiters > 0 {
		l.advance(now)
	}
}
