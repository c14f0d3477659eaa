package agent

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"os"
	"runtime/metrics"
	"runtime/pprof"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/placewell/placewell/internal/agent/stall"
	"github.com/placewell/placewell/internal/base/clock"
	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/base/sleep"
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/cluster/notice"
	"github.com/placewell/placewell/internal/transport/rpc"
)

const (
	// longestMove is how long leaked calls may keep a module that has moved away from closing.
	longestMove = 30 * time.Second
	// spinRefusalTicks is for how long calls that spin are refused, which is the managers' time to send them elsewhere.
	// It is counted in ticks, since the more calls spin, the longer both a tick and a word to the managers take.
	spinRefusalTicks = 10
	// maxDumpBytes bounds the goroutines' stacks in the log.
	maxDumpBytes = 64 << 10
)

// Watchdog acts on what package stall finds in an agent's process. It refuses calls, so that
// they go to other replicas, asks for the process to be replaced, and tells the operator.
type Watchdog struct {
	agent *Agent
	peers Peers

	mu        sync.Mutex
	census    *stall.Census
	subjects  map[stall.Subject]*watched
	sick      *control.Sickness
	dumped    bool
	withdrawn bool
	// shown holds the conditions that are raised.
	shown conditions
}

// Peers is the part of a route.Router that a watchdog uses.
type Peers interface {
	Others(module int) (conns []*rpc.Conn, exist bool)
	Listed() bool
}

// watched is one method or handler.
type watched struct {
	stall.Detector
	// name is how a sentence calls its calls.
	name  string
	about notice.Subject
	// module is its index, and leaked the count in the last sample.
	module, leaked int
	// spunTicks counts the ticks in a row that found its calls spinning.
	spunTicks int
	// heldUp is how long its leaked calls have kept its module from closing.
	heldUp                       time.Duration
	stalled, failing, slow, full error
	diverting, asking            bool
}

// NewWatchdog returns the agent's watchdog, which does nothing until Run. There may be only one.
func (a *Agent) NewWatchdog(peers Peers) *Watchdog {
	return &Watchdog{
		agent: a, peers: peers, subjects: map[stall.Subject]*watched{},
		census: stall.NewCensus(a.graph, &a.config.Program.Description),
	}
}

// Run watches until ctx ends.
func (w *Watchdog) Run(ctx context.Context) {
	for last, lastCPU := time.Now(), clock.ProcessCPU(); sleep.For(ctx, stall.Tick); {
		now, cpu := time.Now(), clock.ProcessCPU()
		// A late tick counts in full only if the process ran meanwhile, as it does when
		// calls spin. So a pause of the whole process is not blamed on its modules.
		w.tick(ctx, min(now.Sub(last), max(stall.Tick, cpu-lastCPU)))
		last, lastCPU = now, cpu
	}
}

func (w *Watchdog) tick(ctx context.Context, elapsed time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	var sick *control.Sickness
	conditions := conditions{}
	var spinning *watched
	runnable := sync.OnceValue(runnableGoroutines)
	for subject, sample := range w.census.Take(elapsed) {
		s := w.subject(subject, sample.Nodes[0].Module)
		if sample.Running > 0 {
			sample.Runnable, sample.LeftOut = runnable(), w.withdrawn && !w.peers.Listed()
			sample.OnlyCopy = sample.Leaked > 0 && w.runsAnOnlyCopy()
		}
		if s.Observe(sample, elapsed); s.Spinning() && (spinning == nil || s.name < spinning.name) {
			spinning = s
		}
		if s.leaked, s.heldUp = sample.Leaked, s.heldUp+elapsed; s.leaked == 0 || w.agent.host.Replica(s.module) != nil {
			s.heldUp = 0
		}
		if s.Asking() && !s.asking {
			s.asking = true
			go w.ask(ctx, subject, s)
		}
		conditions.describe(s, w.refuse(s, sample.Nodes))
		// The same sickness is chosen at each tick, whatever the order of the map.
		if found := s.sickness(); found != nil && (sick == nil || found.Cause < sick.Cause) {
			sick = found
		}
	}
	withdrawn := spinning != nil
	if withdrawn {
		conditions.add(spinning.notice("calls_spinning", "%s use all of the process's CPU and do not finish, so it asks to be sent no work"))
	}
	if withdrawn != w.withdrawn {
		w.withdrawn = withdrawn
		w.agent.config.Changed()
	}
	w.agent.addSilentJobs(conditions, elapsed)
	w.show(conditions)
	w.setSick(cmp.Or(sick, w.agent.leftByCopy.Load()))
}

func (w *Watchdog) runsAnOnlyCopy() bool {
	for i, module := range w.agent.config.Program.Description.Modules {
		if module.MaxReplicas == 1 && w.agent.host.Replica(i) != nil {
			return true
		}
	}
	return false
}

func runnableGoroutines() int {
	sample := []metrics.Sample{{Name: "/sched/goroutines/runnable:goroutines"}}
	metrics.Read(sample)
	return int(sample[0].Value.Uint64())
}

