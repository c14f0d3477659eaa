package manager

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/placewell/placewell/internal/base/clock"
	"github.com/placewell/placewell/internal/base/sleep"
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/cluster/schema"
	"github.com/placewell/placewell/internal/manager/admin"
	"github.com/placewell/placewell/internal/manager/fleet"
	"github.com/placewell/placewell/internal/manager/planner"
	"github.com/placewell/placewell/internal/replica"
)

func (r *leaderState) status(context.Context, struct{}) (admin.Status, error) {
	state, placers := r.running()
	status := admin.Status{
		Leader: r.Address, Serving: state.Serving.Version, Managers: r.replicas(), Stores: r.stores.Map(),
		Controls: *r.controls.Load(), Rollouts: r.history(), RepeatedRollbacks: r.state().Repeats, ModuleStarts: r.oldMoves.Load(),
		Store: r.stores.Health(), Servers: r.healer.servers(), LeaderSince: r.began, Withheld: r.evacuation.Load().Withheld,
	}
	status.Tasks = r.stores.Backlogs()
	status.AddZones(status.Managers)
	if state.Restored {
		status.Serving = 0
	}
	if state.Standby {
		status.Standby = state.Blue.Version
	}
	snapshot := r.fleet.Snapshot()
	programs := map[control.Version]*control.Program{}
	for _, p := range placers {
		programs[p.release.Version] = &p.release.Program
		var summary planner.Summary
		p.ask(func(plan *planner.Planner) { summary = plan.Summary() })
		status.ModuleStarts += summary.Starts.Move
		if p.release.Version != status.Serving {
			continue
		}
		if slices.ContainsFunc(snapshot.Nodes, func(n fleet.Node) bool { return n.Up }) {
			status.Edges, status.HotEdges, status.Pending = summary.Edges, summary.HotEdges, summary.Pending
		}
		status.Problem = summary.Problem
		status.ZoneLoss = withGroups(summary.ZoneLoss, r.healer.round.Load().view)
		status.Routes = r.traffic.Routes(time.Now(), &p.release.Program)
		status.TurnedAway = r.traffic.TurnedAway(time.Now()).Recent.Failed
		status.Shapes = describeShapes(summary.Shapes, snapshot)
	}
	if err := r.checkLibrary(state.Serving.Build.Origin); err != nil {
		status.Problem = fmt.Sprintf("upgraded nodes do not run the build of version %d, since %v, and deploy it", state.Serving.Build.Origin, err)
	}
	if !r.stores.SilenceLasts() {
		status.Store.Silence = ""
	}
	notices := r.allNotices(snapshot)
	status.Notices = notices[:min(len(notices), mostNotices)]
	for _, n := range r.inventory.machines(snapshot) {
		m := describeMachine(n, programs)
		m.State = r.machineState(n, &status.Controls)
		status.Machines = append(status.Machines, m)
	}
	return status, nil
}

// describeShapes checks the planner's counts against the fleet, since planning pauses while many machines are missing.
func describeShapes(planned []planner.ShapeSummary, snapshot fleet.Snapshot) (shapes []admin.Shape) {
	working := map[string]bool{}
	for _, n := range snapshot.Nodes {
		working[n.Machine.Name] = n.Up && n.Unreachable == ""
	}
	for _, s := range planned {
		ready := slices.DeleteFunc(s.ReadyOn, func(name string) bool { return !working[name] })
		shapes = append(shapes, admin.Shape{Modules: s.Modules, Replicas: s.Processes, Ready: len(ready), Memory: s.Memory})
	}
	return shapes
}

func (r *leaderState) replicas() []admin.Replica {
	group, _ := r.group.Status()
	var replicas []admin.Replica
	for _, member := range group.Members {
		state := "follower"
		switch {
		case member.Address == r.Address:
			state = "leader"
		case !member.Heard:
			state = "unreachable"
		case !member.Trusted || member.Waiting == replica.Behind:
			state = "catching up"
		}
		described := admin.Replica{Address: member.Address, State: state, Waiting: member.Waiting}
		if member.Release != nil {
			described.Release = member.Release.String()
		}
		replicas = append(replicas, described)
	}
	return replicas
}

