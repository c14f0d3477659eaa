package overload

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/placewell/placewell/internal/base/clock"
)

// scenario is a seeded model: gateways in front of one processor, at which each
// request queues once for each of its hops.
type scenario struct {
	capacity float64 // requests a second
	gateways int
	hops     int
	slow     float64       // the share of requests, on their own route, that also sleep 2 s
	sleep    time.Duration // if set, how long they sleep instead
	mixed    bool          // the slow ones have no route of their own
	other    float64       // the share on a third route, which is like the first
	network  time.Duration // looks like a queue, but is none
	patience time.Duration // after which a client gives up; 0 for never
	retries  time.Duration // for how long a client sends a refused request again at once, to any gateway
	// counted clients say how often they have tried. Polite ones pause 1 to 3 s first, as package client does.
	counted, polite bool
	callers         int           // each sends a request as soon as its last has ended
	wary            bool          // clients avoid a gateway for a second after it has refused, as load balancers do
	restart         time.Duration // if set, when the first gateway returns with new limiters. It was down for 3 s
	load            func(at time.Duration) float64
	speed           func(at time.Duration) float64
	disk            func(at time.Duration) float64 // if set, whole milliseconds of delay at any load
	// lost, if set, is in seconds. A request that is admitted then is held up on its way, for between half of that and all.
	lost func(at time.Duration) float64
	// fails makes such a request end there, as one does that cannot claim its key. Its client may retry.
	fails bool
	// packets is what each attempt takes from the processor, refused or not, as a share of a request's work.
	packets float64
	// spared is the share of requests that are never lost.
	spared float64
	// jitter makes each request's delay at the disk an exponential draw with that mean.
	jitter bool
	// hot has the share of requests for each hot key. Their last hop is at one owner,
	// which carries a share of the capacity. If there are any, only they meet the disk.
	hot   []float64
	owner func(at time.Duration) float64
	// inBody puts the key among a request's details, and not in its URL.
	inBody bool
	// lockWait, if set, is how long a request waits at the owner before it is aborted.
	lockWait time.Duration

	priorities [routes]Priority
	// crowd, if set, is more load. It is on the third route, or with greedy it has the usual mix and one sender.
	crowd  func(at time.Duration) float64
	greedy bool
	// customers is how many others send, in equal parts.
	customers int
}

const (
	quickRoute = iota
	slowRoute
	otherRoute
	routes
)

type job struct {
	gateway                       *gateway
	limiter                       *Limiter
	ticket                        Ticket
	url                           URL
	hot, inCrowd                  bool
	caller                        uint64
	route, hop, retries           int
	began, entered                clock.Time
	work, queued, asleep, delayed time.Duration
}

type gateway struct {
	limiters     [routes]Limiter
	gate         Gate
	avoidedUntil clock.Time
}

// processor serves its queue in order.
type processor struct {
	queue  []*job
	credit time.Duration
}

// second sums up one second. The counts of attempts, and latencies, are of the
// requests that came in it. Latencies leave out sleep.
type second struct {
	done, ownerDone, otherDone, gaveUp, left int
	// Waited and refused count attempts. Bystanders are the refused that had no hot key, and were in no crowd.
	waited, refused, bystanders int
	latencies                   []time.Duration
	// answered holds the latencies of the requests that ended in it.
	answered []time.Duration
	// These two are the most at any time.
	inFlight, atOwner int
	// These are of the first route's requests that are not the crowd's.
	quickRefused int
	quick        []time.Duration
}

func sum(seconds []second) (all second) {
	for _, s := range seconds {
		all = second{
			all.done + s.done, all.ownerDone + s.ownerDone, all.otherDone + s.otherDone, all.gaveUp + s.gaveUp, all.left + s.left,
			all.waited + s.waited, all.refused + s.refused, all.bystanders + s.bystanders,
			append(all.latencies, s.latencies...), append(all.answered, s.answered...),
			max(all.inFlight, s.inFlight), max(all.atOwner, s.atOwner),
			all.quickRefused + s.quickRefused, append(all.quick, s.quick...),
		}
	}
	slices.Sort(all.latencies)
	slices.Sort(all.quick)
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
	tick    = 5 * time.Millisecond
	origin  = clock.Time(time.Hour)
	timeout = 30 * time.Second
)

// model is a scenario under way.
type model struct {
	scenario
	random        *rand.Rand
	front         []*gateway
	common, keyed processor
	now           clock.Time
	later         map[clock.Time][]func()
	inFlight      int
	record        []second
}

