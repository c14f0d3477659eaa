package overload

import (
	"math/rand/v2"
	"testing"
	"time"
)

// dial sends a door dials at a rate, beside its requests and that many times more.
// It returns how many dials were answered, and how many of the door's own requests were refused at once.
func (d *door) dial(span, late time.Duration, dialsEachMillisecond, crowd int) (answered, refused int) {
	random := rand.New(rand.NewPCG(1, 2))
	for range span / time.Millisecond {
		for range dialsEachMillisecond {
			if random.Float64() >= d.gate.Answers() {
				d.gate.NoteIgnored(1)
				continue
			}
			d.gate.NoteHandshake(d.now, late)
			answered++
		}
		for range crowd {
			d.gate.noteRequest(d.now)
		}
		refused += d.run(time.Millisecond, nil)
	}
	return answered, refused
}

func floodedDoor() *door {
	d := &door{now: origin, patience: time.Second}
	d.run(time.Second, lateBy(0))
	d.dial(2*time.Second, 300*time.Millisecond, 5, 2)
	return d
}

func TestALullInAFloodLetsInFewOfItsDials(t *testing.T) {
	d := floodedDoor()
	if answered, _ := d.dial(500*time.Millisecond, 0, 5, 2); answered < 25 || answered > 200 {
		t.Errorf("%d of 2,500 were answered in half a second", answered)
	}
	if d.dial(3*time.Second, 0, 5, 0); d.gate.Answers() < 1 {
		t.Errorf("after 3 s of prompt handshakes, it answers %v", d.gate.Answers())
	}
}

func TestACrowdsFloodDoesNotStopAllWork(t *testing.T) {
	if _, refused := floodedDoor().dial(time.Second, 300*time.Millisecond, 5, 2); refused > 500 {
		t.Errorf("%d of 1,000 were refused, although each ends as it starts", refused)
	}
}

func TestAHurryEndsWithItsCrowdWhileTheDialsGoOn(t *testing.T) {
	d := floodedDoor()
	if !d.gate.hurry.lasts(d.now) {
		t.Fatal("the crowd caused no hurry")
	}
	d.dial(time.Second, 200*time.Millisecond, 5, 0)
	if _, refused := d.dial(10*time.Second, 200*time.Millisecond, 5, 0); refused > 0 || d.gate.hurry.lasts(d.now) {
		t.Errorf("%d were refused, and hurried is %t", refused, d.gate.hurry.lasts(d.now))
	}
	if d.dial(time.Second, 200*time.Millisecond, 5, 2); !d.gate.hurry.lasts(d.now) {
		t.Error("the next crowd was taken for an echo")
	}
}

func TestAStormShedsBeforeTheCoresAreReadAsSaturated(t *testing.T) {
	var gate Gate
	now := origin
	for ; !gate.hurry.lasts(now); now = now.Add(time.Millisecond) {
		gate.Tick(now, time.Time{}, Busy)
		gate.NoteHandshake(now, 80*time.Millisecond)
	}
	if !gate.sheds(now, Normal) {
		t.Error("its lines go on holding requests, and so the clients' connections")
	}
}
