package stall

import (
	"math"
	"math/bits"
	"time"
)

const (
	// A subject is suspected after leastErrors errors of its own, over at least leastStreak, with no
	// success between them. If it has keys, leastKeys must be among them, or the keys may be to blame.
	leastErrors, leastStreak, leastKeys = 10, time.Second, 4
	// rateMemory is the time over which rates fade.
	rateMemory = time.Second
	// For trialTime, a diversion is undone if the errors turn up at the other replicas.
	trialTime = 3 * time.Second
	// The next diversion then waits for a time that doubles between these bounds.
	firstExcuse, longestExcuse = 30 * time.Second, 10 * time.Minute
)

// failing diverts the calls of a subject that fails every one of them, while at least half of
// the other replicas mostly succeed or are idle. A probe that succeeds ends the diversion. A replica
// whose calls only wait has shown neither, so it cannot start a diversion. It may just be slow, so it ends none.
//
// An error may be due to the replica or to the input, and only running the input elsewhere can tell.
// So a diversion is a trial, and errors that follow the calls excuse the replica.
type failing struct {
	// successes and failures are the last sample's counts.
	successes, failures, ownFailures uint64
	// These are calls a second.
	successRate, failureRate float64

	streak streak
	// excuse is how long a streak must last, after a diversion that cured nothing.
	excuse time.Duration

	diverting bool
	// diverted is for how long, and followed is the others' rate of errors that would undo it.
	diverted time.Duration
	followed float64
}

// streak describes the subject's own errors since its last success.
type streak struct {
	errors, keys uint64
	length       time.Duration
}

func (f *failing) observe(s Sample, elapsed time.Duration) {
	successes := max(s.Finished-min(s.Failed, s.Finished), f.successes)
	keep := math.Exp(-elapsed.Seconds() / rateMemory.Seconds())
	f.successRate = keep*f.successRate + float64(successes-f.successes)/rateMemory.Seconds()
	f.failureRate = keep*f.failureRate + float64(s.Failed-f.failures)/rateMemory.Seconds()
	if successes > f.successes {
		f.streak, f.diverting = streak{}, false
	} else if f.streak.errors > 0 || s.OwnFailed > f.ownFailures {
		f.streak.errors += s.OwnFailed - f.ownFailures
		f.streak.keys |= s.FailedKeys
		f.streak.length += elapsed
	}
	f.diverted += elapsed
	f.successes, f.failures, f.ownFailures = successes, s.Failed, s.OwnFailed
}

func (f *failing) asking() bool {
	s := f.streak
	manyKeys := s.keys == 0 || bits.OnesCount64(s.keys) >= leastKeys
	return f.diverting || s.errors >= leastErrors && s.length >= max(leastStreak, f.excuse) && manyKeys
}

// mostly reports whether most recent calls have failed, or would have.
func (f *failing) mostly() bool {
	return f.diverting || f.streak.errors >= leastErrors/2 || f.failureRate > max(f.successRate, 0.1)
}

func (f *failing) hear(peers []Report) {
	if !f.asking() {
		return
	}
	well, ready, rate := 0, 0, 0.0
	for _, peer := range peers {
		if !peer.Failing && !peer.Blocked {
			if well++; !peer.Waiting {
				ready++
			}
		}
		rate += peer.FailureRate
	}
	shared := well == 0 || 2*well < len(peers)
	onTrial := f.diverting && f.diverted < trialTime && len(peers) > 0
	switch {
	case onTrial && (shared || rate > f.followed):
		f.excuse = min(max(2*f.excuse, firstExcuse), longestExcuse)
		f.streak, f.diverting = streak{}, false
	case shared:
		// The streak begins again, so that the last replica to recover is not taken to be sick.
		f.streak, f.diverting = streak{}, false
	case !f.diverting && 2*ready >= len(peers):
		f.diverting, f.diverted = true, 0
		f.followed = rate + f.failureRate/2 + noise(rate)
	}
}

// noise is how far chance can raise a rate of errors.
func noise(rate float64) float64 { return 2 * math.Sqrt(rate) }