func (s scenario) run(seed uint64, seconds int) []second {
	m := &model{
		scenario: s, random: rand.New(rand.NewPCG(seed, 0)), later: map[clock.Time][]func(){}, record: make([]second, seconds),
	}
	for range s.gateways {
		m.front = append(m.front, new(gateway))
	}
	m.now = origin
	for i := range s.callers {
		m.after(time.Duration(i)*time.Millisecond, func() { m.attempt(m.newJob()) })
	}
	if s.restart > 0 {
		m.after(s.restart-3*time.Second, func() { m.front = m.front[1:] })
		m.after(s.restart, func() { m.front = append(m.front, new(gateway)) })
	}
	var arrivals, extra float64
	for at := time.Duration(0); at < time.Duration(seconds)*time.Second; at += step {
		m.now = origin.Add(at)
		for arrivals += s.load(at) * s.capacity * step.Seconds(); arrivals > 0; arrivals -= m.random.ExpFloat64() {
			m.attempt(m.newJob())
		}
		if s.crowd != nil {
			for extra += s.crowd(at) * s.capacity * step.Seconds(); extra > 0; extra -= m.random.ExpFloat64() {
				m.attempt(m.newCrowdJob())
			}
		}
		m.serve(&m.common, s.speed(at))
		if s.owner != nil {
			m.abortLongWaits()
			m.serve(&m.keyed, s.owner(at)/float64(s.hops))
		}
		for _, f := range m.later[m.now] {
			f()
		}
		delete(m.later, m.now)
		for i := 0; at%tick == 0 && i < len(m.front); i++ {
			if gate := &m.front[i].gate; gate.Watchful(m.now) {
				gate.Tick(m.now, time.Unix(int64(seed)*3, int64(at)), Ample)
			}
		}
		tally := m.second(m.now)
		tally.inFlight, tally.atOwner = max(tally.inFlight, m.inFlight), max(tally.atOwner, len(m.keyed.queue))
	}
	return m.record
}

func (m *model) second(t clock.Time) *second { return &m.record[t.Sub(origin)/time.Second] }

func (m *model) after(d time.Duration, f func()) {
	t := m.now.Add(d.Truncate(step))
	m.later[t] = append(m.later[t], f)
}

func (m *model) newJob() *job {
	j := &job{began: m.now}
	if m.customers > 0 {
		j.caller = xxhash.Sum64String(strconv.Itoa(m.random.IntN(m.customers)))
	}
	if draw := m.random.Float64(); draw < m.slow {
		if j.asleep = cmp.Or(m.sleep, 2*time.Second); !m.mixed {
			j.route = slowRoute
		}
	} else if draw < m.slow+m.other {
		j.route = otherRoute
	}
	key, draw := m.random.Int(), m.random.Float64()
	for i, share := range m.hot {
		if draw -= share; draw < 0 {
			key, j.hot = i, true
			break
		}
	}
	if m.inBody {
		j.url = URL{Path: "/price", Details: []uint64{math.MaxUint64, uint64(key)}}
	} else if m.hot != nil {
		j.url = URL{Path: "/price", Query: "lang=en&key=" + strconv.Itoa(key)}
	}
	return j
}

func (m *model) newCrowdJob() *job {
	j := m.newJob()
	if j.inCrowd = true; m.greedy {
		j.caller = xxhash.Sum64String("greedy")
	} else {
		j.route, j.asleep = otherRoute, 0
	}
	return j
}

func (m *model) pick() *gateway {
	first := m.random.IntN(len(m.front))
	for i := 0; m.wary && i < len(m.front); i++ {
		if g := m.front[(first+i)%len(m.front)]; m.now >= g.avoidedUntil {
			return g
		}
	}
	return m.front[first]
}

