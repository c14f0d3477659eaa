package stall

import (
	"math"
	"time"
)

const (
	// A replica is slow when its calls take leastSlowTime, and slowFactor times as long as the others'.
	// It is well again at half of either.
	leastSlowTime, slowFactor = 100 * time.Millisecond, 6
	// Its calls must have piled up for slowAfter, which outlasts a collection or a stall of its host.
	slowAfter = time.Second
	// Replicas that were found to be alike are compared again after compareEvery, or when this one's time has doubled.
	compareEvery = 10 * time.Second
	// Once calls have come back in mostInsisted ticks of one limit, the cause is taken to lie in the calls, as with a slow key.
	mostInsisted = 3
	// leastRoom is how many calls a slow replica may run beside idle ones. It needs some to warm its caches.
	leastRoom = 2
)

// slow limits a replica whose calls finish, but take far longer than at most of the others. It may then run about
// as many at once as they do, which is what a balancer that counts connections would give it. So it has no
// queue while they have none, and gets more calls as it speeds up or they slow down.
type slow struct {
	// running is the mean number of calls, and the rates are calls a second. All fade over rateMemory.
	running, entryRate, finishRate float64
	entered, finished              uint64
	// piledUp is how long its calls have been both slow and many.
	piledUp time.Duration
	// alikeAt is its time when it was last found to be like the others, alikeFor ago.
	alikeAt, alikeFor time.Duration
	// room is 0 unless it is limited.
	room, insisted int
	// excuse is how long it is not limited again after its calls came back, and excused is what is left of that.
	excuse, excused time.Duration
}

func (w *slow) observe(s Sample, elapsed time.Duration) {
	if elapsed <= 0 {
		return
	}
	gain := 1 - math.Exp(-elapsed.Seconds()/rateMemory.Seconds())
	running := max(s.Running-s.Leaked, 0)
	w.running += gain * (float64(running) - w.running)
	w.entryRate += gain * (float64(s.Entered-w.entered)/elapsed.Seconds() - w.entryRate)
	w.finishRate += gain * (float64(s.Finished-w.finished)/elapsed.Seconds() - w.finishRate)
	w.entered, w.finished, w.alikeFor = s.Entered, s.Finished, w.alikeFor+elapsed
	if w.piledUp += elapsed; running <= leastRoom || w.leastTime() < leastSlowTime {
		w.piledUp = 0
	}
	if w.excused = max(w.excused-elapsed, 0); w.room == 0 {
		w.insisted = 0
	} else if s.Insisted {
		w.insisted++
	}
	if w.insisted >= mostInsisted {
		w.excuse = min(max(2*w.excuse, firstExcuse), longestExcuse)
		w.room, w.excused = 0, w.excuse
	} else if w.leastTime() < leastSlowTime/2 {
		w.room = 0
	}
}

// Little's law gives a call's time only while calls enter and finish at one rate. So a replica
// judges itself by the least that its time can be, and the others by the most.
func (w *slow) leastTime() time.Duration { return timeOf(w.running, max(w.entryRate, w.finishRate)) }

// mostTime allows for a call that no census saw, so a replica with few calls proves nothing.
func (w *slow) mostTime() time.Duration {
	return timeOf(w.running+Tick.Seconds()/2, min(w.entryRate, w.finishRate))
}

func timeOf(running, rate float64) time.Duration {
	const leastRate = 0.01
	return time.Duration(running / max(rate, leastRate) * float64(time.Second))
}

func (w *slow) asking() bool {
	due := w.leastTime() > 2*w.alikeAt || w.alikeFor >= compareEvery
	return w.room > 0 || due && w.excused == 0 && w.piledUp >= slowAfter
}

// hear compares the replica with the others that work. Those that are idle may be no better, and are not counted on.
func (w *slow) hear(peers []Report) {
	if !w.asking() {
		return
	}
	factor := time.Duration(slowFactor)
	if w.room > 0 {
		factor /= 2
	}
	quick, theirs := 0, 0.0
	for _, peer := range peers {
		if peer.Working && !peer.Blocked && !peer.Failing && factor*peer.CallTime <= w.leastTime() {
			quick++
		}
		theirs += peer.Running / float64(len(peers))
	}
	if quick == 0 || 2*quick < len(peers) {
		w.room, w.alikeAt, w.alikeFor = 0, w.leastTime(), 0
		return
	}
	w.room, w.alikeAt = leastRoom+int(2*theirs), 0
}

// Room returns how many of the subject's calls may be under way here, since others are far quicker, or else 0.
func (d *Detector) Room() int {
	if d.slow.room == 0 || d.Stalled() {
		return 0
	}
	return d.slow.room + d.last.Leaked
}
