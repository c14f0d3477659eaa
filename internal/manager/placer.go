package manager

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/placewell/placewell/internal/base/clock"
	"github.com/placewell/placewell/internal/base/pace"
	"github.com/placewell/placewell/internal/base/processor"
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/cluster/lease"
	"github.com/placewell/placewell/internal/cluster/notice"
	"github.com/placewell/placewell/internal/manager/fleet"
	"github.com/placewell/placewell/internal/manager/phases"
	"github.com/placewell/placewell/internal/manager/planner"
	"github.com/placewell/placewell/internal/manager/readiness"
	"github.com/placewell/placewell/internal/manager/records"
	"github.com/placewell/placewell/internal/manager/rollout"
)

const (
	// stepEvery is the longest time between a planner's steps.
	stepEvery = 250 * time.Millisecond
	// logProfileEvery is how stale the logged traffic profile may become.
	logProfileEvery = time.Minute
	// reportQueue bounds the reports that wait for a planner. The rest are lost.
	reportQueue = 2048
	// A thorough search takes half of the manager's cores, up to mostSearchers.
	mostSearchers = 4
)

// A placer runs the planner of one version, on a goroutine of its own.
type placer struct {
	leaderState *leaderState
	release     *control.Release
	stop        context.CancelFunc
	reports     chan report
	// placement is nil until the first step.
	placement atomic.Pointer[readiness.Placement]
	// conditions is what the planner last said of modules that misbehave.
	conditions atomic.Pointer[map[notice.Subject]string]
	// recorder times the version's start, and is nil once that is over or if another leader began it. Phases is its result.
	recorder *phases.Recorder
	phases   atomic.Pointer[[]phases.Phase]
	// asking counts those who wait for the planner.
	asking atomic.Int32

	// mu guards planner, and is held for a whole step.
	mu       sync.Mutex
	planner  *planner.Planner
	revision uint64
	logged   time.Time
	// loggedState is what the next leader would begin from, and withheld says that the nodes lack a later plan.
	loggedState *planner.State
	withheld    bool
	// lastState is what a planner that panics begins again from, at pausedUntil.
	lastState   *planner.State
	pausedUntil time.Time
}

type report struct {
	at      clock.Time
	machine string
	control.Report
}

// running returns the logged state, and the placers of its Versions.
func (r *leaderState) running() (*rollout.State, []*placer) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.driver.State(), slices.SortedFunc(maps.Values(r.placers), func(a, b *placer) int {
		return cmp.Compare(a.release.Version, b.release.Version)
	})
}

// matchPlacers gives each version that should run a placer. The caller holds r.mu.
func (r *leaderState) matchPlacers() {
	if r.placers == nil {
		return
	}
	state := r.driver.State()
	placers := map[control.Version]*placer{}
	for _, v := range state.Versions() {
		if placers[v.Version] = r.placers[v.Version]; placers[v.Version] == nil {
			release := *r.releases[v.Build.Origin]
			release.Version, release.Adopts, release.Config = v.Version, v.Adopted, r.configOf(&release, v.Version)
			placers[v.Version] = r.startPlacer(&release, placers[state.Serving.Version])
		}
	}
	for version, p := range r.placers {
		if placers[version] == nil {
			p.stop()
		}
	}
	r.placers = placers
}

// startPlacer carries on from the logged plan of the version, or of the one that it
// adopts, or else inherits blue's.
func (r *leaderState) startPlacer(release *control.Release, blue *placer) *placer {
	ctx, stop := context.WithCancel(r.ctx)
	p := &placer{leaderState: r, release: release, stop: stop, reports: make(chan report, reportQueue)}
	from := r.plans[release.Version]
	if adopted := r.plans[release.Adopts]; from == nil && adopted != nil {
		from = new(*adopted)
		from.Version = release.Version
	}
	// The cut is logged, so its orders must not wait for a planner.
	if adopted := r.placers[release.Adopts]; adopted != nil {
		p.placement.Store(adopted.placement.Load())
	}
	if from == nil && r.driver.State().Restored && len(r.plans) > 0 {
		from = r.plans[slices.Min(slices.Collect(maps.Keys(r.plans)))]
	}
	rollouts, unplanned := r.driver.State(), r.plans[release.Version] == nil
	if unplanned && release.Adopts == 0 {
		p.recorder = phases.NewRecorder(release.Version, time.Now())
	}
	p.mu.Lock() // until there is a planner
	r.jobs.Go(func() {
		if from == nil && blue != nil {
			blue.ask(func(plan *planner.Planner) { from = plan.State() })
			if active := rollouts.Active(); active.Version == release.Version && active.Rollback {
				from = from.ForRollback()
			}
		}
		if p.planner = planner.New(release, from); unplanned {
			p.assumeExpected(rollouts)
		}
		p.lastState = p.planner.State()
		p.loggedState = p.lastState
		p.mu.Unlock()
		repeat(ctx, &r.changed, p.step)
		p.ask(func(plan *planner.Planner) { r.oldMoves.Add(plan.Summary().Starts.Move) })
	})
	return p
}

// ask runs question between two steps.
func (p *placer) ask(question func(*planner.Planner)) {
	p.asking.Add(1)
	p.mu.Lock()
	defer p.mu.Unlock()
	p.asking.Add(-1)
	question(p.planner)
}

// observe never waits for the planner.
func (p *placer) observe(machine string, measured control.Report) {
	select {
	case p.reports <- report{clock.Now(), machine, measured}:
	default:
	}
}

