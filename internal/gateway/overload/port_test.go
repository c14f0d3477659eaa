package overload

import (
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/clock"
)

// never is the lateness of a handshake whose answer does not get out.
const never = -1

// dial has clients open that many connections a second for span, and returns how many a second were answered.
func (d *door) dial(span time.Duration, rate float64, late time.Duration, saturated bool) float64 {
	const every = 5 * time.Millisecond
	var answered, finished float64
	for end := d.now.Add(span); d.now < end; d.now = d.now.Add(every) {
		dials, ignored := rate*every.Seconds(), 0.0
		if d.gate.Watchful(d.now) {
			ignored = dials * d.gate.Review(d.now, saturated).Ignored
			d.gate.NotePort(d.now, int(ignored), false)
		}
		for answered += dials - ignored; late != never && finished+1 <= answered; finished++ {
			d.gate.NoteHandshake(d.now, late)
		}
	}
	return answered / span.Seconds()
}

// A tenth of a flood's handshakes is enough to keep a machine seconds behind, and its lease's renewal with it.
func TestAMachineThatIsFarBehindLetsInAlmostNoConnection(t *testing.T) {
	for late, most := range map[time.Duration]float64{300 * time.Millisecond: 120, 3 * time.Second: 15} {
		d := flooded()
		d.dial(100*time.Millisecond, 12_000, late, true)
		for _, saturated := range []bool{true, false} {
			if answered := d.dial(time.Second, 12_000, late, saturated); answered > most || answered < most/2 {
				t.Errorf("%v behind, with saturated set to %t, it answers %.0f of 12,000", late, saturated, answered)
			}
		}
		if _, _, throttled := d.run(2*time.Second, 0, time.Second); throttled < 50 || throttled > 100 || d.gate.Watchful(d.now) {
			t.Errorf("once the flood had ended, it ignored some at %d readings of 200", throttled)
		}
	}
}

func TestAFloodedPortStaysShutWhileNoHandshakeFinishes(t *testing.T) {
	d := flooded()
	for second := range 60 {
		if answered := d.dial(time.Second, 5000, never, true); answered > 150 {
			t.Fatalf("after %d s, it answers %.0f a second", second, answered)
		}
	}
}

// The first of a clump are prompt, and by the time that any is late, the port would have answered all.
func TestIgnoredHandshakesAreNotAllAnsweredAsTheyComeBack(t *testing.T) {
	d := flooded()
	d.dial(time.Second, 5000, 300*time.Millisecond, true)
	d.gate.NoteIdleConnections(1000)
	d.dial(4*time.Second, 0, 0, false)
	if answered := d.dial(200*time.Millisecond, 5000, 10*time.Millisecond, false); answered > 1500 {
		t.Errorf("it answered %.0f of a clump of 1,000", answered/5)
	}
}

func TestClientsThatKeepNoConnectionsAreSoonAllAnsweredAfterAFlood(t *testing.T) {
	for _, rate := range []float64{50, 500, 10_000} {
		d := flooded()
		d.dial(5*time.Second, 20_000, 3*time.Second, true)
		d.dial(4*time.Second, rate, time.Millisecond, true)
		if answered := d.dial(time.Second, rate, time.Millisecond, true); answered < rate {
			t.Errorf("4 s after the flood, it answers %.0f of %.0f a second", answered, rate)
		}
	}
}

// This is net/http's pool, after a pause of the node. Its requests have all waited for a connection, and its dials outlive them.
func TestAPoolWhoseRequestsAreAboutToTimeOutGetsOverThat(t *testing.T) {
	const every, roundTrip, patience = 5 * time.Millisecond, 50 * time.Millisecond, time.Second
	d := flooded()
	began := d.now.Add(patience)
	var deadlines []clock.Time // of the requests that wait for a connection
	returning, idle := map[clock.Time]float64{}, 0.0
	for d.now.Sub(began) < 3*time.Second {
		for len(deadlines) > 0 && deadlines[0] <= d.now {
			deadlines = deadlines[1:]
		}
		deadlines = append(deadlines, d.now.Add(patience), d.now.Add(patience), d.now.Add(patience))
		if d.now < began {
			d.now = d.now.Add(every)
			continue
		}
		opened := d.dial(every, 5000, never, true) * every.Seconds()
		for range int(idle+opened) - int(idle) {
			d.gate.NoteHandshake(d.now, roundTrip)
		}
		for idle += opened + returning[d.now]; idle >= 1 && len(deadlines) > 0; idle, deadlines = idle-1, deadlines[1:] {
			d.limiter.Enter(d.now, new(Ticket), URL{}, &d.gate)
			if deadlines[0] > d.now.Add(roundTrip) {
				returning[d.now.Add(roundTrip)]++
			}
		}
	}
	if len(deadlines) > 0 {
		t.Errorf("after 3 s, %d requests still wait for a connection", len(deadlines))
	}
}
