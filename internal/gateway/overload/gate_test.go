package overload

import (
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/clock"
)

// door is a gateway with one route, at which a request arrives every 10 ms.
type door struct {
	gate    Gate
	limiter Limiter
	now     clock.Time
	// tested holds the requests that are being held to test their clients.
	tested []*Ticket
}

// run lets requests come for d while responses are that late. Their clients leave after patience.
func (d *door) run(span, late, patience time.Duration) (started, refused, throttled int) {
	for end := d.now.Add(span); d.now < end; d.now = d.now.Add(10 * time.Millisecond) {
		if d.gate.NoteBacklog(d.now, Backlog{Late: late, Busy: d.now.Sub(origin), Saturated: true}) != Accept {
			throttled++
		}
		t := new(Ticket)
		if d.limiter.Enter(d.now, t, URL{}, &d.gate) {
			started++
			d.limiter.Observe(d.now, t, 0, timeout)
			d.limiter.Leave(d.now, t)
			continue
		}
		refused++
		if d.limiter.Wait(d.now, t, baseQueueTimeout, 0, func() {}) > 0 {
			d.tested = append(d.tested, t)
		}
		if len(d.tested) == 0 {
			continue
		}
		if t = d.tested[0]; d.now.Sub(t.arrived) >= patience {
			d.limiter.Abandoned(d.now, t, 0)
			d.tested = d.tested[1:]
		} else if d.now >= t.testedUntil {
			d.limiter.Review(d.now, t)
			d.tested = d.tested[1:]
		}
	}
	return started, refused, throttled
}

func TestAStandingBacklogOfPacketsRefusesAtOnceUntilItClears(t *testing.T) {
	d := door{now: origin}
	d.run(time.Second, 0, time.Second)
	if _, refused, _ := d.run(100*time.Millisecond, 90*time.Millisecond, time.Second); refused > 0 {
		t.Errorf("the wake of a stall had %d refused", refused)
	}
	d.run(time.Second, 0, time.Second)
	if started, _, throttled := d.run(10*time.Second, 90*time.Millisecond, time.Second); started > 12 || started+throttled != 1000 {
		t.Errorf("%d started, and connections were throttled at %d readings of 1,000", started, throttled)
	}
	if _, refused, throttled := d.run(2*time.Second, 0, time.Second); refused+throttled > 0 || d.gate.Hurried(d.now) {
		t.Errorf("after it had cleared, %d were refused and %d throttled", refused, throttled)
	}
}

func TestClientsThatWillWaitAreNotHurried(t *testing.T) {
	d := door{now: origin}
	d.run(2*time.Second, 90*time.Millisecond, 4*time.Second)
	if _, refused, throttled := d.run(time.Minute, 90*time.Millisecond, 4*time.Second); refused > 0 || throttled != 6000 {
		t.Errorf("%d were refused, and connections were throttled at %d readings of 6,000", refused, throttled)
	}
	if _, refused, throttled := d.run(time.Minute, 0, 4*time.Second); refused+throttled > 0 {
		t.Errorf("once the machine had caught up, %d were refused, and %d throttled", refused, throttled)
	}
}

func TestPatienceIsForgottenWithItsOverload(t *testing.T) {
	d := door{now: origin}
	d.run(3*time.Second, 90*time.Millisecond, 4*time.Second)
	d.run(2*time.Second, 0, 4*time.Second)
	d.tested = nil
	if started, _, _ := d.run(time.Second, 90*time.Millisecond, time.Second); started > 12 {
		t.Errorf("%d started in the next overload, whose clients are others", started)
	}
}

// They would wait, but a refusal sends them away, and costs less than their connection.
func TestRefusingAtOnceGoesOnWhileItLeavesRoomForWork(t *testing.T) {
	d := door{now: origin}
	d.run(200*time.Millisecond, 200*time.Millisecond, time.Minute)
	for i := range 100 {
		d.run(30*time.Millisecond, 0, time.Minute)
		if started, _, _ := d.run(70*time.Millisecond, 90*time.Millisecond, time.Minute); started > 0 {
			t.Fatalf("in round %d, %d started while the machine was behind", i, started)
		}
	}
}

