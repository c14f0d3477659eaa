package overload

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/testing/knownbug"
)

// during is inside between two whole seconds, and outside otherwise.
func during(from, to time.Duration, inside, outside float64) func(time.Duration) float64 {
	return func(at time.Duration) float64 {
		if at >= from*time.Second && at < to*time.Second {
			return inside
		}
		return outside
	}
}

func always(v float64) func(time.Duration) float64 { return during(0, 0, 0, v) }

var clusters = map[string]scenario{
	"one core":      {capacity: 600, gateways: 1, hops: 1},
	"four hops":     {capacity: 600, gateways: 1, hops: 4, slow: 0.02},
	"many gateways": {capacity: 4000, gateways: 12, hops: 3, slow: 0.02},
	"half slow":     {capacity: 2000, gateways: 2, hops: 2, slow: 0.5},
	"far apart":     {capacity: 2000, gateways: 2, hops: 1, network: 100 * time.Millisecond},
}

// bounds is what a cluster may do under overload.
type bounds struct {
	// Of the answers once it has settled.
	p50, p95 time.Duration
	// Backlog is the most seconds of work in flight, and slowest the worst answer ever.
	backlog float64
	slowest time.Duration
	// Of the requests that come 2 s or more after the load has fallen.
	lateSlowest time.Duration
	lateRefused float64 // a share
}

var (
	goal = bounds{
		p50: 2 * shortQueue, p95: 3 * shortQueue, backlog: 1.5, slowest: LongestWait + time.Second,
		lateSlowest: 500 * time.Millisecond,
	}
	// halfSlowWanted is what that cluster met in v0.8.0.
	halfSlowWanted = bounds{
		p50: 250 * time.Millisecond, p95: 400 * time.Millisecond, backlog: 5.5, slowest: 5500 * time.Millisecond,
		lateSlowest: 500 * time.Millisecond,
	}
	// halfSlow is no goal. A route that sleeps 2 s hears of its queue that much later,
	// so this cluster misses the goal, and the test only keeps it from getting worse.
	halfSlow = bounds{
		p50: 100 * time.Millisecond, p95: time.Second, backlog: 6, slowest: 5500 * time.Millisecond,
		lateSlowest: 2 * time.Second,
	}
)

func TestOverloadKeepsTheRateAndRecovers(t *testing.T) {
	t.Parallel()
	for name, s := range clusters {
		want := goal
		if name == "half slow" {
			want = halfSlow
		}
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var missed error
			for seed, load := range []float64{2, 2, 2, 4} {
				s.load, s.speed = during(5, 35, load, 0.7), always(1)
				record := s.run(uint64(seed), 45)
				// Steady latency is counted twice: of the answers given during the overload, and of
				// the requests that came in it. Some of those still wait when it ends, and are served then.
				all, late := sum(record), sum(record[37:])
				steady := second{latencies: slices.Sorted(slices.Values(sum(record[15:35]).answered))}
				rate := float64(sum(record[15:35]).done) / 20 / s.capacity
				got := bounds{
					steady.percentile(50), steady.percentile(95), float64(all.inFlight) / s.capacity, all.percentile(100),
					late.percentile(100), float64(late.refused) / float64(late.refused+len(late.latencies)),
				}
				t.Logf("%vx: rate %.2f, %s", load, rate, got)
				if rate < 0.95 || !got.within(want) {
					t.Errorf("seed %d: want a rate of 0.95, and %s", seed, want)
				}
				if !got.within(halfSlowWanted) {
					missed = fmt.Errorf("seed %d: %s", seed, got)
				}
				came := sum(record[15:35])
				t.Logf("of those that came, p50 %v, p95 %v", came.percentile(50), came.percentile(95))
				if came.percentile(50) > want.p50 || came.percentile(95) > want.p95 {
					t.Errorf("seed %d: want p50 %v, p95 %v", seed, want.p50, want.p95)
				}
			}
			if name == "half slow" {
				knownbug.Expect(t, "slow-routes-recover-late", missed)
			}
		})
	}
}

func (b bounds) within(most bounds) bool {
	return b.p50 <= most.p50 && b.p95 <= most.p95 && b.backlog <= most.backlog && b.slowest <= most.slowest &&
		b.lateSlowest <= most.lateSlowest && b.lateRefused <= most.lateRefused
}

func (b bounds) String() string {
	return fmt.Sprintf("p50 %v, p95 %v, backlog %.1f s, slowest %v; 2 s later, slowest %v and %.2f%% refused",
		b.p50, b.p95, b.backlog, b.slowest, b.lateSlowest, 100*b.lateRefused)
}

