package budget

import (
	"context"
	"math"
	"sync"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/testing/bubble"
)

// machine has one core, and steady traffic that a test may change between phases.
type machine struct {
	*Budget
	rate, busy     float64
	queued         time.Duration
	held           bool
	starting, idle bool

	mu        sync.Mutex
	sampledAt time.Time
	worked    time.Duration
}

func newMachine(busy float64, queued time.Duration) *machine {
	m := &machine{rate: 400, busy: busy, queued: queued, sampledAt: time.Now()}
	m.Budget = New(1, 1, func() Sample {
		m.mu.Lock()
		defer m.mu.Unlock()
		elapsed, worked := time.Since(m.sampledAt), m.worked
		m.sampledAt, m.worked = time.Now(), 0
		requests := int(m.rate * elapsed.Seconds())
		own := time.Duration(m.busy*float64(elapsed)) + worked
		return Sample{Requests: requests, Queued: time.Duration(requests) * m.queued, Held: m.held, Starting: m.starting, Called: m.busy > 0, Idle: max(1-own.Seconds()/elapsed.Seconds(), 0), Own: own}
	})
	for range 60 {
		time.Sleep(time.Second)
		m.State()
	}
	return m
}

// work runs that many jobs that never end for some time, and returns the part of the core that they got together.
func (m *machine) work(jobs int, d time.Duration) float64 {
	const step = time.Millisecond
	ctx, stop := context.WithTimeout(context.Background(), d)
	defer stop()
	var total time.Duration
	var running sync.WaitGroup
	for range jobs {
		running.Go(func() {
			for m.Wait(ctx); ctx.Err() == nil; m.Wait(ctx) {
				time.Sleep(step)
				m.mu.Lock()
				m.worked += step
				total += step
				m.mu.Unlock()
				if m.idle {
					m.SpendIdle(step)
				} else {
					m.Spend(step)
				}
			}
		})
	}
	running.Wait()
	return total.Seconds() / d.Seconds()
}

func expect(t *testing.T, what string, got, want float64) {
	t.Helper()
	if math.Abs(got-want) > want/10 {
		t.Errorf("%s, work got %.4f of the core, not %.4f", what, got, want)
	}
}

func TestAllWorkSharesATenthOfTheSpareCPUHoweverLongItLasts(t *testing.T) {
	for busy, want := range map[float64]float64{0.4: 0.06, 0.7: 0.03, 0.95: leastShare} {
		bubble.Test(t, func(t *testing.T) {
			m := newMachine(busy, 20*time.Millisecond)
			expect(t, "at first", m.work(1, 2*time.Minute), want)
			expect(t, "with three jobs, later", m.work(3, time.Minute), want)
			if slowed, overloaded := m.State(); !slowed || overloaded {
				t.Errorf("slowed is %v and overloaded %v", slowed, overloaded)
			}
		})
	}
}

func TestWorkThatMostlySleepsIsNotSlowed(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		m := newMachine(0.7, 20*time.Millisecond)
		for range 20 {
			m.Spend(2 * time.Millisecond)
			if m.Rest() == 0 {
				t.Fatal("it did not have to rest")
			}
			time.Sleep(time.Second)
			if slowed, _ := m.State(); slowed {
				t.Fatal("it counts as slowed")
			}
		}
	})
}

func TestAStartGetsMoreAndTheIdleClassMoreStillUntilRequestsQueue(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		m := newMachine(0.7, 20*time.Millisecond)
		m.starting = true
		expect(t, "for a start", m.work(1, time.Minute), 0.06)
		m.idle = true
		expect(t, "in the idle class", m.work(1, time.Minute), 0.12)
		m.queued *= 3
		m.work(1, time.Second)
		expect(t, "while requests queue", m.work(1, 10*time.Second), 0)
	})
}

func TestAHypervisorsStallsDoNotStopAStart(t *testing.T) {
	for stolen, want := range map[float64]float64{0: 0, 0.3: 0.055, 0.6: 0.085} {
		p := policy{cores: 1, hostCores: 1, usualSpare: 1}
		sample := Sample{Requests: 400, Queued: 8 * time.Second, Idle: 0.25, Stolen: stolen, Starting: true}
		p.observe(sample, time.Hour, 0)
		p.usual.requests, p.usual.seconds = 30*p.usual.requests, 30*p.usual.seconds
		sample.Queued *= 5
		p.observe(sample, time.Second, 0)
		expect(t, "while requests queue", p.share(false), want)
	}
}

func TestAMachineThatItsHypervisorStallsIsOverloadedOnlyIfItIsFull(t *testing.T) {
	for idle, want := range map[float64]bool{0.23: false, 0.05: true} {
		p := policy{cores: 2, hostCores: 2, usualSpare: 1}
		p.observe(Sample{Requests: 100, Queued: time.Minute, Idle: idle, Stolen: 0.57}, time.Minute, 0)
		if got := p.overloadedFor > 0; got != want {
			t.Errorf("with %v of it idle, overloaded is %v", idle, got)
		}
	}
}