func (w *Watchdog) subject(subject stall.Subject, module int) *watched {
	if s := w.subjects[subject]; s != nil {
		return s
	}
	program := &w.agent.config.Program.Description
	s := &watched{module: module, about: notice.Subject{Module: program.Modules[module].Name}}
	if subject.Method == control.Handler {
		s.about.Route = program.Routes[subject.Route].Pattern
		s.name = "requests to " + s.about.Route
	} else {
		s.name = "calls of " + program.Methods[subject.Method].Name
	}
	s.stalled = w.agent.locate(outcome.Refused("%s have stalled in this process", s.name))
	s.failing = w.agent.locate(outcome.Refused("%s all fail in this process", s.name))
	s.slow = w.agent.locate(outcome.Refused("%s are far slower in this process than in others", s.name))
	s.full = w.agent.locate(outcome.Refused("too many %s have not returned in this process", s.name))
	w.subjects[subject] = s
	return s
}

// refuse sets or lifts the refusal of each of a subject's nodes, and reports whether one is full.
func (w *Watchdog) refuse(s *watched, nodes []stall.Node) (full bool) {
	if s.Diverting() && !s.diverting {
		defer w.census.MarkAgain()
		w.agent.notices.Record(s.notice("calls_diverted", "%s were sent to other replicas, since none was finishing here"))
	}
	s.diverting = s.Diverting()
	shedding := w.shedsSpinning(s)
	for _, node := range nodes {
		var refusal *error
		var room int32
		switch {
		case node.Full:
			refusal, full = &s.full, true
		case s.diverting, s.Clearing(), shedding:
			refusal = &s.stalled
		case s.Failing():
			refusal = &s.failing
		case s.Room() > 0:
			refusal, room = &s.slow, int32(s.Room())
		}
		if node.Room.Load() != room {
			node.Room.Store(room)
		}
		if s.Probing() && refusal != nil && refusal != &s.stalled {
			node.Probe.Store(true)
		}
		if node.Refusal.Load() != refusal { // a store would take the line from the processors that read it
			node.Refusal.Store(refusal)
		}
	}
	return full
}

// shedsSpinning is called at each tick, and reports whether a subject's calls have just begun to spin and can go elsewhere. Each
// one that is admitted would spin too, and delay the withdrawal. If every replica spins the managers grant none, so this must not last.
func (w *Watchdog) shedsSpinning(s *watched) bool {
	if !s.Spinning() {
		s.spunTicks = 0
		return false
	}
	s.spunTicks++
	if s.spunTicks > spinRefusalTicks {
		return false
	}
	_, others := w.peers.Others(s.module)
	return others
}

func (s *watched) sickness() *control.Sickness {
	var cause string
	switch {
	case s.Stuck():
		cause = "%s have stopped finishing"
	case s.Leaking():
		cause = "%s keep running past their timeout, and have piled up"
	case s.heldUp >= longestMove:
		cause = "%s have run past their timeout, and keep their module from closing"
	default:
		return nil
	}
	return &control.Sickness{Kind: control.Stuck, Module: s.module, Cause: fmt.Sprintf(cause, s.name)}
}

func (w *Watchdog) setSick(sick *control.Sickness) {
	if sick == w.sick || sick != nil && w.sick != nil && *sick == *w.sick {
		return
	}
	if sick != nil && !w.dumped {
		w.dumped = true
		var stacks strings.Builder
		_ = pprof.Lookup("goroutine").WriteTo(&stacks, 1) // a Builder cannot fail
		fmt.Fprintln(os.Stderr, lastStacks(stacks.String()))
		slog.Error("this process asks to be replaced; its goroutines are above", "module", w.agent.moduleName(sick.Module), "cause", sick.Cause)
	}
	w.sick = sick
	w.agent.config.Changed()
}

// lastStacks keeps the commonest stacks of a profile and puts them last, where a log's tail shows them.
func lastStacks(profile string) string {
	stacks := strings.Split(strings.TrimSpace(profile[:min(len(profile), maxDumpBytes)]), "\n\n")
	slices.Reverse(stacks)
	return strings.Join(stacks, "\n\n")
}

// Sick returns why the process should be replaced, or nil.
func (w *Watchdog) Sick() *control.Sickness {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.sick
}

// Withdrawn reports whether the process should be sent no work. A refusal is not
// enough while calls spin, since it too has to wait for a processor.
func (w *Watchdog) Withdrawn() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.withdrawn
}

// HasLeaks reports whether some call that is under way has leaked.
func (w *Watchdog) HasLeaks() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, s := range w.subjects {
		if s.leaked > 0 {
			return true
		}
	}
	return false
}

// OnlyLeakedCalls reports whether every call from another process that is still under way has leaked.
func (w *Watchdog) OnlyLeakedCalls() bool { return w.LiveCalls() == 0 }

// LiveCalls counts the calls from other processes that are under way, and have not leaked.
func (w *Watchdog) LiveCalls() int {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.census.Live
}

// OnlyLeakyModules reports whether every module has closed but those with calls that have not returned.
func (w *Watchdog) OnlyLeakyModules() bool {
	status := w.agent.host.Status()
	for _, e := range w.agent.graph.Edges() {
		if e.UnderWay() > 0 {
			status.Busy = slices.DeleteFunc(status.Busy, func(module int) bool { return module == e.To.Module })
		}
	}
	return len(status.Running)+len(status.Busy) == 0
}
