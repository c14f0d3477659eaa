package stall

import (
	"testing"
	"time"

	"github.com/placewell/placewell/internal/agent/traffic"
	"github.com/placewell/placewell/internal/cluster/control"
)

const (
	timeout = 30 * time.Second
	forever = time.Hour
)

var (
	well    = Report{Working: true, Patience: time.Second}
	idle    = Report{}
	blocked = Report{Blocked: true, Patience: time.Second}
	method  = Subject{Method: 0}
	handler = Subject{Method: control.Handler}
)

// model is a process with one route, whose handler makes one local call. It runs on
// the real counters, a tick at a time.
type model struct {
	entry, call *traffic.Edge
	census      *Census
	detectors   map[Subject]*Detector
	samples     map[Subject]Sample
	now         time.Duration
	calls       []call
	count       int

	// peers is what the others say, and alone is set if there are none.
	peers []Report
	alone bool
	// heedsContext makes a call give up at the route's timeout.
	heedsContext bool
	// spins makes every call want a processor.
	spins, leftOut bool
	// onlyCopy says that the process has a module with MaxReplicas(1).
	onlyCopy bool
	// These say when the method was first found so, counted from the last run's start.
	diverted, stuck, leaking time.Duration
}

type call struct {
	ends        time.Duration
	gaveUp      bool
	entry, call uint32
}

func newModel(timeout time.Duration, peers ...Report) *model {
	program := &control.Program{Routes: []control.Route{{Timeout: timeout}}, Methods: []control.Method{{Module: 1}}}
	graph := traffic.New(program)
	entry := graph.Route(0).HandlerEntry(0)
	return &model{
		entry: entry, call: entry.To.Edge(0), census: NewCensus(graph, program), peers: peers,
		detectors: map[Subject]*Detector{method: {}, handler: {}},
	}
}

// run offers perTick requests at each tick, which take each of the times in turn.
func (m *model) run(length time.Duration, perTick int, takes ...time.Duration) *model {
	began := m.now
	m.diverted, m.stuck, m.leaking = 0, 0, 0
	for d := m.detectors[method]; m.now < began+length; {
		for i := 0; i < perTick && !d.Diverting() && !d.Clearing() && (!m.samples[method].full() || i == 0 && d.Probing()); i++ {
			m.count++
			m.begin(takes[m.count%len(takes)])
		}
		m.tick()
		for at, found := range map[*time.Duration]bool{&m.diverted: d.Diverting(), &m.stuck: d.Stuck(), &m.leaking: d.Leaking()} {
			if found && *at == 0 {
				*at = m.now - began
			}
		}
	}
	return m
}

func (m *model) begin(takes time.Duration) {
	c := call{ends: m.now + takes, entry: m.entry.Generation(), call: m.call.Generation()}
	if c.gaveUp = takes > timeout && m.heedsContext; c.gaveUp {
		c.ends = m.now + timeout
	}
	m.entry.Count()
	m.call.Count()
	m.calls = append(m.calls, c)
}

func (m *model) tick() {
	m.now += Tick
	left := m.calls[:0]
	for _, c := range m.calls {
		switch {
		case c.ends > m.now:
			left = append(left, c)
		case c.gaveUp:
			m.call.Abandon(c.call)
			m.entry.Abandon(c.entry)
		default:
			m.call.Finish(c.call)
			m.entry.Finish(c.entry)
		}
	}
	m.calls, m.samples = left, m.census.Take(Tick)
	for subject, d := range m.detectors {
		sample := m.samples[subject]
		sample.OnlyCopy = m.onlyCopy
		if m.spins {
			sample.Runnable, sample.LeftOut = len(m.calls), m.leftOut
		}
		if d.Observe(sample, Tick); d.Asking() {
			d.Hear(m.peers, m.alone)
		}
	}
}

func warm(peers ...Report) *model { return newModel(timeout, peers...).run(10*time.Second, 10, 0) }

func (m *model) untouched() bool { return m.diverted+m.stuck+m.leaking == 0 }

func TestADeadlockIsDivertedAndThenReplaced(t *testing.T) {
	for name, m := range map[string]*model{
		"with a history":    warm(well, well),
		"with none":         newModel(timeout, well, well),
		"with one of three": warm(well, blocked),
	} {
		m.run(time.Minute, 10, forever)
		if m.diverted != time.Second || m.stuck <= timeout || m.stuck > timeout+3*time.Second {
			t.Errorf("%s: diverted after %v, stuck after %v", name, m.diverted, m.stuck)
		}
		if caller := m.detectors[handler]; caller.Stalled() || m.samples[handler].Leaked > 0 {
			t.Errorf("%s: the caller is blamed", name)
		}
		if m.census.Live != 0 {
			t.Errorf("%s: %d calls would hold up the exit", name, m.census.Live)
		}
	}
}

