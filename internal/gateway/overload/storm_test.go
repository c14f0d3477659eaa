package overload

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/clock"
)

// These are what one core of the rig pays. It can serve about bestRate requests a second.
const (
	packetCost, parseCost, acceptCost, workCost = 92 * time.Microsecond, 35 * time.Microsecond, 50 * time.Microsecond, 600 * time.Microsecond
	bestRate                                    = 900
)

// task is work for the core, and what follows it.
type task struct {
	cost time.Duration
	then func()
}

// attempt is one request of a client that gives up after a second, and then tries twice more.
type attempt struct {
	earlier      int
	over, onWire bool
	ticket       *Ticket
	limiter      *Limiter
}

// machine is a seeded model of one core, which is shared equally by its packets and its program, and of an HTTP/1 client like net/http's.
type machine struct {
	random   *rand.Rand
	now      clock.Time
	gate     Gate
	limiters [2]Limiter // only the requests of the second make a call to another machine

	packets, work []task
	later         map[clock.Time][]func()
	idle          time.Duration // since the last reading
	load          Load

	pool    int
	waiting []*attempt // for a connection

	done, refused, left []int // in each second
}

func newMachine(seed uint64, pool int) *machine {
	return &machine{random: rand.New(rand.NewPCG(seed, 0)), now: origin, pool: pool, later: map[clock.Time][]func(){}}
}

func (m *machine) after(d time.Duration, f func()) {
	at := m.now.Add(d.Truncate(step))
	m.later[at] = append(m.later[at], f)
}

func (m *machine) receive(cost time.Duration, then func()) {
	m.after(time.Millisecond, func() { m.packets = append(m.packets, task{packetCost + cost, then}) })
}

func (m *machine) send(then func()) {
	m.packets = append(m.packets, task{packetCost, func() { m.after(time.Millisecond, then) }})
}

func (m *machine) count(counts []int) { counts[m.now.Sub(origin)/time.Second]++ }

func (m *machine) try(a *attempt) {
	m.after(time.Second, func() { m.giveUp(a) })
	if m.waiting = append(m.waiting, a); m.pool == 0 {
		m.dial(0)
		return
	}
	m.pool--
	m.release()
}

func (m *machine) giveUp(a *attempt) {
	if a.over {
		return
	}
	a.over = true
	if m.count(m.left); a.onWire {
		m.receive(packetCost, func() {
			if a.ticket != nil && a.ticket.place != nil {
				a.limiter.Abandoned(m.now, a.ticket, 0)
				a.limiter.Leave(m.now, a.ticket)
			}
		})
	}
	if a.earlier < 2 {
		m.try(&attempt{earlier: a.earlier + 1})
	}
}

// dial goes on although its request may have found another connection.
func (m *machine) dial(ignored int) {
	m.receive(0, func() {
		if m.random.Float64() >= m.gate.Answers() {
			if ignored < 7 {
				m.after(time.Second<<max(ignored-4, 0), func() { m.dial(ignored + 1) })
			}
			return
		}
		began := m.now
		m.send(func() {
			m.receive(acceptCost, func() { m.gate.NoteHandshake(m.now, m.now.Sub(began)-2*time.Millisecond) })
			m.release()
		})
	})
}

// release gives a connection to the attempt that has waited longest.
func (m *machine) release() {
	for len(m.waiting) > 0 {
		a := m.waiting[0]
		if m.waiting = m.waiting[1:]; !a.over {
			a.onWire = true
			m.receive(parseCost, func() { m.enter(a) })
			return
		}
	}
	m.pool++
}

func (m *machine) enter(a *attempt) {
	route := m.random.IntN(2)
	a.ticket, a.limiter = new(Ticket), &m.limiters[route]
	over := func() {
		if !a.ticket.InFlight() {
			m.answer(a, m.refused)
			return
		}
		began := m.now
		end := func() {
			a.limiter.Observe(m.now, a.ticket, m.now.Sub(began)-workCost, timeout)
			a.limiter.Leave(m.now, a.ticket)
			m.answer(a, m.done)
		}
		m.work = append(m.work, task{workCost, end})
		if route == 1 { // It pays for both ends of the call, since it serves the other machines' calls too.
			m.work[len(m.work)-1].then = func() { m.send(func() { m.receive(0, func() { m.send(func() { m.receive(0, end) }) }) }) }
		}
	}
	if a.limiter.Enter(m.now, a.ticket, &m.gate) || !a.limiter.Wait(m.now, a.ticket, timeout, over) {
		over()
	}
}

