package fault

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/placewell/placewell/internal/trial/local"
	"github.com/placewell/placewell/internal/trial/workload"
)

// usualZones is the fewest zones of which any one can be lost.
const usualZones = 3

// ZonesFor returns the number of zones that was asked for. If that is 0, it is the number that the workload needs.
func ZonesFor(w *workload.Workload, asked int) int {
	if asked == 0 && w.StrikesZones() {
		return usualZones
	}
	return asked
}

func checkZones(w *workload.Workload, o local.Options) error {
	switch {
	case o.Zones == 0:
		return nil
	case o.Zones < usualZones || o.Zones > o.Machines:
		return fmt.Errorf("--zones is %d, but must be at least %d, and no more than the %d machines", o.Zones, usualZones, o.Machines)
	case o.Managers < usualZones:
		return fmt.Errorf("zones need at least %d managers", usualZones)
	case len(o.Postgres) > 0 && w.StrikesZones():
		return errors.New("a fault cannot strike a zone with --postgres, since the trial does not run the databases")
	}
	return nil
}

// chooseZones returns every member of the target's zones. Each zone has a machine.
func (in *Injector) chooseZones(ctx context.Context, t workload.Target) (members []*local.Member, err error) {
	var samples []*local.Member // one member of each chosen zone
	if t.Kind == workload.LeaderZone {
		samples, err = in.leadingManager(ctx)
	} else {
		for _, m := range in.Cluster.Machines {
			if !sharesZone(m, samples) {
				samples = append(samples, m)
			}
		}
		samples = in.draw(samples, t)
	}
	return slices.DeleteFunc(in.Cluster.Members(), func(m *local.Member) bool { return !sharesZone(m, samples) }), err
}

func sharesZone(m *local.Member, others []*local.Member) bool {
	return slices.ContainsFunc(others, func(other *local.Member) bool { return other.Zone == m.Zone })
}