func TestWorkGivesWayToAQueueUntilThatIsUsual(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		m := newMachine(0.7, 20*time.Millisecond)
		m.queued *= 3
		m.work(1, time.Second)
		expect(t, "while requests queue", m.work(1, 10*time.Second), 0)
		m.work(1, 2*time.Minute)
		expect(t, "once they always do", m.work(1, time.Minute), 0.03)
	})
}

func TestOnlyUrgentWorkGoesOnInAnOverload(t *testing.T) {
	for name, overload := range map[string]func(*machine){
		"requests are held back": func(m *machine) { m.held = true },
		"they queue for long":    func(m *machine) { m.queued = 400 * time.Millisecond },
	} {
		bubble.Test(t, func(t *testing.T) {
			m := newMachine(0.9, 20*time.Millisecond)
			overload(m)
			m.work(1, 2*time.Second)
			expect(t, name, m.work(1, 10*time.Minute), 0)
			if _, overloaded := m.State(); !overloaded {
				t.Errorf("when %s, the machine is not overloaded", name)
			}
			m.SetUrgent(true)
			expect(t, "when it is urgent", m.work(1, 10*time.Second), urgentShare)
			m.SetUrgent(false)
			m.held, m.queued = false, 20*time.Millisecond
			m.work(1, 5*time.Second)
			expect(t, "afterwards", m.work(1, 10*time.Second), leastShare)
		})
	}
}

func TestIdleCoresAreUsedEvenIfRequestsAreStuck(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		m := newMachine(0.02, time.Millisecond)
		m.held, m.queued = true, time.Second
		m.work(1, 5*time.Second)
		expect(t, "later", m.work(1, 10*time.Second), 0.9)
	})
}

func TestAMachineWithNoRequestsHasNoLimit(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		m := newMachine(0.7, 20*time.Millisecond)
		m.rate = 0
		m.work(1, 5*time.Second)
		expect(t, "while it takes calls from other machines", m.work(1, 10*time.Second), 0.03)
		m.busy = 0
		m.work(1, 2*quietTime)
		expect(t, "with nothing to do", m.work(1, time.Second), 1)
	})
}

// settled returns the policy of a node with all of its host's cores, after an hour in which it used own of them and the host used busy.
func settled(hostCores, own, busy float64, fleet int) *policy {
	p := &policy{cores: hostCores, hostCores: hostCores, usualSpare: 1}
	p.observe(Sample{Requests: 1000, Idle: 1 - busy/hostCores, Own: time.Duration(own * float64(time.Hour)), Fleet: fleet}, time.Hour, 0)
	return p
}

func TestNodesOnOneHostShareItsSpareCPU(t *testing.T) {
	expect(t, "with 300 nodes", 300*settled(32, 8.0/300, 16, 300).share(false), 16*spareShare/2/ownPart)
	expect(t, "with one of 300, beside the kernel's work", settled(32, 8, 16, 300).share(false), 16*spareShare)
	expect(t, "with one of 3, beside another program", settled(32, 0.01, 16, 3).share(false), 16*spareShare/3)
}

func TestWorkGetsTheCPUThatTheBalancerFrees(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		m := newMachine(0.7, 20*time.Millisecond)
		m.work(1, 5*time.Second)
		m.busy = 0.6
		m.work(1, time.Minute)
		expect(t, "with fewer calls", m.work(1, time.Minute), 0.14)
		for range 60 {
			time.Sleep(time.Second)
			m.State()
		}
		expect(t, "in the next rollout", m.work(1, time.Minute), 0.04)
	})
	bubble.Test(t, func(t *testing.T) {
		m := newMachine(0.9, 20*time.Millisecond)
		m.work(1, 5*time.Second)
		m.busy = 0.75
		expect(t, "when its peers have no room", m.work(1, time.Minute), 0.025)
	})
}

func TestIdleCPUDoesNotSufficeForWorkThatUsesItUp(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		m := newMachine(0.8, 20*time.Millisecond)
		m.work(1, 10*time.Second)
		paced := m.IdleSuffices()
		// An owner of keys shakes hands with a whole fleet, and cannot rest.
		for range 100 {
			time.Sleep(100 * time.Millisecond)
			m.worked += 20 * time.Millisecond
			m.Spend(20 * time.Millisecond)
		}
		if unpaced := m.IdleSuffices(); !paced || unpaced {
			t.Errorf("idle CPU suffices for paced work: %v, and for work that fills the machine: %v", paced, unpaced)
		}
	})
}