func (m *machine) answer(a *attempt, counts []int) {
	m.send(func() {
		if !a.over {
			a.over = true
			m.count(counts)
			m.release()
		}
	})
}

// spend gives a queue that much of the core, and returns what it did not need.
func spend(queue *[]task, cpu time.Duration) time.Duration {
	for len(*queue) > 0 && cpu > 0 {
		first := &(*queue)[0]
		used := min(first.cost, cpu)
		if first.cost, cpu = first.cost-used, cpu-used; first.cost == 0 {
			then := first.then
			*queue = (*queue)[1:]
			then()
		}
	}
	return cpu
}

// run offers a multiple of bestRate, to a core with a share of its speed.
func (m *machine) run(seconds int, load, speed func(time.Duration) float64) {
	const reading = 40 * time.Millisecond
	m.done, m.refused, m.left = make([]int, seconds), make([]int, seconds), make([]int, seconds)
	var arrivals float64
	for at, watchedFor := time.Duration(0), time.Duration(0); at < time.Duration(seconds)*time.Second; at += step {
		m.now = origin.Add(at)
		for arrivals += load(at) * bestRate * step.Seconds(); arrivals > 0; arrivals -= m.random.ExpFloat64() {
			m.try(new(attempt))
		}
		for _, f := range m.later[m.now] {
			f()
		}
		delete(m.later, m.now)
		half := time.Duration(speed(at) * float64(step/2))
		m.idle += spend(&m.packets, spend(&m.work, half+spend(&m.packets, half)))
		if watchedFor += step; !m.gate.Watchful(m.now) {
			watchedFor, m.idle, m.load = 0, 0, Unread
		} else if watchedFor == reading {
			watchedFor, m.idle, m.load = 0, 0, LoadAt(float64(m.idle)/float64(reading))
		}
		if at%tick == 0 && speed(at) > 0 {
			m.gate.Tick(m.now, time.Unix(0, int64(at)), m.load)
		}
	}
}

func total(counts []int) (n int) {
	for _, c := range counts {
		n += c
	}
	return n
}

func TestAStormOfDialsLeavesRoomForWork(t *testing.T) {
	t.Parallel()
	const from, to = 3, 13
	for name, c := range map[string]struct {
		load, speed float64
		pool        int
	}{
		"twice the best rate":  {2, 1, 0},
		"thrice the best rate": {3, 1, 0},
		"the same, with pools": {3, 1, 256},
		"half the CPU":         {0.7, 0.5, 0},
	} {
		for seed := range uint64(5) {
			m := newMachine(seed, c.pool)
			m.run(to+6, during(from, to, c.load, 0.7), during(from, to, c.speed, 1))
			// The CPU goes to answers, and to one refusal for each request that gets none.
			refusal := (2*packetCost + parseCost).Seconds() * bestRate
			goodput := float64(total(m.done[from:to])) / (to - from) / (bestRate * (c.speed - c.load*refusal) / (1 - refusal))
			t.Logf("%s, seed %d: goodput %.2f, refused %v, left %d", name, seed, goodput, m.refused[to:], total(m.left))
			if late := total(m.refused[to+2:]) + total(m.left[to+2:]); goodput < 0.8 || late > 0 {
				t.Errorf("%s, seed %d: the goodput was %.2f, and %d failed from 2 s after it", name, seed, goodput, late)
			}
		}
	}
}

func TestDialsThatTheMachineCanAffordRefuseNobody(t *testing.T) {
	t.Parallel()
	stalls := func(length time.Duration) func(time.Duration) float64 {
		return func(at time.Duration) float64 {
			if at > 3*time.Second && at%time.Second < length {
				return 0
			}
			return 1
		}
	}
	for name, c := range map[string][2]func(time.Duration) float64{
		"stalls of 60 ms":  {always(0.6), stalls(60 * time.Millisecond)},
		"stalls of 150 ms": {always(0.6), stalls(150 * time.Millisecond)},
		// The survivors get half as much again, and for a second also what was sent into the zone.
		"a lost zone": {func(at time.Duration) float64 { return during(0, 3, 0.5, 0.76)(at) + during(4, 5, 0.26, 0)(at) }, always(1)},
	} {
		for seed := range uint64(5) {
			m := newMachine(seed, 0)
			if m.run(8, c[0], c[1]); total(m.refused)+total(m.left) > 0 {
				t.Errorf("%s, seed %d: %v were refused in each second, and %v left", name, seed, m.refused, m.left)
			}
		}
	}
}
