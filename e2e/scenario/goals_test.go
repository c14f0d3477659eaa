//go:build scenarios

package scenario

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/manager/admin"
	"github.com/placewell/placewell/internal/trial"
	"github.com/placewell/placewell/internal/trial/check"
	"github.com/placewell/placewell/internal/trial/fault"
	"github.com/placewell/placewell/internal/trial/history"
	"github.com/placewell/placewell/internal/trial/local"
	"github.com/placewell/placewell/internal/trial/synth"
	"github.com/placewell/placewell/internal/trial/workload"
)

const (
	// The first placement knows nothing of the traffic, so that starts low for ramp seconds.
	ramp = 16
	// A request that takes longer than hurt has waited for something that was struck.
	hurt = 250 * time.Millisecond
	// Most blows last for brief. One that outlasts a caller's patience makes its calls fail.
	brief, outlast = 3500 * time.Millisecond, 10 * time.Second
	// rest is the time from the end of a blow to the next.
	rest = 3500 * time.Millisecond
)

type blow struct {
	do, whom string
	hold     time.Duration
}

func (b blow) members(ctx context.Context, in *fault.Injector) ([]*local.Member, error) {
	c, group := in.Cluster, in.Cluster.Managers
	if i := slices.IndexFunc(c.Machines, func(m *local.Member) bool { return m.Name == b.whom }); i >= 0 {
		return c.Machines[i : i+1], nil
	}
	if strings.HasPrefix(b.whom, "store") {
		group = c.Shards[0]
	}
	leader, err := in.Leader(ctx, group)
	follower := group[(slices.Index(group, leader)+1)%len(group)]
	switch b.whom {
	case "two-managers":
		return []*local.Member{leader, follower}, err
	case "store-follower":
		return []*local.Member{follower}, err
	}
	return []*local.Member{leader}, err
}

// larkspur returns a trial of that workload, which is at its peak from ramp on.
func larkspur(b *testing.B, s trial.Settings, seconds float64, events ...object) *trial.Local {
	w := edited(b, "larkspur", seconds-ramp, events)
	traffic := w["traffic"].(object)
	peak := traffic["phases"].([]object)[0]
	traffic["phases"] = []object{{"seconds": ramp, "load": 0.25, "mix": peak["mix"]}, peak}
	s.File = must.Get(json.Marshal(w))
	l := onCluster(b, s)
	l.History, l.Out = filepath.Join(l.Dir, "history"), os.Stdout
	return l
}

// BenchmarkLosses strikes 12 machines at Larkspur's peak load, and prints what each blow cost.
func BenchmarkLosses(b *testing.B) {
	blows := []blow{
		{workload.Kill, "two-managers", brief}, {workload.Pause, "leader", brief}, {workload.Partition, "leader", brief},
		{workload.Pause, "store-follower", brief}, {workload.Kill, "store-leader", brief},
		{workload.Pause, "store-leader", brief}, {workload.Partition, "store-leader", brief},
		{workload.Kill, "machine1", brief}, {workload.Pause, "machine2", brief},
		{workload.Kill, "machine3", brief}, {workload.Partition, "machine4", outlast},
	}
	times := []time.Duration{30 * time.Second}
	for i, blow := range blows {
		times = append(times, times[i]+blow.hold+rest)
	}
	l := larkspur(b, trial.Settings{Machines: 12, MemoryScale: 0.05}, times[len(blows)].Seconds())
	var gateways []string
	r := judge(b, l, func(ctx context.Context, in *fault.Injector) error {
		for i, blow := range blows {
			if err := synth.Sleep(ctx, times[i]-in.Now()); err != nil {
				return err
			}
			members, err := blow.members(ctx, in)
			if err != nil {
				return err
			}
			gateways = append(gateways, members[0].Gateway)
			if err := errors.Join(in.Hold(ctx, blow.do, blow.hold, members...), in.AwaitReplicas(ctx, check.Recovery)); err != nil {
				return err
			}
		}
		return nil
	})
	attempts := readHistory(b, l.History)
	for i, blow := range blows {
		f := r.Faults[i]
		fmt.Printf("goal: %s %s: %d not done, %d of them untouched; %s\n", blow.do, blow.whom, f.NotDone, f.Untouched,
			cost(attempts, workload.Seconds(float64(f.At)), blow.hold, gateways[i]))
	}
}

// BenchmarkCutWithoutAMachine cuts off one machine of 100 through each of two
// rollouts: from before its cut is scheduled, and from just before that cut.
func BenchmarkCutWithoutAMachine(b *testing.B) {
	l := larkspur(b, trial.Settings{Machines: 100, Rate: 1500, MemoryScale: 0.02}, 120, rolloutAt(20, workload.Same), rolloutAt(70, workload.Same))
	r := judge(b, l, func(ctx context.Context, in *fault.Injector) error {
		for i, step := range []string{admin.Starting, atCut} {
			version := uint64(2 + i)
			if err := reach(ctx, in, version, step); err != nil {
				return err
			}
			if err := in.Blame(workload.Partition, in.Cluster.Machines[i:i+1], func() error { return reach(ctx, in, version, admin.Done) }); err != nil {
				return err
			}
		}
		return nil
	})
	for i, rollout := range r.Rollouts {
		f, cut := r.Faults[i], rollout.At+rollout.ToCut
		if !(f.At < cut && cut < f.Healed && int(cut)+1 < len(r.Seconds)) {
			b.Error("the cut was not made under load while the machine was cut off")
		}
		fmt.Printf("goal: cut %.1f s after a machine was cut off: held %v ms; %d not done, %d of them untouched\n", cut-f.At, rollout.MaxHold, f.NotDone, f.Untouched)
	}
}

func readHistory(t testing.TB, path string) (lines []history.Line) {
	file := must.Have(os.Open(path))(t)
	defer file.Close()
	for decoder := json.NewDecoder(file); decoder.More(); {
		var line history.Line
		must.Pass(t, decoder.Decode(&line))
		lines = append(lines, line)
	}
	return lines
}

// cost describes the requests around a blow, but for those of the 2-second route.
// Those that a client sent to the struck machine's own gateway are left out too: to
// avoid it is the balancer's job.
func cost(attempts []history.Line, at, hold time.Duration, struck string) string {
	var lastFailed, lastSlow, slowest time.Duration
	before, after, leftOut := check.Histogram{}, check.Histogram{}, map[string]bool{}
	for i, a := range attempts {
		since, took := time.Duration(a.Due)-at, time.Duration(a.Ended-a.Due)
		if a.Probe || a.Route == "charter" || since < -2*time.Second || since >= hold {
			continue
		}
		retried := i+1 < len(attempts) && attempts[i+1].ID == a.ID && !attempts[i+1].Probe // a request's attempts are together
		if leftOut[a.ID] = leftOut[a.ID] || a.Gateway == struck && a.Outcome != history.Running && a.Original == 0; leftOut[a.ID] || retried {
			continue
		}
		if a.Outcome != history.Done {
			lastFailed, took = max(lastFailed, since), time.Hour
		} else if slowest = max(slowest, took); took > hurt {
			lastSlow = max(lastSlow, since)
		}
		switch {
		case a.Route != "book":
		case since < -250*time.Millisecond:
			before.Add(took)
		case since >= 2*time.Second:
			after.Add(took)
		}
	}
	return fmt.Sprintf("last failed +%d ms, last slow +%d ms, slowest %d ms, booking p99 %.0f ms before and %.0f from +2 s",
		lastFailed.Milliseconds(), lastSlow.Milliseconds(), slowest.Milliseconds(), before.Quantile(0.99), after.Quantile(0.99))
}
