//go:build scenarios

package scenario

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/cluster/enrol"
	"github.com/placewell/placewell/internal/manager/admin"
	"github.com/placewell/placewell/internal/transport/pki"
	"github.com/placewell/placewell/internal/transport/rpc"
	"github.com/placewell/placewell/internal/trial"
	"github.com/placewell/placewell/internal/trial/fault"
	"github.com/placewell/placewell/internal/trial/local"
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
		// The cut is logged 150 ms after it is scheduled.
		return errors.Join(awaitState(ctx, in, version, admin.Scheduled), synth.Sleep(ctx, 50*time.Millisecond))
	}
	return awaitState(ctx, in, version, step)
}

// awaitState asks the leader directly, since a state may be over before a command could start.
func awaitState(ctx context.Context, in *fault.Injector, version uint64, want string) error {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Minute)
	defer cancel()
	file, err := enrol.Load(in.Cluster.Credential(), pki.Admin)
	if err != nil {
		return err
	}
	credential, err := file.Credential()
	if err != nil {
		return err
	}
	managers := &admin.Client{Dialer: &rpc.Dialer{Credential: credential}, Managers: file.Managers}
	defer managers.Close()
	order := []string{"", admin.Queued, admin.Starting, admin.Scheduled, admin.Draining, admin.Done, admin.Dropped}
	var r admin.Rollout
	for slices.Index(order, r.State) < slices.Index(order, want) && synth.Sleep(ctx, 10*time.Millisecond) == nil {
		var history []admin.Rollout
		history, err = managers.History(ctx)
		if i := slices.IndexFunc(history, func(r admin.Rollout) bool { return r.Version == version }); i >= 0 {
			r = history[i]
		}
	}
	if r.State != want {
		return errors.Join(fmt.Errorf("version %d is %s (%s), not %s", version, r.State, r.Reason, want), err)
	}
	return nil
}

// allDone fails the test unless every rollout finished.
func allDone(t *testing.T, r *report.Report) {
	for _, rollout := range r.Rollouts {
		if rollout.Error != "" {
			t.Errorf("version %d: %s", rollout.Version, rollout.Error)
		}
	}
}
