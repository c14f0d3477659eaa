package manager

import (
	"time"

	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/cluster/notice"
	"github.com/placewell/placewell/internal/manager/fleet"
	"github.com/placewell/placewell/internal/route"
)

// balance shows the balancer the machines' CPU and loss, grouped by their home shapes in the serving
// version's plan, once for each period's reports.
func (d *dispatcher) balance(plan control.Plan, snapshot fleet.Snapshot) {
	if plan.Routes == nil || time.Since(d.balanced) < reportEvery(len(snapshot.Nodes)) {
		return
	}
	d.balanced = time.Now()
	groups := make([][]route.Usage, len(plan.Routes.Shapes))
	withheld := d.evacuation.Load().Withheld
	for _, n := range snapshot.Nodes {
		if withheld[n.Machine.Zone] > 0 {
			continue // It is idle on purpose.
		}
		if slots := plan.Slots[n.Machine.Name]; n.Up && n.CPU > 0 && len(slots) > 0 && slots[0].Shape != control.NoShape {
			usage := route.Usage{Machine: n.Machine.Name, Zone: n.Machine.Zone, CPU: min(n.CPU, 1), Loss: n.Loss, Steal: n.Steal()}
			groups[slots[0].Shape] = append(groups[slots[0].Shape], usage)
		}
	}
	conditions := map[notice.Subject]string{}
	for _, machine := range d.balancer.Observe(groups) {
		conditions[notice.Subject{Kind: "packet_loss", Machine: machine}] = "it loses far more packets than the other machines, so calls avoid it"
	}
	d.lossy.Set(&d.notices, conditions)
	for _, n := range snapshot.Nodes {
		if !n.Up {
			d.balancer.SlowStart(n.Machine.Name)
		}
	}
}
