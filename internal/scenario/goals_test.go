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
	"testing"
	"time"

	"github.com/placewell/placewell/internal/local"
	"github.com/placewell/placewell/internal/must"
	"github.com/placewell/placewell/internal/trial"
	"github.com/placewell/placewell/internal/trial/check"
	"github.com/placewell/placewell/internal/trial/fault"
	"github.com/placewell/placewell/internal/trial/history"
	"github.com/placewell/placewell/internal/trial/synth"
	"github.com/placewell/placewell/internal/trial/workload"
)

const (
	// The first placement knows nothing of the traffic, so that starts low for ramp seconds.
	ramp = 16
	// turn is the time from one blow to the next.
	turn = 6 * time.Second
	// A booking that takes longer than hurt has waited for something that was struck.
	hurt = 250 * time.Millisecond
)

type timing struct {
	seconds     float64
	first, hold time.Duration // when the first blow falls, and how long each lasts
	events      []object
}

var steady = timing{seconds: 43, first: 26 * time.Second, hold: 3500 * time.Millisecond}

type blow struct{ do, whom string }

func BenchmarkManagerLoss(b *testing.B) {
	measure(b, steady, blow{workload.Kill, "two-managers"}, blow{workload.Pause, "leader"}, blow{workload.Partition, "leader"})
}

func BenchmarkStoreLoss(b *testing.B) {
	measure(b, steady, blow{workload.Kill, "store-leader"}, blow{workload.Pause, "store-leader"}, blow{workload.Partition, "store-leader"})
}

func BenchmarkMachineLoss(b *testing.B) {
	measure(b, steady, blow{workload.Kill, "machine1"}, blow{workload.Pause, "machine2"}, blow{workload.Kill, "machine3"})
}

// A machine is cut off from before the cut until after it.
func BenchmarkCutWithoutAMachine(b *testing.B) {
	cut := timing{seconds: 50, first: 34 * time.Second, hold: 15 * time.Second, events: []object{rolloutAt(22, workload.Same)}}
	measure(b, cut, blow{workload.Partition, "machine1"})
}

func (b blow) members(ctx context.Context, in *fault.Injector) ([]*local.Member, error) {
	c, group := in.Cluster, in.Cluster.Managers
	if i := slices.IndexFunc(c.Machines, func(m *local.Member) bool { return m.Name == b.whom }); i >= 0 {
		return c.Machines[i : i+1], nil
	}
	if b.whom == "store-leader" {
		group = c.Shards[0]
	}
	leader, err := in.Leader(ctx, group)
	if b.whom == "two-managers" {
		return []*local.Member{leader, group[(slices.Index(group, leader)+1)%len(group)]}, err
	}
	return []*local.Member{leader}, err
}

// measure strikes 12 machines at Larkspur's peak load, and prints what each blow cost.
func measure(b *testing.B, when timing, blows ...blow) {
	w := edited(b, "larkspur", when.seconds-ramp, when.events)
	traffic := w["traffic"].(object)
	peak := traffic["phases"].([]object)[0]
	traffic["phases"] = []object{{"seconds": ramp, "load": 0.25, "mix": peak["mix"]}, peak}
	file := must.Have(json.Marshal(w))(b)
	l := onCluster(b, trial.Settings{File: file, Machines: 12, MemoryScale: 0.05})
	l.History, l.Out = filepath.Join(l.Dir, "history"), os.Stdout
	var gateways []string
	r := judge(b, l, func(ctx context.Context, in *fault.Injector) error {
		for i, blow := range blows {
			if err := synth.Sleep(ctx, when.first+time.Duration(i)*turn-in.Now()); err != nil {
				return err
			}
			members, err := blow.members(ctx, in)
			if err != nil {
				return err
			}
			gateways = append(gateways, members[0].Gateway)
			if err := errors.Join(in.Hold(ctx, blow.do, when.hold, members...), in.AwaitReplicas(ctx, check.Recovery)); err != nil {
				return err
			}
		}
		return nil
	})
	attempts := readHistory(b, l.History)
	for i, blow := range blows {
		at := workload.Seconds(float64(r.Faults[i].At))
		fmt.Printf("goal: %s %s: %d not done; %s\n", blow.do, blow.whom, r.Faults[i].NotDone, cost(attempts, at, when.hold, gateways[i]))
	}
	for _, rollout := range r.Rollouts {
		if cut := rollout.At + rollout.ToCut; !(r.Faults[0].At < cut && cut < r.Faults[0].Healed) {
			b.Error("the cut was not made while the machine was cut off")
		}
		fmt.Printf("goal: cut at %.1f s with a machine cut off: held %v ms\n", rollout.At+rollout.ToCut, rollout.MaxHold)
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

// cost describes the bookings around a blow. Those that a client sent to the
// struck machine's own gateway are left out: to avoid it is the balancer's job.
func cost(attempts []history.Line, at, hold time.Duration, struck string) string {
	var lastHurt, slowest time.Duration
	before, after, leftOut := check.Histogram{}, check.Histogram{}, map[string]bool{}
	for _, a := range attempts {
		since, took := time.Duration(a.Due)-at, time.Duration(a.Ended-a.Due)
		leftOut[a.ID] = leftOut[a.ID] || a.Gateway == struck
		if leftOut[a.ID] || a.Route != "book" || since < -3*time.Second || since >= hold {
			continue
		}
		if slowest = max(slowest, took); took > hurt || a.Outcome != history.Done {
			lastHurt = max(lastHurt, since)
		}
		switch {
		case since < -time.Second:
			before.Add(took)
		case since >= 2*time.Second:
			after.Add(took)
		}
	}
	return fmt.Sprintf("last hurt +%d ms, slowest %d ms, p99 %.0f ms before and %.0f from +2 s",
		lastHurt.Milliseconds(), slowest.Milliseconds(), before.Quantile(0.99), after.Quantile(0.99))
}