func TestADeadlockWhoseCallsGiveUpIsReplacedToo(t *testing.T) {
	m := warm(well)
	m.heedsContext = true
	if m.run(90*time.Second, 10, forever); m.diverted != time.Second || m.stuck < 2*timeout || m.count > 500+3*60 {
		t.Errorf("diverted after %v, stuck after %v, with %d calls lost", m.diverted, m.stuck, m.count-500)
	}
}

func TestSpinningIsToldFromSleepingInABusyProcess(t *testing.T) {
	m := warm(well)
	m.spins = true
	if m.run(2*time.Second, 10, forever); !m.detectors[method].Spinning() {
		t.Error("calls that spin are not found so")
	}
	unheard := warm()
	if unheard.spins = true; !unheard.run(time.Minute, 10, forever).untouched() || !unheard.detectors[method].Spinning() {
		t.Error("a process that spins is replaced, though all the others may spin too")
	}
	if unheard.leftOut = true; unheard.run(Tick, 0).stuck == 0 {
		t.Error("a process that spins is not replaced once it has been left out")
	}
	if m.spins = false; m.run(Tick, 0).detectors[method].Spinning() || m.diverted == 0 {
		t.Error("a deadlock is still taken for spinning, once other work has left the processors")
	}
}

func TestAFewCallsThatSpinAreFoundWhileTheRestFinish(t *testing.T) {
	m := warm(well)
	m.spins = true
	if m.run(2*time.Second, 10, 0, 0, 0, 0, 0, 0, 0, 0, 0, forever); !m.detectors[method].Spinning() || !m.untouched() {
		t.Error("they are not found, or are taken for more than that")
	}
	if m.run(time.Minute, 1, 0); m.leaking == 0 || m.leaking > timeout+leakGrace {
		t.Errorf("the process is to be replaced after %v", m.leaking)
	}
	busy := warm(well)
	busy.spins = true
	if busy.run(time.Minute, 100, 4*Tick); busy.detectors[method].Spinning() {
		t.Error("a saturated process is taken for one that spins")
	}
}

func TestTheOnlyReplicaIsReplacedButNeverRefuses(t *testing.T) {
	m := warm()
	m.alone = true
	if m.run(time.Minute, 10, forever); m.diverted != 0 || m.stuck <= timeout {
		t.Errorf("diverted after %v, stuck after %v", m.diverted, m.stuck)
	}
}

// It may be the successor of one whose fault no restart cures.
func TestAnOnlyReplicaThatHangsFromItsFirstCallIsReplacedLater(t *testing.T) {
	m := newModel(timeout)
	m.alone = true
	if m.run(3*time.Minute, 10, forever); m.diverted != 0 || m.stuck != timeout+sharedPatience {
		t.Errorf("diverted after %v, stuck after %v", m.diverted, m.stuck)
	}
}

func TestAFaultThatOthersShareIsLeftAlone(t *testing.T) {
	for name, peers := range map[string][]Report{"all": {blocked, blocked}, "most": {blocked, blocked, well}, "silent": nil} {
		if m := warm(peers...).run(70*time.Second, 10, forever); !m.untouched() || !m.detectors[method].Stalled() {
			t.Errorf("%s: diverted after %v, stuck after %v, leaking after %v", name, m.diverted, m.stuck, m.leaking)
		}
	}
	if m := warm(idle, idle).run(time.Minute, 10, forever); m.diverted == 0 || m.stuck != 0 {
		t.Errorf("beside replicas that have yet to do better: diverted after %v, stuck after %v", m.diverted, m.stuck)
	}
	m := warm(blocked, blocked).run(40*time.Second, 1, forever)
	if m.peers = []Report{well, well}; !m.run(time.Minute, 1, 2*Tick).untouched() {
		t.Errorf("after the cause has gone: diverted after %v, stuck after %v", m.diverted, m.stuck)
	}
}

func TestADeadlockOnEveryReplicaIsReplacedOnce(t *testing.T) {
	if m := warm(blocked, blocked).run(3*time.Minute, 10, forever); m.diverted != 0 || m.stuck != timeout+sharedPatience {
		t.Errorf("diverted after %v, stuck after %v", m.diverted, m.stuck)
	}
	if !newModel(timeout, blocked, blocked).run(10*time.Minute, 1, forever).untouched() {
		t.Error("a successor that never worked is replaced again")
	}
	if !warm(blocked, blocked).run(Tick, 1, forever).run(10*time.Minute, 0).untouched() {
		t.Error("a single long call has its process replaced")
	}
	outage := warm(blocked, blocked)
	if outage.heedsContext = true; !outage.run(10*time.Minute, 1, forever).untouched() {
		t.Error("calls that give up on a dependency have their process replaced")
	}
}

