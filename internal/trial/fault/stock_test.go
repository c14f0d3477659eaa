package fault

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/testing/bubble"
	"github.com/placewell/placewell/internal/trial/history"
	"github.com/placewell/placewell/internal/trial/local"
	"github.com/placewell/placewell/internal/trial/operator"
	"github.com/placewell/placewell/internal/trial/workload"
)

// unstarted returns the injector of a cluster that has no processes.
func unstarted(t *testing.T) *Injector {
	members := func(kind string, n int) (list []*local.Member) {
		for i := range n {
			list = append(list, &local.Member{Name: fmt.Sprint(kind, i), Gateway: fmt.Sprint("g", i)})
		}
		return list
	}
	in := &Injector{
		Workload: &workload.Workload{Machine: workload.Machine{ModuleMemoryMiB: 1}, Modules: []*workload.Module{{MemoryMiB: 1.5}}},
		Cluster: &local.Cluster{
			Managers: members("manager", 5),
			Shards:   [][]*local.Member{members("store", 3)}, Machines: members("machine", 2),
		},
		Operator: &operator.Operator{Say: t.Logf},
		origin:   time.Now(),
	}
	if err := in.Prepare(); err != nil {
		t.Fatal(err)
	}
	return in
}

func TestEveryMachineIsCutOffWhileTheManagersHaveNoMajority(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		in := unstarted(t)
		for _, step := range []func(){
			func() { in.change(in.Cluster.Managers[:2], func(s *state) { s.down++ }) },
			func() { in.change(in.Cluster.Machines[:1], func(s *state) { s.cut++ }) },
			func() { in.change(in.Cluster.Managers[2:3], func(s *state) { s.paused++ }) },
			func() { in.change(in.Cluster.Managers[:1], func(s *state) { s.down-- }) },
			func() { in.change(in.Cluster.Machines[:1], func(s *state) { s.cut-- }) },
		} {
			time.Sleep(time.Second)
			step()
		}
		if got, want := fmt.Sprint(in.cutOffs, in.beyond), "[{g0 0 2s 5s} {g1 0 3s 4s}]"; got != want {
			t.Errorf("got %s, want %s", got, want)
		}
	})
}

func TestOnlyLastingLossesExcuseRecovery(t *testing.T) {
	lose, restart := func(s *state) { s.down, s.lost = 1, true }, func(s *state) { s.down = 1 }
	for want, strike := range map[string]func(*Injector, *local.Cluster){
		"": func(in *Injector, c *local.Cluster) {
			in.change(c.Managers[:2], lose)
			in.change(c.Shards[0], restart)
			in.change(c.Machines, restart)
		},
		"manager0 lost its majority": func(in *Injector, c *local.Cluster) { in.change(c.Managers[:3], lose) },
		"store0 has a dead replica": func(in *Injector, c *local.Cluster) {
			in.change(c.Shards[0][:1], lose)
			in.change(c.Shards[0][1:2], restart)
		},
		"do not fit": func(in *Injector, c *local.Cluster) { in.change(c.Machines[:1], lose) },
	} {
		in := unstarted(t)
		if strike(in, in.Cluster); !strings.Contains(in.beyond, want) || want == "" && in.beyond != "" {
			t.Errorf("got %q, want %q", in.beyond, want)
		}
	}
}

func TestOnlyALostMinorityIsTolerated(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		in := unstarted(t)
		c := in.Cluster
		for _, step := range []struct {
			after   time.Duration
			members []*local.Member
		}{
			{0, c.Managers[:2]},
			{0, c.Shards[0][:1]},
			{0, c.Machines[:1]},
			{time.Minute, c.Managers[:3]},
			{time.Minute, c.Shards[0][:1]},
			{time.Second, c.Shards[0][1:2]}, // the last one may not be trusted yet
		} {
			time.Sleep(step.after)
			if err := in.Hold(t.Context(), "other", time.Second, step.members...); err != nil {
				t.Fatal(err)
			}
		}
		var timeline history.Timeline
		in.Record(&timeline)
		for i, f := range timeline.Faults {
			if f.Tolerated != (i < 2) {
				t.Errorf("fault %d: %+v", i, f)
			}
		}
	})
}