// learn passes on the serving version's traffic, if that had too little when this one began.
func (p *placer) learn() {
	var informed bool
	if p.ask(func(plan *planner.Planner) { informed = plan.Informed() }); informed {
		return
	}
	state, placers := p.leaderState.running()
	for _, blue := range placers {
		if blue == p || blue.release.Version != state.Serving.Version {
			continue
		}
		var from *planner.State
		blue.ask(func(plan *planner.Planner) {
			if plan.Informed() {
				from = plan.State()
			}
		})
		if from != nil {
			p.ask(func(plan *planner.Planner) { plan.Learn(from) })
		}
	}
}

// restUntil returns what spreads a routine search thin, since requests may share the
// manager's cores. It rests no more once anything has changed, or waits for the planner.
func (p *placer) restUntil(changed <-chan struct{}) func() {
	rester := pace.Rested()
	return func() {
		select {
		case <-changed:
		default:
			if p.asking.Load() == 0 && len(p.reports) < reportQueue/2 {
				rester.Rest(restPerWork)
			}
		}
	}
}

func (p *placer) step() time.Duration {
	r := p.leaderState
	rest := p.restUntil(r.changed.Next())
	p.learn()
	p.mu.Lock()
	for range len(p.reports) {
		next := <-p.reports
		p.planner.Observe(next.at, next.machine, next.Report)
	}
	snapshot := r.fleet.Snapshot()
	if snapshot.Partial {
		p.mu.Unlock()
		return stepEvery
	}
	controls, rollouts := r.controls.Load(), r.state()
	asked := planner.Controls{
		Frozen: controls.Frozen || p.release.Version < rollouts.Serving.Version, Rollout: heldByRollout(rollouts, p.release.Version, snapshot.Nodes),
		Apart: controls.Apart, Lease: lease.Stretch(rollouts.Lease), Silent: silences(p.release, snapshot), Rest: rest,
		Searchers: min(processor.Allowed()/2, mostSearchers),
	}
	machines := placeable(p.release, p.release.Version <= rollouts.Serving.Version, snapshot, controls, r.evacuation.Load().Withheld)
	var plan control.Plan
	var changed bool
	if !p.survive(func() { plan, changed = p.planner.Step(clock.Now(), machines, asked) }) {
		p.mu.Unlock()
		// Orders wait for every version's first plan, and one that does not serve must not hold up the rest.
		if p.release.Version > rollouts.Serving.Version {
			p.placement.CompareAndSwap(nil, &readiness.Placement{Missing: "its planner has failed; see the manager's log"})
		}
		return stepEvery
	}
	notes := p.planner.TakeNotes()
	p.conditions.Store(new(p.planner.Conditions()))
	next := &readiness.Placement{Plan: plan, AsOf: snapshot.At}
	next.Ready, next.Missing = p.planner.Ready()
	if err := p.planner.Problem(); err != nil {
		next.Misfit = err.Error()
	}
	revision := p.planner.Revision()
	var state *planner.State
	if revision != p.revision || time.Since(p.logged) > logProfileEvery {
		state = p.planner.State()
		p.lastState = state
	}
	p.mu.Unlock()

	p.recordPhases(snapshot, plan, rollouts)
	for _, note := range notes {
		r.Logger.Info("placement", "version", p.release.Version, "decision", note)
	}
	// A decision is logged before nodes act on it. If the log refuses, repairs go
	// on all the same, unless they start a limited copy: the next leader would not count that one.
	if state != nil && p.log(state, revision != p.revision) == nil {
		p.revision, p.logged, p.loggedState = revision, time.Now(), state
	} else if state != nil && state.AddsLimitedCopy(p.loggedState) {
		p.withheld = true
		return stepEvery
	}
	changed, p.withheld = changed || p.withheld, false
	last := p.placement.Swap(next)
	held := func(n fleet.Node) bool { return mayBeTakingFrom(n, p.release, last) }
	if last == nil || changed || last.Ready != next.Ready || slices.ContainsFunc(snapshot.Nodes, held) {
		r.changed.Ring()
	}
	return stepEvery
}

func (p *placer) recordPhases(snapshot fleet.Snapshot, plan control.Plan, state *rollout.State) {
	if p.recorder == nil {
		return
	}
	p.recorder.Observe(snapshot, plan)
	p.phases.Store(new(p.recorder.Phases()))
	if p.release.Version <= state.Serving.Version {
		p.recorder = nil
	}
}

// phasesOf returns where the time of a version's start went, if that is known.
func (r *leaderState) phasesOf(version control.Version) []phases.Phase {
	r.mu.Lock()
	defer r.mu.Unlock()
	if p := r.placers[version]; p != nil && p.phases.Load() != nil {
		return *p.phases.Load()
	}
	return nil
}

// heldByRollout reports whether a rollout keeps a version's modules where they are. One that
// waits for room lets the serving version's move, since a better layout may be what makes room.
func heldByRollout(state *rollout.State, version control.Version, nodes []fleet.Node) bool {
	active := state.Active()
	if active.Phase == rollout.Starting && !state.IsUrgent() && version == state.Serving.Version {
		return !readiness.Overloaded(nodes)
	}
	return active.Phase != 0
}

// log stores the planner's state, and deletes that of every version that is gone.
func (p *placer) log(state *planner.State, decided bool) error {
	r := p.leaderState
	writes := []records.Write{planKeys.Key(p.release.Version).Set(state)}
	if decided {
		writes[0] = writes[0].Repair()
	}
	r.mu.Lock()
	r.plans[p.release.Version] = state
	rollouts := r.driver.State()
	for version := range r.plans {
		if r.placers != nil && r.placers[version] == nil && !rollouts.Restored && version != rollouts.Serving.Adopted {
			delete(r.plans, version)
			writes = append(writes, planKeys.Key(version).Delete())
		}
	}
	r.mu.Unlock()
	return r.commit(writes...)
}
