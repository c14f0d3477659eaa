package stall

import (
	"math/rand/v2"
	"testing"
	"time"
)

// replicas models a module's replicas. The calls of one that diverts go to the next.
type replicas struct {
	detectors [4]Detector
	samples   [4]Sample
	random    *rand.Rand
	// diversions counts those that began, and failed the calls that did.
	diversions, failed int
}

// run offers each replica ten calls a tick. fails is told where a call came in, and where it runs.
func (r *replicas) run(length time.Duration, fails func(from, at int) bool) {
	r.diversions, r.failed = 0, 0
	for range length / Tick {
		for from := range r.detectors {
			for call := range 10 {
				at := from
				if d := &r.detectors[from]; d.Failing() && (call > 0 || !d.Probing()) {
					at = (from + 1) % len(r.detectors)
				}
				s := &r.samples[at]
				s.Entered, s.Finished = s.Entered+1, s.Finished+1
				if fails(from, at) {
					s.Failed, s.OwnFailed, r.failed = s.Failed+1, s.OwnFailed+1, r.failed+1
				}
			}
		}
		for i := range r.detectors {
			r.tick(i)
		}
	}
}

func (r *replicas) tick(i int) {
	d := &r.detectors[i]
	d.Observe(r.samples[i], Tick)
	if !d.Asking() {
		return
	}
	var reports []Report
	for other := range r.detectors {
		if other != i {
			reports = append(reports, r.detectors[other].Report())
		}
	}
	before := d.Failing()
	d.Hear(reports, false)
	if d.Failing() && !before {
		r.diversions++
	}
}

func TestOnlyErrorsOfTheReplicaItselfDivertItsCalls(t *testing.T) {
	for seed := range uint64(20) {
		r := &replicas{random: rand.New(rand.NewPCG(seed, 0))}
		usual := func(int, int) bool { return r.random.Float64() < 0.1 }
		expect := func(when string, diversions int, diverted bool) {
			t.Helper()
			if r.diversions != diversions || r.detectors[0].Failing() != diverted {
				t.Errorf("seed %d, %s: %d diversions began, and diverted is %v", seed, when, r.diversions, r.detectors[0].Failing())
			}
		}
		r.run(time.Minute, usual)
		expect("with the usual errors", 0, false)
		r.run(time.Minute, func(int, int) bool { return true })
		expect("when all fail", 0, false)
		r.run(time.Minute, func(from, at int) bool { return at == 0 || usual(from, at) })
		expect("when one does not recover", 1, true)
		r.run(3*probeEvery, usual)
		expect("when it does", 0, false)
		r.run(3*time.Minute, func(from, at int) bool { return from == 0 || usual(from, at) })
		expect("when one replica gets only bad inputs", 3, false)
	}
}

func TestAFailingReplicaFailsOnlyItsProbes(t *testing.T) {
	r := new(replicas)
	sick := func(_, at int) bool { return at == 0 }
	r.run(leastStreak+Tick, sick)
	r.run(time.Minute, sick)
	if want := int(time.Minute / probeEvery); r.failed != want {
		t.Errorf("%d calls failed, not %d", r.failed, want)
	}
}

// Calls that wait for the store have not stalled and have not failed, but their replica is no place to send more.
func TestCallsAreNotDivertedToAReplicaWhoseOwnOnlyWait(t *testing.T) {
	var failing, other Detector
	var fails, others Sample
	run := func(length time.Duration, othersFinish bool) {
		for range length / Tick {
			fails.Entered, fails.Finished, fails.Failed, fails.OwnFailed = fails.Entered+10, fails.Finished+10, fails.Failed+10, fails.OwnFailed+10
			if others.Entered, others.Oldest = others.Entered+10, others.Oldest+Tick; othersFinish {
				others.Finished, others.Oldest = others.Entered, 0
			}
			other.Observe(others, Tick)
			failing.Observe(fails, Tick)
			failing.Hear([]Report{other.Report()}, false)
		}
	}
	if run(5*time.Second, false); failing.Failing() {
		t.Error("calls went to a replica where none finishes")
	}
	if run(time.Second, true); !failing.Failing() {
		t.Error("calls stayed, though the other replica's now succeed")
	}
	if run(time.Second, false); !failing.Failing() {
		t.Error("calls came back because the other replica's were slow")
	}
}
