package overload

import (
	"cmp"
	"math/rand/v2"
	"slices"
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
	disk     func(at time.Duration) float64 // if set, whole milliseconds of delay at any load
}

type job struct {
	limiter                       *Limiter
	ticket                        Ticket
	admitted                      bool
	hop                           int
	began, entered                clock.Time
	work, queued, asleep, delayed time.Duration
}

// second sums up one second. Refused and latencies are of the requests that came
// in it, and latencies leave out sleep.
type second struct {
	done, refused, inFlight int
	latencies               []time.Duration
}

// sum adds up seconds. Its inFlight is the most of any.
func sum(seconds []second) (all second) {
	for _, s := range seconds {
		all = second{all.done + s.done, all.refused + s.refused, max(all.inFlight, s.inFlight), append(all.latencies, s.latencies...)}
	}
	slices.Sort(all.latencies)
	return all
}

func (s second) percentile(p int) time.Duration {
	if len(s.latencies) == 0 {
		return time.Hour
	}
	return s.latencies[(len(s.latencies)-1)*p/100]
}

const (
	step    = 100 * time.Microsecond
	origin  = clock.Time(time.Hour)
	timeout = 30 * time.Second
)

func (s scenario) run(seed uint64, seconds int) []second {
	random := rand.New(rand.NewPCG(seed, 0))
	limiters := make([][2]Limiter, s.gateways)
	record := make([]second, seconds)
	ending := map[clock.Time][]*job{}
	var queue []*job
	var arrivals float64
	var credit time.Duration
	var now clock.Time
	expiring := map[clock.Time][]*job{}
	inFlight := 0
	enter := func(j *job, now clock.Time) {
		j.entered, j.work = now, time.Duration(random.ExpFloat64()*float64(time.Second)/s.capacity/float64(s.hops))
		queue = append(queue, j)
	}
	for at := time.Duration(0); at < time.Duration(seconds)*time.Second; at += step {
		now = origin.Add(at)
		tally := &record[at/time.Second]
		for arrivals += s.load(at) * s.capacity * step.Seconds(); arrivals > 0; arrivals -= random.ExpFloat64() {
			routes := &limiters[random.IntN(s.gateways)]
			j := &job{limiter: &routes[0], began: now}
			if random.Float64() < s.slow {
				j.limiter, j.asleep = &routes[1], 2*time.Second
			}
			start := func() {
				inFlight, j.admitted = inFlight+1, true
				enter(j, now)
			}
			if j.limiter.Enter(now, &j.ticket) {
				start()
				continue
			}
			j.limiter.Wait(now, &j.ticket, start)
			end := now.Add(cmp.Or(s.patience, Patience(timeout)))
			expiring[end] = append(expiring[end], j)
		}
		for _, j := range expiring[now] {
			if s.patience == 0 {
				j.limiter.Expire(now, &j.ticket)
			} else if !j.admitted {
				j.limiter.Abandoned()
				j.limiter.Leave(now, &j.ticket)
			}
			if !j.admitted {
				record[j.began.Sub(origin)/time.Second].refused++
			}
		}
		delete(expiring, now)
		for credit += time.Duration(s.speed(at) * float64(step)); len(queue) > 0 && queue[0].work <= credit; {
			j := queue[0]
			if s.patience != 0 && now.Sub(j.began) > s.patience {
				j.limiter.Abandoned()
				j.limiter.Leave(now, &j.ticket)
				queue, inFlight = queue[1:], inFlight-1
				continue
			}
			queue, credit, j.queued = queue[1:], credit-j.work, j.queued+max(now.Sub(j.entered)-j.work, 0)
			if j.hop++; j.hop < s.hops {
				enter(j, now)
			} else {
				if j.delayed = s.network; s.disk != nil {
					j.delayed += time.Duration(s.disk(at)) * time.Millisecond
				}
				end := now.Add(j.asleep + j.delayed)
				ending[end] = append(ending[end], j)
			}
		}
		if len(queue) == 0 {
			credit = 0
		}
		for _, j := range ending[now] {
			j.limiter.Observe(now, &j.ticket, j.queued+j.delayed, timeout)
			j.limiter.Leave(now, &j.ticket)
			inFlight--
			tally.done++
			first := &record[j.began.Sub(origin)/time.Second]
			first.latencies = append(first.latencies, now.Sub(j.began)-j.asleep-j.delayed)
		}
		delete(ending, now)
		tally.inFlight = max(tally.inFlight, inFlight)
	}
	return record
}