// A client that leaves costs a connection, so once some have, the rest must be answered in time.
func TestImpatientClientsAreRefusedBeforeTheyLeave(t *testing.T) {
	t.Parallel()
	for name, s := range map[string]scenario{
		"twice the load":  {load: during(5, 35, 2, 0.7), speed: always(1)},
		"thrice the load": {load: during(5, 35, 3, 0.7), speed: always(1)},
		"half the CPU":    {load: always(0.7), speed: during(5, 35, 0.5, 1)},
	} {
		s.capacity, s.gateways, s.hops, s.patience = 600, 2, 4, time.Second
		record := s.run(0, 45)
		onset, steady, late := sum(record[5:15]), sum(record[15:35]), sum(record[37:])
		possible := s.capacity * s.speed(10*time.Second)
		first, rate := float64(onset.done)/10/possible, float64(steady.done)/20/possible
		if first < 0.8 || rate < 0.95 || steady.left > steady.done/20 || late.refused+late.left > 0 {
			t.Errorf("%s: the rate was %.2f and then %.2f; %d left, and 2 s after it %d more, with %d refused",
				name, first, rate, steady.left, late.left, late.refused)
		}
	}
}

// Each request meets a delay with a mean of 100 ms and a p99 of 460, and the processor stalls for 60 ms in every 500.
func TestNothingIsRefusedOnSlowHosts(t *testing.T) {
	t.Parallel()
	for name, s := range clusters {
		s.load, s.disk, s.jitter, s.patience = during(0, 8, 0.15, 0.75), always(100), true, 4*time.Second
		s.speed = func(at time.Duration) float64 {
			return min(float64(at%(500*time.Millisecond)/(60*time.Millisecond)), 1)
		}
		if all := sum(s.run(0, 30)); all.refused > 0 {
			t.Errorf("%s refused %d", name, all.refused)
		}
	}
}

func TestSlightOverloadKeepsTheClustersQueueShort(t *testing.T) {
	t.Parallel()
	for name, s := range clusters {
		s.load, s.speed = always(1.15), always(1)
		late := sum(s.run(0, 60)[40:55])
		rate, backlog := float64(late.done)/15/s.capacity, float64(late.inFlight)/s.capacity-2*s.slow
		t.Logf("%s: rate %.2f, backlog %.1f s, p50 %v, p99 %v", name, rate, backlog, late.percentile(50), late.percentile(99))
		if rate < 0.95 || backlog > 1 || late.percentile(99) > time.Second {
			t.Errorf("%s misses a goal", name)
		}
	}
}

func TestServiceReturnsAfterAHang(t *testing.T) {
	t.Parallel()
	for name, s := range clusters {
		s.load, s.speed = always(0.1), during(5, 20, 0, 1)
		if after := sum(s.run(0, 35)[20:]); after.refused > 0 {
			t.Errorf("%s refused %d that came after it", name, after.refused)
		}
	}
}

func TestADelayThatLoadDoesNotCauseIsBorne(t *testing.T) {
	t.Parallel()
	for name, s := range clusters {
		s.load, s.speed, s.disk = always(0.7), always(1), during(5, 25, 500, 0)
		if all := sum(s.run(0, 30)); all.refused > 0 {
			t.Errorf("%s refused %d", name, all.refused)
		}
		s.disk = during(5, 99, 1500, 0)
		late := sum(s.run(0, 60)[45:55])
		if t.Logf("%s, with a very long delay: refused %d, did %d", name, late.refused, late.done); late.done < late.refused/10 {
			t.Errorf("%s has all but stopped", name)
		}
	}
}

func TestNothingIsRefusedWithoutLastingOverload(t *testing.T) {
	t.Parallel()
	steady := always(1)
	for name, s := range clusters {
		for trouble, c := range map[string][2]func(time.Duration) float64{
			"nearly full":       {always(0.95), steady},
			"a stall":           {always(0.7), during(5, 7, 0, 1)},
			"a stall when busy": {always(0.9), during(5, 7, 0, 1)},
			"a burst":           {during(5, 6, 3, 0.7), steady},
			"a busy neighbour":  {always(0.7), during(5, 8, 0.5, 1)},
		} {
			s.load, s.speed = c[0], c[1]
			for seed := range uint64(3) {
				for at, r := range s.run(seed, 20) {
					if r.refused > 0 {
						t.Errorf("%s, %s, seed %d: %d refused in second %d", name, trouble, seed, r.refused, at)
						break
					}
				}
			}
		}
	}
}

