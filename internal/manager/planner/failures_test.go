package planner_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/manager/fleet"
	"github.com/placewell/placewell/internal/manager/planner"
	"github.com/placewell/placewell/internal/manager/planner/simulate"
	"github.com/placewell/placewell/internal/manager/readiness"
)

func always(int) bool { return true }

// redeployed returns a cluster of five machines that has served, and is about to start the same program again.
func redeployed(t *testing.T, edit func(*control.Program)) *simulate.Cluster {
	c := newCluster(generate(t, simulate.Spec{Seed: 4, Modules: 10, Machines: 1}), 5, 1)
	for _, module := range c.Workload.Modules {
		module.StartMS = 2000
	}
	edit(&c.Release.Program)
	replan(c, nil)
	state := serve(t, c, 0).Planner.State()
	c.Deploy(c.Workload, state)
	edit(&c.Release.Program)
	replan(c, state)
	return c
}

// failure runs c until its planner is ready, or the manager would drop the version. It returns the reason for that.
func failure(t *testing.T, c *simulate.Cluster) string {
	judge := readiness.NewJudge(c.Release)
	for range 5 * time.Minute / simulate.Tick {
		c.Run(simulate.Tick)
		var nodes []fleet.Node
		for _, m := range c.Machines {
			versions := []control.VersionStatus{{Version: c.Release.Version, Processes: m.Processes}}
			nodes = append(nodes, fleet.Node{Up: true, Status: &control.Status{Machine: m.Machine.Machine, Versions: versions}})
		}
		if v := judge.Judge(c.Now, readiness.Placement{Plan: c.Plan}, nodes); v.Failed != "" || c.ReadyAt != 0 {
			return v.Failed
		}
	}
	_, reason := c.Planner.Ready()
	t.Fatalf("it is neither ready nor dropped: %s", reason)
	return ""
}

func TestOneBrokenMachineDropsNoVersion(t *testing.T) {
	t.Parallel()
	for broken := range 5 {
		for name, kind := range map[string]struct {
			memory   int64
			replicas int
		}{"equal": {1, 0}, "larger": {2, 0}, "single replicas": {1, 1}} {
			c := redeployed(t, func(p *control.Program) { p.Modules[3].MaxReplicas = kind.replicas })
			c.MayLose, c.Machines[broken].Fails = true, always
			c.Machines[broken].ModuleMemory *= kind.memory
			if reason := failure(t, c); reason != "" {
				t.Errorf("%s, machine %d: %s", name, broken, reason)
			}
		}
	}
}

func TestAModuleThatStartsNowhereStillDropsItsVersion(t *testing.T) {
	t.Parallel()
	for replicas := range 2 {
		c := redeployed(t, func(p *control.Program) { p.Modules[3].MaxReplicas = replicas })
		for _, m := range c.Machines {
			m.Fails = func(module int) bool { return module == 3 }
		}
		if reason := failure(t, c); !strings.Contains(reason, c.Workload.Modules[3].Name+" did not start") {
			t.Errorf("with a limit of %d replicas, the reason is %q", replicas, reason)
		}
	}
}

func TestAMachineThatLosesALabelLosesItsModuleAtOnce(t *testing.T) {
	t.Parallel()
	c := newCluster(generate(t, simulate.Spec{Seed: 4, Modules: 10, Machines: 1}), 3, 1)
	c.Release.Program.Modules[3].Label, c.Machines[0].Labels = "pci", []string{"pci"}
	replan(c, nil)
	m := serve(t, c, time.Second).Machines[0]
	m.Crash()
	c.MayLose, m.Labels = true, nil
	if c.Run(time.Minute); slices.Contains(m.Running(), 3) || len(m.Running()) == 0 {
		t.Errorf("it runs %v", m.Running())
	}
	m.Labels = []string{"pci"}
	if c.Run(time.Minute); !slices.Contains(m.Running(), 3) {
		t.Errorf("with its label back, it runs %v", m.Running())
	}
}

func TestARehearsalPlacesTheInheritedSizes(t *testing.T) {
	t.Parallel()
	c := serve(t, newCluster(larkspur(t), 12, 1), 0)
	state := c.Planner.State()
	c.Deploy(c.Workload, state)
	for machines, fits := range map[int]bool{12: true, 3: false} {
		_, err := planner.New(c.Release, state).Rehearse(c.Now, c.Present()[:machines], planner.Controls{Frozen: true})
		if (err == nil) != fits {
			t.Errorf("on %d machines: %v", machines, err)
		}
	}
}
