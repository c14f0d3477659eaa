package manager

import (
	"fmt"
	"slices"

	"github.com/placewell/placewell/internal/base/clock"
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/cluster/notice"
	"github.com/placewell/placewell/internal/manager/evacuation"
	"github.com/placewell/placewell/internal/manager/fleet"
	"github.com/placewell/placewell/internal/manager/heal"
	"github.com/placewell/placewell/internal/manager/planner"
	"github.com/placewell/placewell/internal/route"
)

// evacuate decides which zones get less than their share of the work, and returns each machine's site.
func (d *dispatcher) evacuate(serving control.Version, snapshot fleet.Snapshot) map[string]route.Site {
	var machines []evacuation.Machine
	controls := d.controls.Load()
	for _, n := range snapshot.Nodes {
		// Until a version serves there is no work to withhold, and zones are only coming up for the first time.
		if v := d.versions[serving]; serving != 0 && n.Up && !n.Leaving && !n.Shunned {
			machines = append(machines, evacuation.Machine{
				Name: n.Machine.Name, Zone: n.Machine.Zone, Cores: n.Machine.Cores, CPU: min(n.CPU, 1),
				Loss: n.RecentLoss(), Rare: n.RareLoss(), Ready: v != nil && v.readyOn(n), Overloaded: n.Overloaded,
				Drained: controls.Drains(n.Machine.Name, n.Machine.Zone),
			})
		}
	}
	plan := d.evacuator.Step(clock.Now(), machines, controls.DrainedZones)
	d.announceLossy(*d.evacuation.Swap(&plan), plan)
	sites := make(map[string]route.Site, len(snapshot.Nodes))
	for _, n := range snapshot.Nodes {
		site := route.Site{Zone: n.Machine.Zone, Withheld: plan.Withheld[n.Machine.Zone]}
		site.Unlisted = site.Withheld == 1 && site.Zone == plan.Unlisted
		if !n.Up {
			site.Withheld = 1
		}
		sites[n.Machine.Name] = site
	}
	return sites
}

// readyOn reports whether a node runs as many modules as it is told to, and its gateway can reach the others.
func (v *dispatch) readyOn(n fleet.Node) bool {
	status, missing := n.Of(v.common.Release), 0
	for _, slot := range v.plan.SlotsOf(n.Machine) {
		missing += len(slot.Modules)
	}
	for _, p := range status.Processes {
		missing -= len(p.Running)
	}
	return status.Connected && missing <= 0
}

func (d *dispatcher) announceLossy(before, now evacuation.Plan) {
	subject, evacuated := notice.Subject{Kind: "zone_lossy"}, now.Withheld[now.Lossy] > 0
	if now.Lossy != before.Lossy || len(now.Withheld) != len(before.Withheld) {
		d.Logger.Info("the zones' shares of the work change", "withheld", now.Withheld, "lossy", now.Lossy)
	}
	switch {
	case now.Lossy == "":
		d.notices.Clear(subject)
	case evacuated:
		d.notices.Raise(subject, "zone "+now.Lossy+" loses packets, so its gateways fail their health checks, and its work has moved to the others")
	default:
		d.notices.Raise(subject, "zone "+now.Lossy+" loses packets, but keeps its work, since no two other zones have room for it")
	}
}

// unfitToLead returns the managers and store servers whose zones are drained or lossy.
func (r *leaderState) unfitToLead() map[string]bool {
	unfit, drained, lossy := map[string]bool{}, r.controls.Load().DrainedZones, r.evacuation.Load().Lossy
	for address, s := range r.healer.round.Load().view.Servers {
		if s.Zone != "" && (s.Zone == lossy || slices.Contains(drained, s.Zone)) {
			unfit[address] = true
		}
	}
	return unfit
}

// leaveDrainedZone hands the managers' lead to another zone, if this manager's is drained. It stays in a
// lossy zone, since no request waits for it, and its successor would have to find the loss again.
func (r *leaderState) leaveDrainedZone(view heal.View) {
	drained := func(address string) bool {
		return slices.Contains(r.controls.Load().DrainedZones, view.Servers[address].Zone)
	}
	if r.cutting() || !drained(r.Address) {
		return
	}
	for _, m := range view.Groups[0].Members {
		if m.Healthy && !drained(m.Address) && r.group.HandOver(m.Address) == nil {
			r.Logger.Info("handing over the lead, since this zone is drained", "to", m.Address)
			return
		}
	}
}

// checkZoneDrain refuses to drain a zone that does not exist.
func (r *leaderState) checkZoneDrain(zone string) error {
	exists := slices.ContainsFunc(r.awaitFleet(r.ctx).Nodes, func(n fleet.Node) bool { return n.Machine.Zone == zone })
	for _, s := range r.healer.round.Load().view.Servers {
		exists = exists || s.Zone == zone
	}
	if !exists {
		return fmt.Errorf("no machine or server is in a zone named %q", zone)
	}
	return nil
}

// zoneContacts chooses Orders.ZoneContacts. Nodes that are up come first. The others count
// too, since a leader that is cut off with its zone finds all the rest down.
func zoneContacts(nodes []fleet.Node) map[string]string {
	const mostZones = 4
	contacts := map[string]string{}
	for _, up := range []bool{true, false} {
		for _, n := range nodes {
			if zone := n.Machine.Zone; n.Up == up && zone != "" && contacts[zone] == "" && len(contacts) < mostZones {
				contacts[zone] = n.Machine.Address
			}
		}
	}
	return contacts
}

// withGroups completes the planner's forecast, which knows only the machines, with the managers and the shards.
// It returns nil until a new leader has asked those for their zones.
func withGroups(machines *planner.ZoneLoss, view heal.View) *planner.ZoneLoss {
	if machines == nil || len(view.Groups) == 0 {
		return nil
	}
	for _, g := range view.Groups {
		if zone, down := view.FatalZone(g); zone != "" {
			return &planner.ZoneLoss{Zone: zone, Stops: groupName(g), MembersDown: down, Members: len(g.Members), CPU: machines.CPU, MachinesNeeded: machines.MachinesNeeded}
		}
	}
	return machines
}