// A client that waits for answers but not between attempts would dial again at once.
func TestOnlyImpatientClientsHaveTheirConnectionsRefused(t *testing.T) {
	for patience, want := range map[time.Duration]Connections{time.Second: Refuse, 4 * time.Second: Ignore} {
		d := door{now: origin}
		backlog := Backlog{Late: 200 * time.Millisecond, Saturated: true}
		d.run(500*time.Millisecond, backlog.Late, patience)
		early := d.gate.NoteBacklog(d.now, backlog)
		d.run(5*time.Second, backlog.Late, patience)
		if late := d.gate.NoteBacklog(d.now, backlog); early != Ignore || late != want {
			t.Errorf("with a patience of %v, connections got %d and then %d", patience, early, late)
		}
	}
}

func TestASurgeIsMetAtTheFirstLateness(t *testing.T) {
	for name, c := range map[string]struct {
		requests int
		backlog  Backlog
		hurried  bool
	}{
		"a surge":                  {60, Backlog{Late: 50 * time.Millisecond, Saturated: true}, true},
		"delayed acknowledgements": {60, Backlog{Late: 40 * time.Millisecond, Saturated: true}, false},
		"the wake of a stall":      {10, Backlog{Late: 60 * time.Millisecond, Saturated: true}, false},
		"a machine that keeps up":  {60, Backlog{Saturated: true}, false},
		"a machine with idle time": {60, Backlog{Late: 60 * time.Millisecond}, false},
	} {
		d := door{now: origin}
		d.run(10*time.Second, 0, time.Second)
		for range c.requests {
			d.limiter.Enter(d.now, new(Ticket), URL{}, &d.gate)
		}
		c.backlog.Busy = d.now.Sub(origin)
		if throttled := d.gate.NoteBacklog(d.now, c.backlog) != Accept; throttled != c.hurried || d.gate.Hurried(d.now) != c.hurried {
			t.Errorf("after %s, throttling is %t and hurry is %t", name, throttled, d.gate.Hurried(d.now))
		}
	}
}

func TestClientsThatLeaveAHungRouteHurryNoOther(t *testing.T) {
	var gate Gate
	var hung Limiter
	var open []*Ticket
	for now := origin; now < origin.Add(20*time.Second); now = now.Add(10 * time.Millisecond) {
		ticket := new(Ticket)
		if !hung.Enter(now, ticket, URL{}, &gate) {
			hung.Wait(now, ticket, baseQueueTimeout, 0, func() {})
		}
		if open = append(open, ticket); len(open) > 150 {
			if ticket, open = open[0], open[1:]; ticket.InFlight() {
				hung.Observe(now, ticket, now.Sub(ticket.started), timeout) // as the gateway does at a timeout
			}
			hung.Abandoned(now, ticket, 0)
			hung.Leave(now, ticket)
		}
		if gate.Hurried(now) {
			t.Fatalf("the gateway is in a hurry after %v", now.Sub(origin))
		}
	}
}

func TestARequestThatMeetsNoLimitAllocatesNothing(t *testing.T) {
	var l Limiter
	var gate Gate
	var ticket Ticket
	now := origin
	if n := testing.AllocsPerRun(1000, func() { pass(&l, &gate, &ticket, &now) }); n > 0 {
		t.Errorf("it allocates %v times", n)
	}
}

func BenchmarkNoLimit(b *testing.B) {
	var l Limiter
	var gate Gate
	var ticket Ticket
	for now := origin; b.Loop(); {
		pass(&l, &gate, &ticket, &now)
	}
}

func pass(l *Limiter, gate *Gate, t *Ticket, now *clock.Time) {
	*t = Ticket{}
	l.Enter(*now, t, URL{Path: "/price"}, gate)
	*now = now.Add(time.Millisecond)
	l.Observe(*now, t, time.Millisecond/2, timeout)
	l.Leave(*now, t)
}
