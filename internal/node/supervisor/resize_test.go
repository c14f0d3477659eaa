package supervisor

import (
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/node/supervisor/budget"
	"github.com/placewell/placewell/internal/node/supervisor/reserve"
	"github.com/placewell/placewell/internal/testing/bubble"
)

func TestAStepOfMemoryWaitsForTheBudgetButNotForEver(t *testing.T) {
	for name, c := range map[string]struct {
		stage control.Stage
		bytes int64
		want  time.Duration
	}{
		"starting": {control.Starting, 4 << 20, startingStop},
		"leaving":  {control.Standby, -8 << 20, leavingStop},
		"draining": {control.Draining, 4 << 20, 0},
	} {
		bubble.Test(t, func(t *testing.T) {
			p := &process{cmd: &exec.Cmd{Process: &os.Process{Pid: os.Getpid()}}, channel: &channel{}}
			v := &version{ctx: t.Context(), orders: control.VersionOrders{Version: 1, Stage: c.stage, Release: &control.Release{}}}
			v.slots = map[string]*slot{"main": {version: v, process: p, ctx: t.Context()}}
			s := &Supervisor{
				versions: map[control.Version]*version{1: v},
				orders:   control.Orders{Versions: make([]control.VersionOrders, 2)},
				budget:   budget.New(1, 1, func() budget.Sample { return budget.Sample{Held: true} }),
				reserve:  reserve.New(reserve.Config{}),
			}
			time.Sleep(time.Minute) // The budget then sees that the machine is overloaded.
			s.noteLeaving(v)
			began := time.Now()
			s.resizeHeap(t.Context(), p, c.bytes)
			if took := time.Since(began); took != c.want {
				t.Errorf("a %s process waited %v, want %v", name, took, c.want)
			}
		})
	}
}
