package overload

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/clock"
)

// door is a gateway on saturated cores, whose requests end as soon as they start.
type door struct {
	now     clock.Time
	gate    Gate
	limiter Limiter
	// patience is how long a client stays, or 0 for ever.
	patience      time.Duration
	held, started []*Ticket
}

// run sends a request each millisecond. Late, if set, gives the lateness of a handshake that comes with every second one.
// It returns how many were refused without a wait.
func (d *door) run(span time.Duration, late func() time.Duration) (refused int) {
	for end := d.now.Add(span); d.now < end; d.now = d.now.Add(time.Millisecond) {
		if late != nil && d.now.Sub(origin)%(2*time.Millisecond) == 0 {
			d.gate.NoteHandshake(d.now, late())
		}
		d.gate.Tick(d.now, time.Unix(0, int64(d.now)), Saturated)
		for len(d.held) > 0 && d.patience > 0 && d.now.Sub(d.held[0].arrived) >= d.patience {
			if t := d.held[0]; t.place != nil {
				d.limiter.Abandoned(d.now, t, 0)
				d.limiter.Leave(d.now, t)
			}
			d.held = d.held[1:]
		}
		t := new(Ticket)
		start := func() { d.started = append(d.started, t) }
		if d.limiter.Enter(d.now, t, &d.gate) {
			start()
		} else if d.limiter.Wait(d.now, t, timeout, start) {
			d.held = append(d.held, t)
		} else {
			refused++
		}
		for ; len(d.started) > 0; d.started = d.started[1:] {
			if t := d.started[0]; t.InFlight() {
				d.limiter.Observe(d.now, t, 0, timeout)
				d.limiter.Leave(d.now, t)
			}
		}
	}
	return refused
}

func lateBy(d time.Duration) func() time.Duration { return func() time.Duration { return d } }

func TestOnlyAStandingQueueOfPacketsRefusesAtOnce(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for name, c := range map[string]struct {
		span    time.Duration
		late    func() time.Duration
		refuses bool
	}{
		"a storm":            {200 * time.Millisecond, lateBy(80 * time.Millisecond), true},
		"a stall":            {30 * time.Millisecond, lateBy(300 * time.Millisecond), false},
		"a zone's loss":      {600 * time.Millisecond, lateBy(39 * time.Millisecond), false},
		"a jittery network":  {5 * time.Second, func() time.Duration { return time.Duration(random.Int64N(int64(shortQueue))) }, false},
		"clients that dial ": {5 * time.Second, lateBy(3 * time.Millisecond), false},
	} {
		d := door{now: origin}
		d.run(time.Second, lateBy(0))
		if refused := d.run(c.span, c.late); (refused > 0) != c.refuses {
			t.Errorf("in %s, %d were refused at once", name, refused)
		}
	}
}

// A node accepts the connections of a storm in batches, between which it hears nothing.
func TestARushOfConnectionsIsMetAtOnce(t *testing.T) {
	for perBatch, storm := range map[int]bool{2: false, 20: true} {
		d := door{now: origin}
		d.run(time.Second, lateBy(0))
		for range 8 {
			for range perBatch {
				d.gate.NoteHandshake(d.now, 15*time.Millisecond)
			}
			d.run(10*time.Millisecond, nil)
		}
		if hurried := d.gate.hurry.lasts(d.now); hurried != storm {
			t.Errorf("at %d dials a second, hurried is %t", 100*perBatch, hurried)
		}
	}
}

func TestIgnoredHandshakesThatComeBackRefuseNobody(t *testing.T) {
	d := door{now: origin, patience: time.Second}
	d.run(time.Second, lateBy(0))
	d.run(time.Second, lateBy(300*time.Millisecond))
	d.run(3*time.Second, nil)
	if refused := d.run(200*time.Millisecond, lateBy(50*time.Millisecond)) + d.run(time.Second, nil); refused > 0 {
		t.Errorf("%d were refused", refused)
	}
	if d.run(200*time.Millisecond, lateBy(300*time.Millisecond)) == 0 {
		t.Error("the next flood was taken for an echo")
	}
}

func TestPatienceIsForgottenWithItsOverload(t *testing.T) {
	d := door{now: origin}
	d.run(time.Second, lateBy(0))
	d.run(3*time.Second, lateBy(80*time.Millisecond))
	d.run(LongestWait+patienceLasts, nil)
	if d.run(200*time.Millisecond, lateBy(80*time.Millisecond)) == 0 {
		t.Error("the clients of the next storm were made to wait")
	}
}

