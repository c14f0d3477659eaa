//go:build scenarios

package scenario

import (
	"context"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/trial/check"
	"github.com/placewell/placewell/internal/trial/fault"
	"github.com/placewell/placewell/internal/trial/synth"
	"github.com/placewell/placewell/internal/trial/workload"
)

// The checker is told of one killed machine, while another dies behind its back.
func TestAFailureAwayFromTheStruckMachineIsCaught(t *testing.T) {
	l := newTrial(t, 12)
	l.Script = func(ctx context.Context, in *fault.Injector) error {
		if err := synth.Sleep(ctx, 5*time.Second); err != nil {
			return err
		}
		return in.Blame(workload.Kill, in.Cluster.Machines[:1], func() error {
			if err := synth.Sleep(ctx, 2*time.Second); err != nil {
				return err
			}
			in.Cluster.Machines[1].Kill()
			return in.Cluster.Machines[1].Start()
		})
	}
	must.Pass(t, l.Compile(t.Context()))
	r := must.Have(l.Run(t.Context()))(t)
	r.Print(l.Out)
	if caught := r.Broken[check.OnlyTouched]; caught == nil || int64(caught.Count) != r.Faults[0].Untouched ||
		caught.Count != r.Violations {
		t.Error("the requests that touched only the second machine should be all the violations, and there should be some")
	}
}