func describeMachine(n fleet.Node, programs map[control.Version]*control.Program) admin.Machine {
	m := admin.Machine{
		Name: n.Machine.Name, Address: n.Machine.Address, Gateway: n.Machine.Gateway,
		Zone: n.Machine.Zone, Platform: n.Machine.Platform,
	}
	if !n.Up {
		return m
	}
	m.CPU, m.Release, m.Problem = n.CPU, n.Machine.Release.String(), n.Unreachable
	for _, v := range n.Versions {
		m.Problem = cmp.Or(m.Problem, v.Problem)
		for _, p := range v.Processes {
			process := admin.Process{
				Version: v.Version, PID: p.PID, Address: p.Address, Crashes: p.Crashes, LastCrash: p.LastCrash, Problem: p.Problem,
				Writes: p.Writes, Reads: p.Reads,
			}
			for _, running := range p.Running {
				if program := programs[v.Version]; program != nil && running.Module >= 0 && running.Module < len(program.Modules) {
					process.Modules = append(process.Modules, program.Modules[running.Module].Name)
				}
			}
			m.Processes = append(m.Processes, process)
		}
	}
	return m
}

func (r *leaderState) machineState(n fleet.Node, controls *admin.Controls) string {
	if !n.Up {
		r.mu.Lock()
		defer r.mu.Unlock()
		if r.driver.Leases.Leased(clock.Now(), n.Machine.Incarnation) {
			return admin.MachineSilent
		}
		return admin.MachineExpired
	}
	switch {
	case n.Unreachable != "" && !n.Leaving && !controls.Drains(n.Machine.Name, n.Machine.Zone):
		return admin.MachineUnreachable
	case !emptying(n, controls):
		return admin.MachineUp
	case !n.Empty():
		return admin.MachineDraining
	}
	return admin.MachineDrained
}

// serving returns the placer of the version that serves.
func (r *leaderState) serving() (*placer, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if p := r.placers[r.driver.State().Serving.Version]; p != nil {
		return p, nil
	}
	return nil, errors.New("no version serves yet")
}

func (r *leaderState) explain(_ context.Context, module string) (explanation planner.Explanation, err error) {
	p, err := r.serving()
	if err == nil {
		p.ask(func(plan *planner.Planner) { explanation, err = plan.Explain(module) })
	}
	return explanation, err
}

// tryPlacing plans a release as a rollout would, and throws the plan away. It
// returns the number of machines used, or why the constraints cannot be met.
func (r *leaderState) tryPlacing(ctx context.Context, build *control.Release) (int, error) {
	snapshot := r.awaitFleet(ctx)
	if !slices.ContainsFunc(snapshot.Nodes, func(n fleet.Node) bool { return n.Up }) {
		return 0, errors.New("no machine is up, so the modules have nowhere to start")
	}
	var from *planner.State
	if blue, err := r.serving(); err == nil {
		blue.ask(func(plan *planner.Planner) { from = plan.State() })
	}
	controls, trial := r.controls.Load(), planner.New(build, from)
	machines := placeable(build, false, snapshot, controls, nil)
	plan, err := trial.Rehearse(clock.Now(), machines, planner.Controls{Frozen: true, Apart: controls.Apart})
	return len(plan.Slots), err
}

// awaitFleet gives machines a while to reconnect, since a new leader starts with none.
func (r *leaderState) awaitFleet(ctx context.Context) fleet.Snapshot {
	ctx, cancel := context.WithTimeout(ctx, awaitTime)
	defer cancel()
	for {
		if snapshot := r.fleet.Snapshot(); !snapshot.Partial || !sleep.For(ctx, leastRest) {
			return snapshot
		}
	}
}

func (r *leaderState) tables(context.Context, struct{}) ([]schema.Summary, error) {
	state := r.state()
	return state.Data.Summaries(state.Serving.Version), nil
}
