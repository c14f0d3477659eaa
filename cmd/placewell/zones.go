package main

import (
	"context"
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/placewell/placewell/internal/manager/admin"
)

func showZones(out io.Writer, s admin.Status) {
	if s.ZoneLoss != nil {
		fleet := "the fleet"
		if len(s.ZonesOut()) > 0 {
			fleet = "what is left of the fleet"
		}
		fmt.Fprintln(out, "zones    ", fleet, printable(s.ZoneLoss.String()))
	}
	for _, zone := range slices.Sorted(maps.Keys(s.Withheld)) {
		fmt.Fprintf(out, "zones     %s gets %.0f%% of its share of the work\n", printable(zone), 100*(1-s.Withheld[zone]))
	}
}

func (o operator) drainZone(ctx context.Context, zone string, on bool) (admin.Controls, error) {
	controls, err := o.DrainZone(ctx, zone, on)
	if err != nil || !on {
		return controls, err
	}
	var shown string
	return controls, o.awaitDrained(ctx, func(s admin.Status) (bool, error) {
		if !slices.Contains(s.Controls.DrainedZones, zone) {
			return false, fmt.Errorf("the drain of zone %s has been undone", zone)
		}
		// A machine whose lease has ended does no work, and gets none if it returns. A new leader has yet to hear the zone of a silent one.
		working := func(m admin.Machine) bool {
			return m.State == admin.MachineSilent || m.Zone == zone && m.State != admin.MachineDrained && m.State != admin.MachineExpired
		}
		if slices.ContainsFunc(s.Machines, working) {
			return false, nil
		}
		whole, err := o.clusterStatus(ctx)
		if err != nil {
			return false, err
		}
		leader, err := whole.leaderIn(zone)
		if leader != "" && leader != shown {
			shown = leader
			fmt.Fprintln(o.out, "waiting:", leader, "hands over its lead once enough of its group is healthy")
		}
		return leader == "", err
	})
}

// leaderIn returns a leader that is in a zone, or "". It returns an error if that one's lead has nowhere to go.
func (s clusterStatus) leaderIn(zone string) (address string, _ error) {
	for _, group := range s.groups() {
		at := slices.IndexFunc(group, func(r admin.Replica) bool { return r.State == "leader" && r.Zone == zone })
		if at < 0 {
			continue
		}
		if !slices.ContainsFunc(group, func(r admin.Replica) bool { return !slices.Contains(s.Controls.DrainedZones, r.Zone) }) {
			return "", fmt.Errorf("the machines of zone %s are drained, but %s still leads, since its whole group is in drained zones", zone, group[at].Address)
		}
		return group[at].Address, nil
	}
	return "", nil
}
