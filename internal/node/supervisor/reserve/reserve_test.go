package reserve

import (
	"testing"
	"time"

	"pgregory.net/rapid"
)

const mib = 1 << 20

// machine feeds a policy with the memory of up to two versions, and follows its targets.
type machine struct {
	policy
	target
	now time.Time
	// held is the size of the reserve, which can never pass room.
	held, room int64
}

func newMachine() *machine {
	return &machine{policy: policy{limit: 2000 * mib, lead: leadPerCore}, now: time.Unix(1, 0), room: 1 << 40}
}

// after returns the MiB in the reserve once versions hold the given MiB.
func (m *machine) after(d time.Duration, changing bool, blue, green int64) int64 {
	m.now = m.now.Add(d)
	u := Usage{Largest: max(blue, green) * mib, Total: (blue + green) * mib, Changing: changing}
	m.target = m.decide(m.now, u, m.held)
	m.held = min(max(m.held, m.least), m.most, m.room)
	return m.held / mib
}

// wait lets any pages that are free be reported.
func (m *machine) wait(blue int64) {
	m.after(time.Second, false, blue, 0)
	m.after(reportingDelay, false, blue, 0)
}

func TestTheReserveIsWhatTwoVersionsDoNotUse(t *testing.T) {
	const ahead = leadPerCore / mib
	m := newMachine()
	for _, step := range []struct {
		what              string
		changing          bool
		blue, green, want int64
		fresh             bool
	}{
		{"the first version starts", true, 700, 0, 0, false},
		{"it serves", false, 1000, 0, 1000, false},
		{"nothing happens", false, 1000, 0, 1000, false},
		{"its heap swings", false, 1000 - slack/mib/2, 0, 1000 + slack/mib/2, false},
		{"it swings back", false, 1000, 0, 1000 + slack/mib/2, false},
		{"green grows", true, 1000, 300, 700 + slack/mib/2 - ahead, false},
		{"green waits for something", true, 1000, 300, 700, true},
		{"green is larger than blue", true, 1000, 1200, 0, false},
		{"blue exits", true, 400, 1200, 400 + slack/mib/2, true},
		{"green is alone", false, 0, 1200, 1200, true},
		{"nothing happens", false, 0, 1200, 1200, false},
		{"a module stops", true, 0, 900, 1500, true},
	} {
		if got := m.after(time.Second, step.changing, step.blue, step.green); got != step.want || step.fresh && !m.fresh {
			t.Errorf("when %s, the reserve is %d MiB and not %d; fresh: %v", step.what, got, step.want, m.fresh)
		}
	}
	if got := m.after(2*peakTime, false, 0, 900); got > 900+slack/mib {
		t.Errorf("long after the version shrank to 900 MiB, the reserve is %d", got)
	}
	if got := m.after(2*peakTime, false, 0, 0); got != 0 {
		t.Errorf("an empty machine reserves %d MiB", got)
	}
}

func TestAShortReserveIsStillFreedAhead(t *testing.T) {
	m := newMachine()
	m.room = 600 * mib
	m.wait(1000)
	for green := int64(10); green < 500; green += 10 {
		if freed := 600 - m.after(time.Millisecond, true, 1000, green); freed != green+leadPerCore/mib {
			t.Fatalf("green holds %d MiB, and %d have been freed", green, freed)
		}
	}
}

func TestTheReserveNeverMakesMoreThanTwoVersions(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		m := newMachine()
		var largest int64
		for range 20 {
			blue, green := rapid.Int64Range(0, 3000).Draw(t, "blue"), rapid.Int64Range(0, 3000).Draw(t, "green")
			largest = max(largest, blue, green)
			held := m.after(time.Duration(rapid.Int64Range(0, int64(peakTime)).Draw(t, "after")), rapid.Bool().Draw(t, "changing"), blue, green)
			if held > 0 && (held+blue+green > 2*min(largest, m.limit/mib)+slack/mib || largest < leastVersion/mib) {
				t.Fatalf("it holds %d MiB beside %d and %d, and no version has held over %d", held, blue, green, largest)
			}
		}
	})
}

func TestPagesAreFreshOnlyUntilTheyAreReported(t *testing.T) {
	m := newMachine()
	m.wait(1000)
	m.after(time.Second, true, 1000, 1000)
	m.room = 0
	m.after(time.Second, true, 0, 1000)
	fresh := m.fresh
	m.wait(1000)
	if !fresh || m.fresh {
		t.Errorf("they are fresh at once: %v, and later: %v", fresh, m.fresh)
	}
}

func TestSlowBlocksShowThatFreedPagesAreLost(t *testing.T) {
	m := newMachine()
	m.wait(1000)
	m.after(time.Second, true, 1000, 1000)
	m.room = 0
	freshAfter := func(blocks ...time.Duration) bool {
		for _, used := range blocks {
			m.took(blockSize, used)
		}
		m.after(time.Millisecond, true, 0, 1000)
		return m.fresh
	}
	const quick, slow = 100 * time.Microsecond, 7 * time.Millisecond
	if some, many := freshAfter(slow, slow, quick, slow, slow), freshAfter(slow); !some || many {
		t.Errorf("the pages are fresh after two slow blocks: %v, and after three: %v", some, many)
	}
}

func TestAPacedProcessGetsASmallLeadUntilItUsesItUp(t *testing.T) {
	m := newMachine()
	m.wait(1000)
	var green int64
	for _, step := range []struct {
		after       time.Duration
		grows, lead int64
	}{{time.Millisecond, 4, 12}, {leadingEvery, 8, 12}, {leadingEvery, 12, 24}, {growingEvery, 4, 24}, {growingEvery, 30, 48},
		{growingEvery, 50, 64}, {growingEvery, 90, 64}, {leadTime, 4, 12}} {
		m.now, green = m.now.Add(step.after), green+step.grows
		got := m.decide(m.now, Usage{Largest: 1000 * mib, Total: (1000 + green) * mib, Changing: true, Paced: true}, m.held)
		if m.held = got.most; 1000-green-m.held/mib != step.lead {
			t.Errorf("after %+v, %d MiB are free", step, 1000-green-m.held/mib)
		}
	}
}

func TestAStopProlongsALeadButBeginsNone(t *testing.T) {
	m := newMachine()
	m.wait(1000)
	lead := func(after time.Duration, stopped bool) int64 {
		m.setStopped(m.now.Add(after), stopped)
		return 900 - m.after(after, true, 1000, 100)
	}
	lead(time.Millisecond, true)
	if got := lead(2*leadTime, false); got != leadPerCore/mib {
		t.Errorf("a process that was stopped as it grew finds %d MiB free", got)
	}
	lead(leadTime, true)
	if got := lead(2*leadTime, false); got != 0 {
		t.Errorf("%d MiB are free for one that had ceased to grow", got)
	}
}

func TestPagesThatAProcessAskedForWaitUntilItHasRun(t *testing.T) {
	m := newMachine()
	m.wait(1000)
	m.gave(m.now, 8*mib)
	m.held -= 8 * mib
	want := m.held / mib
	waiting := m.after(100*time.Millisecond, true, 1000, 0)
	taken := m.after(100*time.Millisecond, true, 1000, 8)
	if waiting != want || taken != want || m.next != changingEvery {
		t.Errorf("the reserve went from %d MiB to %d and %d, and is looked at every %v", want, waiting, taken, m.next)
	}
}
