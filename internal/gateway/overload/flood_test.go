package overload

import (
	"testing"
	"time"
)

// flooded returns a door that has carried its load, and has then been far behind for a second.
func flooded() *door {
	d := &door{now: origin}
	d.run(5*time.Second, 0, time.Second)
	d.run(time.Second, 300*time.Millisecond, time.Second)
	return d
}

// echo has the ignored handshakes come back in clumps for 20 s, beside the usual load.
func (d *door) echo() (refused int) {
	for range 40 {
		_, inClump, _ := d.run(200*time.Millisecond, 90*time.Millisecond, time.Second)
		_, between, _ := d.run(300*time.Millisecond, time.Millisecond, time.Second)
		refused += inClump + between
	}
	return refused
}

func TestIgnoredHandshakesThatComeBackRefuseNobody(t *testing.T) {
	d := flooded()
	d.gate.NoteIdleConnections(1000)
	d.run(500*time.Millisecond, 90*time.Millisecond, time.Second)
	if refused := d.echo(); refused > 0 {
		t.Errorf("%d were refused after the load had fallen", refused)
	}
}

func TestAStormIsMetEvenAmongTheEchoesOfTheLast(t *testing.T) {
	for name, c := range map[string]struct {
		idle, surge int
		late        time.Duration
	}{
		"clients have no idle connections": {0, 0, 90 * time.Millisecond},
		"far more requests come":           {1000, 100, 90 * time.Millisecond},
		"the machine is far behind":        {1000, 0, 500 * time.Millisecond},
		"it is further than echoes put it": {1000, 0, 250 * time.Millisecond},
	} {
		d := flooded()
		d.gate.NoteIdleConnections(1000)
		if d.run(3*time.Second, 0, time.Second); d.gate.Hurried(d.now) {
			t.Fatal("the first storm has not ended")
		}
		d.gate.NoteIdleConnections(c.idle)
		for range c.surge {
			d.limiter.Enter(d.now, new(Ticket), URL{}, &d.gate)
		}
		if d.run(100*time.Millisecond, c.late, time.Second); !d.gate.Tight() {
			t.Errorf("when %s, the gateway goes on admitting", name)
		}
	}
}

func TestALimitFromAFloodEndsWhenTheLoadFalls(t *testing.T) {
	d := flooded()
	var slow Limiter
	slow.Enter(d.now, new(Ticket), URL{}, &d.gate)
	slow.common.shed(d.now)
	d.gate.NoteIdleConnections(1000)
	d.run(500*time.Millisecond, 0, time.Second)
	for i := range 20 {
		if !slow.Enter(d.now, new(Ticket), URL{}, &d.gate) {
			t.Fatalf("a slow route has room for only %d requests", i)
		}
	}
}

// Its load is what it was, so only the attempt shows that it has lost some of its CPU.
func TestAMachineThatNoLongerCarriesItsLoadTriesOnlyOnce(t *testing.T) {
	d := flooded()
	d.run(3*time.Second, 300*time.Millisecond, time.Second)
	d.gate.NoteIdleConnections(1000)
	d.run(250*time.Millisecond, 90*time.Millisecond, time.Second)
	d.run(100*time.Millisecond, 500*time.Millisecond, time.Second)
	if started, _, _ := d.run(time.Second, 90*time.Millisecond, time.Second); started > 0 {
		t.Errorf("%d started while it was behind", started)
	}
}

// Their lateness may be that of a host which is short of CPU, or of the clients themselves.
func TestFewHandshakesAreNotIgnoredMoreForBeingLate(t *testing.T) {
	d := flooded()
	var verdict Verdict
	for range 250 {
		d.now = d.now.Add(20 * time.Millisecond)
		d.gate.NoteHandshake(d.now, 300*time.Millisecond)
		verdict = d.gate.Review(d.now, true)
	}
	if verdict.Ignored > 1-tightAnswers {
		t.Errorf("with 50 a second getting in, it ignores %.3f of them", verdict.Ignored)
	}
}

// A node that is short of CPU accepts many at once, and their lateness has risen and fallen meanwhile.
func TestHandshakesThatAreAcceptedInBatchesHideNoStorm(t *testing.T) {
	d := door{now: origin}
	d.run(time.Second, 0, time.Second)
	for range 6 {
		for _, late := range []time.Duration{40, 20, 50, 20, 50, 20} {
			d.gate.NoteHandshake(d.now, late*time.Millisecond)
		}
		d.gate.Review(d.now, true)
		d.now = d.now.Add(10 * time.Millisecond)
	}
	if !d.gate.Hurried(d.now) {
		t.Error("the gateway is in no hurry")
	}
}
