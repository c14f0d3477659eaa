package overload

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/clock"
)

// scenario is a seeded model: gateways in front of one processor, at which each
// request queues once for each of its hops.
type scenario struct {
	capacity float64 // requests a second
	gateways int
	hops     int
	slow     float64       // the share of requests, on their own route, that also sleep 2 s
	network  time.Duration // looks like a queue, but is none
	patience time.Duration // after which a client gives up; 0 for never
	load     func(at time.Duration) float64
	speed    func(at time.Duration) float64
}

type job struct {
	limiter              *Limiter
	hop                  int
	began, entered       clock.Time
	work, queued, asleep time.Duration
}

// second sums up one second. Worst is of the requests begun in it, without sleep.
type second struct {
	done, refused, inFlight int
	worst                   time.Duration
}

const step = 100 * time.Microsecond

func (s scenario) run(seed uint64, seconds int) []second {
	random := rand.New(rand.NewPCG(seed, 0))
	limiters := make([][2]Limiter, s.gateways)
	record := make([]second, seconds)
	ending := map[clock.Time][]*job{}
	var queue []*job
	var arrivals float64
	var credit time.Duration
	inFlight := 0
	enter := func(j *job, now clock.Time) {
		j.entered, j.work = now, time.Duration(random.ExpFloat64()*float64(time.Second)/s.capacity/float64(s.hops))
		queue = append(queue, j)
	}
	for at := time.Duration(0); at < time.Duration(seconds)*time.Second; at += step {
		now, tally := clock.Time(time.Hour+at), &record[at/time.Second]
		for arrivals += s.load(at) * s.capacity * step.Seconds(); arrivals > 0; arrivals -= random.ExpFloat64() {
			routes := &limiters[random.IntN(s.gateways)]
			j := &job{limiter: &routes[0], began: now}
			if random.Float64() < s.slow {
				j.limiter, j.asleep = &routes[1], 2*time.Second
			}
			if !j.limiter.Admit(now) {
				tally.refused++
				continue
			}
			inFlight++
			enter(j, now)
		}
		for credit += time.Duration(s.speed(at) * float64(step)); len(queue) > 0 && queue[0].work <= credit; {
			j := queue[0]
			if s.patience != 0 && now.Sub(j.began) > s.patience {
				j.limiter.Leave()
				j.limiter.Lose(now, j.began)
				queue, inFlight = queue[1:], inFlight-1
				continue
			}
			queue, credit, j.queued = queue[1:], credit-j.work, j.queued+max(now.Sub(j.entered)-j.work, 0)
			if j.hop++; j.hop < s.hops {
				enter(j, now)
			} else {
				end := now.Add(j.asleep + s.network)
				ending[end] = append(ending[end], j)
			}
		}
		if len(queue) == 0 {
			credit = 0
		}
		for _, j := range ending[now] {
			j.limiter.Leave()
			j.limiter.Observe(now, j.began, j.queued+s.network)
			inFlight--
			tally.done++
			first := &record[j.began.Sub(clock.Time(time.Hour))/time.Second]
			first.worst = max(first.worst, now.Sub(j.began)-j.asleep-s.network)
		}
		delete(ending, now)
		tally.inFlight = max(tally.inFlight, inFlight)
	}
	return record
}

// during is inside between two whole seconds, and outside otherwise.
func during(from, to time.Duration, inside, outside float64) func(time.Duration) float64 {
	return func(at time.Duration) float64 {
		if at >= from*time.Second && at < to*time.Second {
			return inside
		}
		return outside
	}
}

var clusters = map[string]scenario{
	"one core":      {capacity: 600, gateways: 1, hops: 1},
	"four hops":     {capacity: 600, gateways: 1, hops: 4, slow: 0.02},
	"many gateways": {capacity: 4000, gateways: 12, hops: 3, slow: 0.02},
	"half slow":     {capacity: 2000, gateways: 2, hops: 2, slow: 0.5},
	"far apart":     {capacity: 2000, gateways: 2, hops: 1, network: 100 * time.Millisecond},
}

func TestTwiceTheLoadKeepsTheRateAndRecovers(t *testing.T) {
	for name, s := range clusters {
		s.load, s.speed = during(5, 35, 2, 0.7), during(0, 0, 1, 1)
		for seed := range uint64(3) {
			record := s.run(seed, 45)
			var done, most, late int
			var worst, worstLate time.Duration
			for _, r := range record[15:35] {
				done, worst = done+r.done, max(worst, r.worst)
			}
			for _, r := range record {
				most = max(most, r.inFlight)
			}
			for _, r := range record[37:] {
				late, worstLate = late+r.refused, max(worstLate, r.worst)
			}
			rate, backlog := float64(done)/20/s.capacity, float64(most)/s.capacity
			t.Logf("%s: rate %.2f, worst %v, backlog %.1f s; 2 s later %d refused, worst %v", name, rate, worst, backlog, late, worstLate)
			if rate < 0.9 || worst > time.Second || backlog > 8 || late > 0 {
				t.Errorf("%s, seed %d misses a goal", name, seed)
			}
		}
	}
}

func TestImpatientClientsDoNotHideOverload(t *testing.T) {
	s := scenario{capacity: 600, gateways: 1, hops: 4, patience: time.Second, load: during(5, 99, 2, 0.7), speed: during(0, 0, 1, 1)}
	done := 0
	for _, r := range s.run(0, 35)[15:] {
		done += r.done
	}
	if rate := float64(done) / 20 / s.capacity; rate < 0.9 {
		t.Errorf("the rate is %.2f of capacity", rate)
	}
}

func TestSlightOverloadIsLimitedToo(t *testing.T) {
	for name, s := range clusters {
		s.load, s.speed = during(0, 0, 0, 1.15), during(0, 0, 1, 1)
		var worst, worstLate time.Duration
		for at, r := range s.run(0, 60) {
			if worst = max(worst, r.worst); at >= 50 {
				worstLate = max(worstLate, r.worst)
			}
		}
		if t.Logf("%s: worst %v, in the end %v", name, worst, worstLate); worstLate > time.Second {
			t.Errorf("%s still has a long queue", name)
		}
	}
}

func TestNothingIsRefusedWithoutLastingOverload(t *testing.T) {
	steady := during(0, 0, 1, 1)
	for name, s := range clusters {
		for trouble, c := range map[string][2]func(time.Duration) float64{
			"nearly full":       {during(0, 0, 0, 0.95), steady},
			"a stall":           {during(0, 0, 0, 0.7), during(5, 7, 0, 1)},
			"a stall when busy": {during(0, 0, 0, 0.9), during(5, 7, 0, 1)},
			"a burst":           {during(5, 6, 3, 0.7), steady},
			"a busy neighbour":  {during(0, 0, 0, 0.7), during(5, 8, 0.5, 1)},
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
