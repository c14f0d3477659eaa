//go:build scenarios

package scenario

import (
	"context"
	"encoding/json"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/manager/admin"
	"github.com/placewell/placewell/internal/trial/fault"
	"github.com/placewell/placewell/internal/trial/report"
	"github.com/placewell/placewell/internal/trial/synth"
	"github.com/placewell/placewell/internal/trial/workload"
)

const calm, burst, retries = 8, 35, 12 // seconds

// Requests wait at the gateways through a cut and the loss of a machine. Any may be
// refused, but none may run twice, on the old version too late, or after its refusal.
// Their connections take most of the process's descriptors, so it runs alone.
func TestCutAndLostMachineInAnOverload(t *testing.T) {
	deploy := rolloutAt(calm+2, workload.Convertible)
	deploy["urgent"] = true
	r, verdict := throughAnOverload(t, deploy)
	rollout := r.Rollouts[0]
	if rollout.At+rollout.ToCut > calm+burst {
		t.Error("the cut was not made in an overload")
	}
	// A version that loses most of its requests must be neither called good nor blamed for the overload.
	// A watch may outlast the overload, and only then can it see the version serve well.
	doubted, recovered := strings.Contains(rollout.Error, "serves, but could not be called good"), verdict == "" && rollout.Error == ""
	if !doubted && !recovered {
		t.Errorf("the verdict in the overload was %q, and the deploy did not end in doubt: %+v", verdict, rollout)
	}
}

func TestADeployWaitsOutAnOverload(t *testing.T) {
	r, _ := throughAnOverload(t, rolloutAt(calm+2, workload.Convertible))
	if rollout := r.Rollouts[0]; rollout.Error != "" || !(rollout.At+rollout.ToCut > calm+burst) {
		t.Errorf("the overload ended at %d s, and the rollout was %+v", calm+burst, rollout)
	}
}

// throughAnOverload runs a deploy while far too many requests come, and a machine is lost.
// It also returns the verdict that the version had when the overload ended, if any.
func throughAnOverload(t *testing.T, deploy object) (_ *report.Report, verdict string) {
	l := newLoneTrial(t, 0, deploy)
	var w object
	must.Pass(t, json.Unmarshal(l.File, &w))
	w["modules"].([]any)[1].(object)["methods"].([]any)[0].(object)["cpu_us"] = 8000 // every request calls it
	traffic := w["traffic"].(object)
	mix := traffic["phases"].([]any)[0].(object)["mix"]
	traffic["phases"] = []object{
		{"seconds": calm, "load": 0.1, "mix": mix}, {"seconds": burst, "load": 1, "mix": mix}, {"seconds": 35, "load": 0.1, "mix": mix},
	}
	l.File, l.Machines, l.Rate, l.Seed = must.Have(json.Marshal(w))(t), 4, 1000, 50913
	r := judge(t, l, func(ctx context.Context, in *fault.Injector) error {
		until := func(seconds time.Duration) error { return synth.Sleep(ctx, seconds*time.Second-in.Now()) }
		if err := until(calm); err != nil {
			return err
		}
		return in.Blame("overload", in.Cluster.Members(), func() error {
			if err := errors.Join(until(calm+10), in.Hold(ctx, workload.Kill, 3*time.Second, in.Cluster.Machines[0]), until(calm+burst)); err != nil {
				return err
			}
			var history []admin.Rollout
			text, err := in.Cluster.Run(ctx, "history", "--json")
			if err := errors.Join(err, json.Unmarshal(text, &history)); err != nil {
				return err
			}
			if len(history) > 1 {
				verdict = history[1].Verdict
			}
			return until(calm + burst + retries)
		})
	})
	if r.NotDone < r.Requests/10 {
		t.Error("there was no overload")
	}
	return r, verdict
}