func TestNothingIsRefusedAtAStart(t *testing.T) {
	t.Parallel()
	for name, s := range clusters {
		for trouble, c := range map[string][2]func(time.Duration) float64{
			"a cold start":      {always(0.9), during(0, 1, 0, 1)},
			"a poor first plan": {always(0.8), during(0, 8, 0.6, 1)},
			"a step, and a jam": {during(0, 5, 0.05, 0.8), during(5, 6, 0.3, 1)},
		} {
			s.load, s.speed = c[0], c[1]
			if refused := sum(s.run(0, 16)).refused; refused > 0 {
				t.Errorf("%s, %s: %d refused", name, trouble, refused)
			}
		}
	}
}

func TestABriefStallAddsLittleToItsOwnLength(t *testing.T) {
	t.Parallel()
	for name, s := range clusters {
		s.load, s.speed = always(0.7), func(at time.Duration) float64 {
			if at > 5*time.Second && at%(2*time.Second) < 300*time.Millisecond {
				return 0
			}
			return 1
		}
		all := sum(s.run(0, 20))
		if all.refused > 0 || all.percentile(100) > 550*time.Millisecond {
			t.Errorf("%s: %d were refused, and the slowest took %v", name, all.refused, all.percentile(100))
		}
		if all.waited > all.done/1000 {
			t.Errorf("%s: %d of %d waited", name, all.waited, all.done)
		}
	}
}

func TestRoutesShareAnOverloadByTheirDemand(t *testing.T) {
	t.Parallel()
	for _, load := range []float64{1.2, 2} {
		s := scenario{capacity: 1000, gateways: 2, hops: 2, other: 0.2, load: during(0, 5, 0.7, load), speed: always(1)}
		late := sum(s.run(0, 45)[25:])
		if share := float64(late.otherDone) / float64(late.done); share < 0.15 || share > 0.25 {
			t.Errorf("at %vx, a fifth of the requests got %.2f of the answers", load, share)
		}
	}
}

func TestRetriesYieldToNewRequests(t *testing.T) {
	t.Parallel()
	s := clusters["many gateways"]
	s.retries, s.load, s.speed = 10*time.Second, during(5, 25, 2, 0.5), always(1)
	late := sum(s.run(0, 32)[27:31])
	prompt, _ := slices.BinarySearch(late.latencies, 500*time.Millisecond)
	var wrong error
	if share := float64(prompt) / (4 * 0.5 * s.capacity); share < 0.85 {
		wrong = fmt.Errorf("while %d were still refused, %.2f of the new requests were prompt", late.refused, share)
	}
	knownbug.Expect(t, "unmarked-retries-delay-new-requests", wrong)
}

// Each gateway sees so few requests that most periods have one or none.
func TestHundredsOfGatewaysKeepTheQueueShort(t *testing.T) {
	t.Parallel()
	s := scenario{capacity: 12000, gateways: 600, hops: 1, load: during(5, 30, 1.5, 0.7), speed: always(1)}
	record := s.run(0, 35)
	steady, late := sum(record[22:26]), sum(record[32:])
	rate, backlog := float64(steady.done)/4/s.capacity, float64(steady.inFlight)/s.capacity
	if rate < 0.95 || backlog > 0.3 || steady.percentile(50) > 3*shortQueue || late.refused > 0 {
		t.Errorf("rate %.2f, backlog %.1f s, p50 %v, %d refused late", rate, backlog, steady.percentile(50), late.refused)
	}
}

func TestHundredsOfGatewaysKeepTheQueueShortWithHalfTheCPU(t *testing.T) {
	t.Parallel()
	s := scenario{capacity: 12000, gateways: 600, hops: 1, load: always(0.7), speed: during(5, 30, 0.5, 1)}
	var wrong error
	if p50 := sum(s.run(0, 30)[22:26]).percentile(50); p50 > 3*shortQueue {
		wrong = fmt.Errorf("p50 %v", p50)
	}
	knownbug.Expect(t, "shedding-spreads-slowly", wrong)
}

func TestSilenceDoesNotLetAnOverloadIn(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"one core", "many gateways"} {
		s := clusters[name]
		s.slow, s.load, s.speed = 0, during(0, 5, 0.7, 2), during(20, 24, 0, 1)
		if backlog := float64(sum(s.run(0, 30)).inFlight) / s.capacity; backlog > goal.backlog {
			t.Errorf("%s let in %.1f s of work", name, backlog)
		}
	}
}

func TestServiceReturnsAfterAHangInAnOverload(t *testing.T) {
	t.Parallel()
	s := clusters["one core"]
	s.load, s.speed = during(5, 20, 2, 0.1), during(15, 30, 0, 1)
	if after := sum(s.run(0, 40)[32:]); after.refused > 0 {
		t.Errorf("it refused %d that came 2 s after it", after.refused)
	}
}
