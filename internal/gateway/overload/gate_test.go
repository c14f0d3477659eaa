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

// review follows a few handshakes.
func (d *door) review(late time.Duration, saturated bool) Verdict {
	for range lateRun {
		d.gate.NoteHandshake(d.now, late)
	}
	return d.gate.Review(d.now, saturated)
}

// run lets requests come for d while handshakes are that late. Their clients leave after patience.
func (d *door) run(span, late, patience time.Duration) (started, refused, throttled int) {
	for end := d.now.Add(span); d.now < end; d.now = d.now.Add(10 * time.Millisecond) {
		if d.review(late, late > 0).Throttle {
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
	d.now = d.now.Add(60 * time.Millisecond)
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
	for ; d.now.Sub(origin) < longestWake; d.now = d.now.Add(10 * time.Millisecond) {
		d.review(0, false)
	}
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
	d.run(time.Second, 0, time.Second)
	d.run(200*time.Millisecond, 200*time.Millisecond, time.Minute)
	for i := range 100 {
		d.run(30*time.Millisecond, 0, time.Minute)
		if started, _, _ := d.run(70*time.Millisecond, 90*time.Millisecond, time.Minute); started > 0 {
			t.Fatalf("in round %d, %d started while the machine was behind", i, started)
		}
	}
}

func TestOnlyALastingRunOfLateHandshakesOnBusyCoresIsAnOverload(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		late                       []time.Duration // in turn, one a millisecond
		span                       time.Duration
		saturated, paused, hurried bool
	}{
		"a storm":                   {[]time.Duration{10 * ms}, 50 * ms, true, true, true},
		"the wake of a long stall":  {[]time.Duration{900 * ms}, 20 * ms, true, true, false},
		"a crowd of TLS handshakes": {[]time.Duration{Hopeless}, ms, true, true, true},
		"a machine that keeps up":   {[]time.Duration{4 * ms}, time.Second, true, false, false},
		"an uneven network":         {[]time.Duration{80 * ms, 30 * ms, 200 * ms, 0}, time.Second, true, false, false},
		"a machine with idle time":  {[]time.Duration{60 * ms}, time.Second, false, true, false},
	} {
		var gate Gate
		var pause time.Duration
		var throttled, hurried bool
		for i := range 3000 {
			now := origin.Add(time.Duration(i) * ms)
			if since := now.Sub(origin) - time.Second; since < 0 {
				gate.NoteHandshake(now, 0)
			} else if since < c.span {
				gate.NoteHandshake(now, c.late[i%len(c.late)])
			}
			verdict := gate.Review(now, c.saturated)
			throttled, hurried = throttled || verdict.Throttle, hurried || gate.Hurried(now)
			if verdict.Pause {
				pause += ms
			}
		}
		if throttled != c.hurried || hurried != c.hurried || (pause > 0) != c.paused || pause > standingBacklog {
			t.Errorf("with %s, throttling is %t, hurry is %t, and the pause was %v", name, throttled, hurried, pause)
		}
		if gate.Watchful(origin.Add(3 * time.Second)) {
			t.Errorf("a second after %s, the gate is still watchful", name)
		}
	}
}

// Clients with many spare connections fill the machine's queue before they first dial.
func TestGapsBetweenBatchesOfVeryLateHandshakesAreNoStalls(t *testing.T) {
	var gate Gate
	now := origin
	for ; now.Sub(origin) < time.Second; now = now.Add(10 * time.Millisecond) {
		gate.NoteHandshake(now, 0)
	}
	now = now.Add(100 * time.Millisecond)
	for range 50 {
		gate.NoteHandshake(now, 300*time.Millisecond)
	}
	for range 10 {
		now = now.Add(5 * time.Millisecond)
		gate.Review(now, true)
	}
	if !gate.Hurried(now) {
		t.Error("the gateway is in no hurry")
	}
}

// Clients that keep no connections open would otherwise be kept from a machine that has nothing to do.
func TestThrottlingOutlastsTheIgnoredHandshakesReturnUnlessTheCoresGoIdle(t *testing.T) {
	for _, saturated := range []bool{false, true} {
		d := door{now: origin}
		d.run(time.Second, 0, time.Second)
		d.run(200*time.Millisecond, 90*time.Millisecond, time.Second)
		for end := d.now.Add(1200 * time.Millisecond); d.now < end; d.now = d.now.Add(10 * time.Millisecond) {
			d.gate.arrive(d.now, true)
			if throttled := d.review(0, saturated).Throttle; throttled != saturated {
				t.Fatalf("with saturated set to %t, throttling is %t after %v", saturated, throttled, d.now.Sub(origin))
			}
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
