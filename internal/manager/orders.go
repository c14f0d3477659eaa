package manager

import (
	"slices"
	"time"

	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/cluster/notice"
	"github.com/placewell/placewell/internal/cluster/schema"
	"github.com/placewell/placewell/internal/manager/evacuation"
	"github.com/placewell/placewell/internal/manager/fleet"
	"github.com/placewell/placewell/internal/manager/readiness"
	"github.com/placewell/placewell/internal/manager/replace"
	"github.com/placewell/placewell/internal/manager/rollout"
	"github.com/placewell/placewell/internal/route"
)

// reportsPerSecond bounds the reports of a large fleet.
const reportsPerSecond = 300

// Every machine is told of each owner of keys that starts, and rebuilds its routes beside its requests.
// So a version that is not ready has its peers listed once in listingGap for each machine of the fleet.
const listingGap = 3 * time.Millisecond

// The dispatcher builds every node's orders from the latest plans and statuses.
// It never waits for a planner, so a dead machine leaves its peers' lists at once.
type dispatcher struct {
	*leaderState
	versions map[control.Version]*dispatch
	// began is set once orders have gone out under this leader.
	began      bool
	balancer   route.Balancer
	balanced   time.Time
	evacuator  evacuation.Controller
	conditions notice.Conditions
	lossy      notice.Conditions
	copies     copyTree
}

// dispatch holds what the orders for one version are made from.
type dispatch struct {
	common       control.VersionOrders
	placement    *readiness.Placement
	plan         control.Plan
	sweeps       []string
	directory    *route.Directory
	spread       binaryDistribution
	replacements replace.Scheduler
	restarting   map[int]time.Time
	// listed is the routes with which the directory was last updated, at listedAt.
	listed   *control.Routes
	listedAt time.Time
}

func (d *dispatcher) pass() time.Duration {
	state, placers := d.running()
	snapshot := d.fleet.Snapshot()
	lost := d.stores.LostWrites()
	for _, n := range snapshot.Nodes {
		n.Warn(lost)
	}
	// Until the picture is whole, nodes do best to keep the orders that they have.
	unplanned := func(p *placer) bool { return p.placement.Load() == nil && (!d.began || p.release.Adopts != 0) }
	if snapshot.Partial || slices.ContainsFunc(placers, unplanned) || d.ctx.Err() != nil || !d.began && d.uninformed() {
		return time.Second
	}
	d.began = true

	common := control.Orders{Stores: d.stores.Map(), Managers: d.members(), ReportEvery: reportEvery(len(snapshot.Nodes))}
	common.Revoked, common.Generations = d.Credential.Revocations(), d.stores.Generations()
	common.LostWrites, common.UpgradedShards = lost, d.stores.UpgradedShards()
	common.SpareManagers = d.healer.round.Load().view.Spares(true)
	common.ZoneContacts = zoneContacts(snapshot.Nodes)
	versions := d.prepare(state, placers, snapshot, common.Managers)
	d.copies.update(time.Now(), state.Serving.Version, placers, snapshot.Nodes, len(common.Stores.Present()))
	d.mu.Lock()
	chores := d.assignments
	common.Recall = d.recall
	d.mu.Unlock()
	controls, closed := d.controls.Load(), d.evacuation.Load().Closed
	refuge := hasRefuge(snapshot.Nodes, controls)
	handover := handoverOf(versions, state.Serving.Version, snapshot.Nodes, func(n fleet.Node) bool { return emptying(n, controls) || closed[n.Machine.Name] })
	for _, n := range snapshot.Nodes {
		if slices.ContainsFunc(versions, func(v *dispatch) bool { return mayBeTakingFrom(n, v.common.Release, v.placement) }) {
			continue
		}
		orders := common
		orders.Stranded = n.Leaving && !refuge
		orders.Closed, orders.Copied = closed[n.Machine.Name], d.copies.orders(n.Machine.Address)
		orders.Opening, orders.Succeeded = handover.of(n)
		for _, v := range versions {
			orders.Versions = append(orders.Versions, v.orders(n.Machine, chores))
		}
		n.Order(orders)
	}
	return time.Second
}

// reportEvery is a power of two, so that it seldom changes as machines come and go.
func reportEvery(machines int) time.Duration {
	seconds := 1
	for seconds*reportsPerSecond < machines {
		seconds *= 2
	}
	return time.Duration(seconds) * time.Second
}