func (m *model) attempt(j *job) {
	m.common.credit -= time.Duration(m.packets * float64(time.Second) / m.capacity)
	j.gateway = m.pick()
	j.limiter = &j.gateway.limiters[j.route]
	start := func() {
		m.inFlight++
		if m.lost == nil || m.lost(m.now.Sub(origin)) == 0 || m.spared > 0 && m.random.Float64() < m.spared {
			m.enqueue(j)
			return
		}
		j.queued = step + time.Duration((1+m.random.Float64())/2*m.lost(m.now.Sub(origin))*float64(time.Second))
		if m.fails {
			m.after(j.queued, func() { m.fail(j) })
			return
		}
		m.after(j.queued, func() { m.enqueue(j) })
	}
	j.ticket = Ticket{URL: j.url, Priority: m.priorities[j.route], Caller: j.caller, Retries: j.retries}
	if !j.limiter.WantsDetails(m.now) {
		j.ticket.URL.Details = nil
	}
	if j.limiter.Enter(m.now, &j.ticket, &j.gateway.gate) {
		start()
		return
	}
	m.second(j.began).waited++
	waits := true
	over := func() {
		waits = false
		if j.ticket.InFlight() {
			start()
		} else {
			m.refuse(j)
		}
	}
	if !j.limiter.Wait(m.now, &j.ticket, timeout, over) {
		over()
	} else if m.patience > 0 {
		m.after(m.patience, func() {
			if waits {
				waits = false
				m.abandon(j)
			}
		})
	}
}

func (m *model) refuse(j *job) {
	j.gateway.avoidedUntil = m.now.Add(time.Second)
	first := m.second(j.began)
	if first.refused++; !j.hot && !j.inCrowd {
		first.bystanders++
	}
	if j.route == quickRoute && !j.inCrowd {
		first.quickRefused++
	}
	if m.now.Sub(j.began) >= m.retries {
		m.second(m.now).gaveUp++
		m.callAgain()
		return
	}
	pause := time.Millisecond + time.Duration(m.random.Int64N(int64(retryWithin)))
	if m.polite {
		pause = time.Second + time.Duration(m.random.Int64N(int64(2*time.Second)))
	}
	if m.counted {
		j.retries++
	}
	m.after(pause, func() { m.attempt(j) })
}

func (m *model) callAgain() {
	if m.callers > 0 {
		m.after(time.Millisecond, func() { m.attempt(m.newJob()) })
	}
}

// retryWithin stands for the network, and for the time that it takes to refuse many.
const retryWithin = 50 * time.Millisecond

func (m *model) abandon(j *job) {
	m.second(m.now).left++
	j.limiter.Abandoned(m.now, &j.ticket, j.queued)
	j.limiter.Leave(m.now, &j.ticket)
}

func (m *model) enqueue(j *job) {
	j.entered, j.work = m.now, time.Duration(m.random.ExpFloat64()*float64(time.Second)/m.capacity/float64(m.hops))
	p := &m.common
	if j.hot && j.hop == m.hops-1 {
		p = &m.keyed
	}
	p.queue = append(p.queue, j)
}

func (m *model) serve(p *processor, speed float64) {
	for p.credit += time.Duration(speed * float64(step)); len(p.queue) > 0 && p.queue[0].work <= p.credit; {
		j := p.queue[0]
		if p.queue = p.queue[1:]; m.patience != 0 && m.now.Sub(j.began) > m.patience {
			m.abandon(j)
			m.inFlight--
			continue
		}
		p.credit, j.queued = p.credit-j.work, j.queued+max(m.now.Sub(j.entered)-j.work, 0)
		if j.hop++; j.hop < m.hops {
			m.enqueue(j)
			continue
		}
		if j.delayed = m.network; m.disk != nil && (j.hot || m.hot == nil) {
			delay := m.disk(m.now.Sub(origin))
			if m.jitter {
				delay *= m.random.ExpFloat64()
			}
			j.delayed += time.Duration(delay) * time.Millisecond
		}
		m.after(j.asleep+j.delayed, func() { m.finish(j) })
	}
	if len(p.queue) == 0 {
		p.credit = min(p.credit, 0)
	}
}

func (m *model) fail(j *job) {
	j.limiter.Observe(m.now, &j.ticket, j.queued, timeout)
	j.limiter.Leave(m.now, &j.ticket)
	m.inFlight--
	j.queued = 0
	m.refuse(j)
}

func (m *model) finish(j *job) {
	j.limiter.Observe(m.now, &j.ticket, j.queued+j.delayed, timeout)
	j.limiter.Leave(m.now, &j.ticket)
	m.inFlight--
	m.callAgain()
	tally, first := m.second(m.now), m.second(j.began)
	if tally.done++; j.hot {
		tally.ownerDone++
	}
	if j.route == otherRoute {
		tally.otherDone++
	}
	latency := m.now.Sub(j.began) - j.asleep - j.delayed
	if j.route == quickRoute && !j.inCrowd {
		first.quick = append(first.quick, latency)
	}
	first.latencies, tally.answered = append(first.latencies, latency), append(tally.answered, latency)
}
