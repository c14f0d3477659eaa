package manager_test

import (
	"math"
	"reflect"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/manager/admin"
	"github.com/placewell/placewell/internal/manager/finder"
	"github.com/placewell/placewell/internal/manager/fleet"
	"github.com/placewell/placewell/internal/transport/pki"
	"github.com/placewell/placewell/internal/transport/rpc"
)

// Statuses and reports hold indexes that a user's process wrote. One that could
// crash a leader would crash each successor too.
func TestNonsenseFromANodeStopsNothing(t *testing.T) {
	simulate(t, func(t *testing.T) {
		c := startCluster(t, 1, 2, shortLease)
		c.deploy("b1", build(12, ""))
		wait := c.begin("b2", build(12, ""))
		conn := must(c.nodeDialer.Dial(t.Context(), c.addresses[0], rpc.Target{Role: pki.Manager, Service: control.FleetService}))(t)
		defer conn.Close()
		left := false

		config := rapid.MakeConfig{Types: map[reflect.Type]*rapid.Generator[any]{
			reflect.TypeFor[int]():     rapid.OneOf(rapid.IntRange(-3, 14), rapid.Int()).AsAny(),
			reflect.TypeFor[uint64]():  rapid.OneOf(rapid.Uint64Range(0, 2), rapid.Uint64()).AsAny(),
			reflect.TypeFor[float64](): rapid.SampledFrom([]float64{-1, 0, 1, math.Inf(1), math.NaN()}).AsAny(),
			reflect.TypeFor[string]():  rapid.SampledFrom([]string{"", "n0", "0", "\xff"}).AsAny(),
		}}
		statuses, reports := rapid.MakeCustom[control.Status](config), rapid.MakeCustom[control.Report](config)
		for seed := range 200 {
			status := statuses.Example(seed)
			status.Machine.Name, status.Machine.Incarnation = "odd", 1
			_, err := control.TellStatus.Call(t.Context(), conn, status)
			if left && err != nil && strings.Contains(err.Error(), fleet.ErrReplaced.Error()) {
				// A machine that says it is leaving and then falls silent is forgotten. Like a node, it begins a new session.
				must(finder.OpLeader.Call(t.Context(), conn, finder.Leadership{}))(t)
				_, err = control.TellStatus.Call(t.Context(), conn, status)
				left = false
			}
			if err != nil {
				t.Fatal(err)
			}
			left = left || status.Leaving // Forgetting follows a commit, which may take as long as several statuses.
			must(control.SendReport.Call(t.Context(), conn, reports.Example(seed)))(t)
			time.Sleep(10 * time.Millisecond) // for the leader's jobs to look at it
			c.status()
			must(c.Dashboard(t.Context(), ""))(t)
			_, _ = c.Explain(t.Context(), "m1") // it may not be placed just now
		}
		conn.Close()
		wait() // it is dropped if the nonsense said that it crashes
		c.equal(c.deploy("b3", build(12, "")).State, admin.Done)
		c.allAdmit(3)
	})
}