// prepare brings up to date what all the nodes' orders share.
func (d *dispatcher) prepare(state *rollout.State, placers []*placer, snapshot fleet.Snapshot, managers []string) []*dispatch {
	var ready []*dispatch
	var programs []*control.Program
	versions := map[control.Version]*dispatch{}
	d.mu.Lock()
	settling, round := d.driver.Settlers(state), d.driver.Leases.Round()
	d.mu.Unlock()
	sites := d.evacuate(state.Serving.Version, snapshot)
	for i, staged := range state.Versions()[:len(placers)] {
		release, placement := placers[i].release, placers[i].placement.Load()
		programs = append(programs, &release.Program)
		if placement == nil {
			continue
		}
		v := d.versions[staged.Version]
		if v == nil {
			v = &dispatch{directory: route.NewDirectory(&release.Program, &d.balancer)}
			if adopted := d.versions[release.Adopts]; adopted != nil {
				v.directory = adopted.directory
			}
			v.replacements.LongestRequest = release.Program.LongestTimeout()
			v.common = control.VersionOrders{Version: staged.Version, Release: release, Data: &schema.Policy{}}
			d.resumeRestarts(v)
		}
		policy := state.Data.Policy(staged.Version)
		policy.Users = d.tableUsers.Load().of(release.Binary)
		if staged.Version == state.Serving.Version && state.Periods != nil {
			policy.Periods, policy.Serving = state.Periods, staged.Version
		}
		if !policy.Equal(*v.common.Data) {
			v.common.Data = &policy
		}
		v.placement, v.plan, v.sweeps = placement, placement.Plan, state.Data.Sweeps(staged.Version)
		v.common.Stage, v.common.Routes = d.stageOf(staged), v.plan.Routes
		if v.common.Settle = slices.Contains(settling, staged.Version); v.common.Settle {
			v.common.Round = round
		}
		v.common.Wake, v.common.OpenWithin = state.Opening(staged)
		v.common.Urgent = staged.Stage == control.Starting && state.IsUrgent()
		if staged.Version == state.Serving.Version {
			d.balance(v.plan, snapshot)
			d.publishGateways(v, snapshot.Nodes)
		}
		d.replaceSick(v, snapshot.Nodes)
		v.directory.Locate(sites)
		v.listPeers(staged.Stage, placement.Ready, snapshot.Nodes)
		if staged.Version == state.Serving.Version {
			d.logRestarts(v)
		}
		v.spread.update(time.Now(), staged.Version, snapshot.Nodes, managers)
		versions[staged.Version], ready = v, append(ready, v)
	}
	if len(versions) < len(d.versions) {
		d.traffic.Keep(time.Now(), programs)
	}
	d.versions = versions
	d.reportConditions(placers, ready)
	return ready
}

// listPeers updates the directory, unless that can wait for a later pass.
func (v *dispatch) listPeers(stage control.Stage, ready bool, nodes []fleet.Node) {
	recent := time.Since(v.listedAt) < time.Duration(len(nodes))*listingGap
	patient := stage == control.Starting && !ready && !v.common.Urgent
	if recent && patient && v.listed == v.plan.Routes {
		return
	}
	v.listed, v.listedAt = v.plan.Routes, time.Now()
	v.directory.Update(v.plan, stage, reachable(v.common.Release, nodes))
}

func (v *dispatch) orders(node control.Machine, chores assignments) control.VersionOrders {
	orders, machine := v.common, node.Name
	orders.Slots, orders.Sources = v.plan.SlotsOf(node), v.spread.sources(machine)
	orders.Replace = v.replacements.Orders(machine)
	if v.plan.Routes != nil {
		orders.Peers, orders.Steering = v.directory.Peers(machine), v.directory.Steering(machine)
	}
	if chores.version == orders.Version {
		orders.Check, orders.Mirror = slices.Contains(chores.checkers, machine), chores.mirror
		chores.sweepers.order(&orders, machine, v.sweeps)
	}
	return orders
}

// reachable returns the machines that should be sent a version's work: those that
// are up, and any that has the last replicas of a module. A machine that has only
// lost the manager can serve until its lease ends, which beats having no replica.
func reachable(release *control.Release, nodes []fleet.Node) []route.Machine {
	machines := make([]route.Machine, 0, len(nodes))
	covered := make([]bool, len(release.Program.Modules))
	for _, up := range []bool{true, false} {
		for _, n := range nodes {
			if n.Up != up {
				continue
			}
			processes, needed := n.Of(release).Processes, up
			for _, p := range processes {
				for _, running := range p.Running {
					if i := running.Module; i >= 0 && i < len(covered) && !covered[i] {
						covered[i], needed = up, true
					}
				}
			}
			if needed {
				machines = append(machines, route.Machine{Name: n.Machine.Name, Processes: processes, Leaving: n.Leaving, Down: !n.Up})
			}
		}
	}
	return machines
}
