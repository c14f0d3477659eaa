//go:build scenarios

package scenario

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/admin"
	"github.com/placewell/placewell/internal/local"
	"github.com/placewell/placewell/internal/must"
	"github.com/placewell/placewell/internal/trial"
	"github.com/placewell/placewell/internal/trial/fault"
	"github.com/placewell/placewell/internal/trial/operator"
	"github.com/placewell/placewell/internal/trial/report"
	"github.com/placewell/placewell/internal/trial/synth"
	"github.com/placewell/placewell/internal/trial/workload"
)

type object = map[string]any

func rolloutAt(seconds float64, schema string) object {
	return object{"at_s": seconds, "do": workload.Rollout, "schema": schema}
}

// edited returns a committed workload with other events, and one phase at load 1.
func edited(t testing.TB, name string, seconds float64, events []object) (w object) {
	must.Pass(t, json.Unmarshal(must.Have(os.ReadFile("../../workloads/"+name+".json"))(t), &w))
	traffic := w["traffic"].(object)
	mix := traffic["phases"].([]any)[0].(object)["mix"]
	traffic["phases"], w["events"] = []object{{"seconds": seconds, "load": 1, "mix": mix}}, events
	return w
}

// newTrial returns a strict, audited trial of the fault workloads' program.
func newTrial(t *testing.T, seconds float64, events ...object) *trial.Local {
	t.Parallel()
	return newLoneTrial(t, seconds, events...)
}

// newLoneTrial is newTrial for a test that no other may run beside.
func newLoneTrial(t *testing.T, seconds float64, events ...object) *trial.Local {
	if testing.Short() {
		t.Skip("it takes minutes")
	}
	w := edited(t, "faults-short", seconds, events)
	w["modules"].([]any)[0].(object)["start_ms"] = 2000 // so that a script can strike while green starts
	return onCluster(t, trial.Settings{File: must.Have(json.Marshal(w))(t), Machines: 6, MemoryScale: 1, Audit: true})
}

func onCluster(t testing.TB, s trial.Settings) *trial.Local {
	s.TimeScale, s.Seed, s.Strict = 1, 1, true
	dir, release, err := local.TempDir("placewell-trial-")
	must.Pass(t, err)
	l := &trial.Local{Settings: s, Managers: 5, Shards: 1, Dir: dir, Network: network, Out: t.Output()}
	t.Cleanup(func() { keepIfFailed(t, l.Logs(), dir); release() })
	return l
}

func judge(t testing.TB, l *trial.Local, script func(context.Context, *fault.Injector) error) *report.Report {
	l.Script = script
	must.Pass(t, l.Compile(t.Context()))
	r := must.Have(l.Run(t.Context()))(t)
	if r.Print(l.Out); r.Violations > 0 || r.Behind != "" {
		t.Fail()
	}
	return r
}

// The moments of a rollout that are no states: before its command, and just
// before its cut is logged.
const atCommand, atCut = "command", "cut"

// reach returns when a version's rollout is at a step. It fails if that was missed.
func reach(ctx context.Context, in *fault.Injector, version uint64, step string) error {
	switch step {
	case atCommand:
		return nil
	case atCut:
		reason, err := awaitState(ctx, in, version, admin.Scheduled)
		if err != nil {
			return err
		}
		notice, err := time.ParseDuration(regexp.MustCompile(`[\d.]+s\b`).FindString(reason))
		// The cut is logged 300 ms early, and the news of it was up to as much late.
		return errors.Join(err, synth.Sleep(ctx, notice-700*time.Millisecond))
	}
	_, err := awaitState(ctx, in, version, step)
	return err
}

func awaitState(ctx context.Context, in *fault.Injector, version uint64, want string) (reason string, err error) {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Minute)
	defer cancel()
	order, state := []string{"", admin.Queued, admin.Starting, admin.Scheduled, admin.Draining, admin.Done, admin.Dropped}, ""
	_, err = in.Operator.Await(ctx, func(s *operator.Status) bool {
		for _, r := range s.Rollouts {
			if r.Version == version {
				state, reason = r.State, r.Reason
			}
		}
		return slices.Index(order, state) >= slices.Index(order, want)
	})
	if state != want {
		return "", errors.Join(fmt.Errorf("version %d is %s (%s), not %s", version, state, reason, want), err)
	}
	return reason, nil
}

// allDone fails the test unless every rollout finished.
func allDone(t *testing.T, r *report.Report) {
	for _, rollout := range r.Rollouts {
		if rollout.Error != "" {
			t.Errorf("version %d: %s", rollout.Version, rollout.Error)
		}
	}
}
