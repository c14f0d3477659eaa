package manager

import (
	"testing"
	"time"

	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/manager/fleet"
	"github.com/placewell/placewell/internal/route"
	"github.com/placewell/placewell/internal/testing/bubble"
)

func TestOnlyAVersionThatCanWaitHearsLateOfANewPeer(t *testing.T) {
	for name, c := range map[string]struct {
		stage                    control.Stage
		ready, urgent, replanned bool
		after                    time.Duration
		want                     int
	}{
		"starting":    {stage: control.Starting},
		"a gap later": {stage: control.Starting, after: listingGap, want: 1},
		"ready":       {stage: control.Starting, ready: true, want: 1},
		"urgent":      {stage: control.Starting, urgent: true, want: 1},
		"replanned":   {stage: control.Starting, replanned: true, want: 1},
		"serving":     {stage: control.Serving, want: 1},
	} {
		bubble.Test(t, func(t *testing.T) {
			release := &control.Release{Version: 2, Program: control.Program{Modules: make([]control.Module, 1)}}
			v := &dispatch{directory: route.NewDirectory(&release.Program, new(route.Balancer))}
			v.common = control.VersionOrders{Version: 2, Release: release, Urgent: c.urgent}
			v.plan.Routes = &control.Routes{Shapes: []control.Shape{{Modules: []int{0}}}}
			v.plan.Slots = map[string][]control.Slot{"a": {{Name: "main", Modules: []int{0}}}}
			status := &control.Status{Machine: control.Machine{Name: "a"}}
			nodes := []fleet.Node{{Status: status, Up: true}}
			v.listPeers(c.stage, c.ready, nodes)

			process := control.ProcessStatus{Slot: "main", Incarnation: 7, Running: make([]control.ModuleStatus, 1)}
			status.Versions = []control.VersionStatus{{Version: 2, Processes: []control.ProcessStatus{process}}}
			if c.replanned {
				v.plan.Routes = new(*v.plan.Routes)
			}
			time.Sleep(c.after)
			v.listPeers(c.stage, c.ready, nodes)
			if peers := v.directory.Peers("b").ByShape[0]; len(peers) != c.want {
				t.Errorf("%s: the peers are %v, want %d", name, peers, c.want)
			}
		})
	}
}