func TestAProcessWithAnOnlyCopyHasNoCallToWaitForWhenItIsReplaced(t *testing.T) {
	hung := func(length time.Duration) *model {
		m := warm(blocked)
		m.onlyCopy = true
		return m.run(length, 10, forever)
	}
	m := hung(timeout + sharedPatience + time.Second)
	if m.stuck != timeout+sharedPatience || m.census.Live != 0 {
		t.Errorf("stuck after %v, with %d calls that have not leaked", m.stuck, m.census.Live)
	}
	m.peers = []Report{well} // The other replica has had its turn first.
	if m.run(time.Second, 10, forever); !m.detectors[method].Stuck() || m.census.Live != 0 {
		t.Errorf("it has taken %d more calls, or no longer asks to be replaced", m.census.Live)
	}

	m = hung(sharedPatience)
	for i := range m.calls {
		m.calls[i].ends, m.calls[i].gaveUp = m.now, true
	}
	if !m.run(time.Minute, 10, 0).untouched() || m.detectors[method].Clearing() {
		t.Error("it still refuses calls, although the dependency has let the old ones go")
	}

	m = hung(sharedPatience)
	for i := 1; i < len(m.calls); i++ {
		m.calls[i].ends, m.calls[i].gaveUp = m.now, true
	}
	if m.run(time.Minute, 10, 0); m.detectors[method].Clearing() && m.stuck == 0 {
		t.Error("with one call left, it neither takes calls nor asks to be replaced")
	}
}

func TestSlowCallsAreLeftAlone(t *testing.T) {
	slow := Report{Working: true, Patience: 8 * time.Second}
	streams := warm(well)
	streams.call.To.Waits.Add(500)
	for name, m := range map[string]*model{
		"2 s from the start": newModel(timeout, slow, idle).run(time.Minute, 10, 2*time.Second),
		"a burst of 2 s":     newModel(timeout, idle).run(Tick, 10, 2*time.Second).run(time.Minute, 0).run(Tick, 50, 2*time.Second).run(time.Minute, 0),
		"some of 20 s":       warm(well).run(time.Minute, 10, 0, 0, 20*time.Second),
		"a single one":       warm(well).run(Tick, 1, 4*time.Second).run(time.Minute, 0),
		"a long timeout":     newModel(10*time.Minute, well).run(time.Second, 10, 0).run(time.Minute, 10, 15*time.Second),
		"waits for others":   streams.run(10*time.Second, 10, 20*time.Second),
	} {
		if !m.untouched() {
			t.Errorf("%s: diverted after %v, stuck after %v, leaking after %v", name, m.diverted, m.stuck, m.leaking)
		}
	}
}

func TestCallsThatTurnSlowAreDivertedOnlyOnce(t *testing.T) {
	m := warm(well).run(time.Second, 10, 10*time.Second).run(20*time.Second, 0)
	if m.stuck != 0 || m.detectors[method].Diverting() || !m.run(time.Minute, 10, 10*time.Second).untouched() {
		t.Errorf("diverted after %v, stuck after %v", m.diverted, m.stuck)
	}
}

func TestLeaksAreCountedAndBounded(t *testing.T) {
	m := warm(well).run(5*time.Minute, 100, 0, 0, 0, 0, forever)
	const perPeriod = 20 * int((timeout+leakGrace)/Tick+1)
	if m.diverted+m.stuck != 0 || m.leaking <= timeout || m.leaking > 2*(timeout+leakGrace+time.Second) || !m.detectors[method].Leaking() {
		t.Errorf("diverted after %v, stuck after %v, leaking after %v", m.diverted, m.stuck, m.leaking)
	}
	if s := m.samples[method]; !s.full() || s.Leaked < len(m.calls)-12 || s.Leaked > maxLeaked+2*perPeriod || m.samples[handler].full() {
		t.Errorf("%d of %d leaks are counted; the handler has %d", s.Leaked, len(m.calls), m.samples[handler].Leaked)
	}
}

func TestAFullReplicaIsReplacedOnlyOnceNewCallsFinish(t *testing.T) {
	m := warm(blocked, blocked).run(70*time.Second, 100, forever)
	before := len(m.calls)
	if !m.run(time.Minute, 100, forever).untouched() || !m.samples[method].full() || len(m.calls) != before+12 {
		t.Errorf("while the cause lasts: leaking after %v, with %d more calls", m.leaking, len(m.calls)-before)
	}
	if m.run(time.Minute, 100, 0); m.leaking == 0 || m.leaking > probeEvery {
		t.Errorf("once it has gone: leaking after %v", m.leaking)
	}
}

func TestACallWithNoDeadlineNeverLeaks(t *testing.T) {
	m := warm(well)
	m.entry.To.Unbounded.Store(true)
	if m.run(2*time.Minute, 100, 0, forever); !m.untouched() || m.samples[method].Leaked != 0 {
		t.Errorf("%d have leaked", m.samples[method].Leaked)
	}
}