func TestRefusingAtOnceGoesOnWhileItLeavesRoomForWork(t *testing.T) {
	d := door{now: origin}
	d.run(time.Second, lateBy(0))
	for range 20 {
		if d.run(150*time.Millisecond, lateBy(80*time.Millisecond)) == 0 {
			t.Fatalf("requests were made to wait after %v", d.now.Sub(origin))
		}
		d.run(150*time.Millisecond, lateBy(0))
	}
}

func TestAGuessEndsBeforeAShortPatience(t *testing.T) {
	var l Limiter
	var gate Gate
	ticket := new(Ticket)
	for l.Enter(origin, ticket, &gate) {
		ticket = new(Ticket)
	}
	l.Wait(origin, ticket, 300*time.Millisecond, func() {})
	if gate.Tick(origin.Add(200*time.Millisecond), time.Time{}, Ample); !ticket.InFlight() {
		t.Error("it still waits")
	}
}

func TestClientsThatWillWaitAreMadeToIfRefusalsCrowdOutTheWork(t *testing.T) {
	for _, patience := range []time.Duration{0, time.Second} {
		d := door{now: origin, patience: patience}
		d.run(time.Second, lateBy(0))
		d.run(2500*time.Millisecond, lateBy(80*time.Millisecond))
		if refused := d.run(2*time.Second, lateBy(80*time.Millisecond)); (refused > 0) != (patience > 0) {
			t.Errorf("with a patience of %v, %d were refused at once", patience, refused)
		}
	}
}

func TestAFloodedPortAnswersFewUntilTheFloodEnds(t *testing.T) {
	d := door{now: origin, patience: time.Second}
	random, answered := rand.New(rand.NewPCG(1, 2)), 0
	flood := func(span, late time.Duration, dialsEachMillisecond int) {
		for range span / time.Millisecond {
			for range dialsEachMillisecond {
				if random.Float64() < d.gate.Answers() {
					d.gate.NoteHandshake(d.now, late)
					answered++
				}
			}
			d.run(time.Millisecond, nil)
		}
	}
	flood(time.Second, 400*time.Millisecond, 5)
	answered = 0
	if flood(10*time.Second, 400*time.Millisecond, 5); answered < 100 || answered > 2500 {
		t.Errorf("%d of 50,000 were answered in 10 s", answered)
	}
	// The ignored come back within a second, and would start the flood again if all were answered.
	if flood(time.Second, 0, 5); d.gate.Answers() != 0.25 {
		t.Errorf("a second after the queue has gone, it answers %v", d.gate.Answers())
	}
	if flood(2*time.Second, 0, 1); d.gate.Answers() < 1 {
		t.Errorf("of clients that keep no connections, it answers %v", d.gate.Answers())
	}
}

func TestAGatewayThatIsNotFloodedIgnoresNoDial(t *testing.T) {
	for name, c := range map[string]struct {
		cores       int
		load        Load
		every, late time.Duration
		patient     bool
	}{
		"a starved host":              {1, Saturated, 10 * time.Millisecond, 200 * time.Millisecond, false},
		"a starved host of 8 cores":   {8, Saturated, time.Millisecond, 200 * time.Millisecond, false},
		"starved clients":             {1, Busy, time.Millisecond, 200 * time.Millisecond, false},
		"a slow shard":                {1, Busy, time.Millisecond, 0, true},
		"a slow shard, on full cores": {1, Saturated, 10 * time.Millisecond, 0, true},
	} {
		gate := Gate{Cores: c.cores}
		var stuck Limiter // None of its requests ends.
		for now := origin; now < origin.Add(2*time.Second); now = now.Add(c.every) {
			if gate.Tick(now, time.Time{}, c.load); c.patient {
				gate.patientUntil = now.Add(patienceLasts)
			}
			for range 5 {
				if ticket := new(Ticket); !stuck.Enter(now, ticket, &gate) {
					stuck.Wait(now, ticket, timeout, func() {})
				}
			}
			if gate.NoteHandshake(now, c.late); gate.Answers() < 1 {
				t.Errorf("with %s, it answers %v of the dials after %v", name, gate.Answers(), now.Sub(origin))
				break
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
		if !hung.Enter(now, ticket, &gate) {
			hung.Wait(now, ticket, LongestWait, func() {})
		}
		if open = append(open, ticket); len(open) > 150 {
			if ticket, open = open[0], open[1:]; ticket.InFlight() {
				hung.Observe(now, ticket, 1500*time.Millisecond, timeout) // as the gateway does at a timeout
			}
			hung.Abandoned(now, ticket, 0)
			hung.Leave(now, ticket)
		}
		if gate.hurry.lasts(now) {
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
	*t = Ticket{URL: URL{Path: "/price"}}
	l.Enter(*now, t, gate)
	*now = now.Add(time.Millisecond)
	l.Observe(*now, t, time.Millisecond/2, timeout)
	l.Leave(*now, t)
}
