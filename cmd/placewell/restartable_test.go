package main

import (
	"fmt"
	"slices"
	"testing"

	"github.com/placewell/placewell/internal/manager/admin"
)

// busyFleet returns machines in groups of the given sizes, and their names.
func busyFleet(cpu float64, sizes ...int) (s clusterStatus, names []string) {
	for group, size := range sizes {
		for i := range size {
			names = append(names, fmt.Sprint(group, "-", i))
			processes := []admin.Process{{Modules: []string{fmt.Sprint("module", group)}}}
			s.Machines = append(s.Machines, admin.Machine{Name: names[len(names)-1], State: admin.MachineUp, CPU: cpu, Processes: processes})
		}
	}
	return s, names
}

func TestBatchesAreAsLargeAsTheLoadAllows(t *testing.T) {
	t.Parallel()
	for cpu, want := range map[float64]int{0.1: 4, 0.55: 4, 0.63: 5, 0.9: 60} {
		s, left := busyFleet(cpu, 30, 20, 10)
		batches := 0
		for ; len(left) > 0 && batches <= want; batches++ {
			batch, _ := s.nextBatch(left)
			left = slices.DeleteFunc(left, func(name string) bool { return slices.Contains(batch, name) })
		}
		if batches > want || batches < want-1 {
			t.Errorf("at a CPU of %v there were %d batches, not %d", cpu, batches, want)
		}
	}
}

func TestABatchLeavesEachModuleAReplicaAndEachGroupAMajority(t *testing.T) {
	t.Parallel()
	s, _ := busyFleet(0, 2, 20)
	replicas := func(a, b, c, stateOfC string) []admin.Replica {
		return []admin.Replica{{Address: a, State: "leader"}, {Address: b, State: "follower"}, {Address: c, State: stateOfC}}
	}
	s.Managers = replicas("m1", "m2", "m3", "follower")
	s.Shards = [][]admin.Replica{replicas("a1", "a2", "a3", "follower"), replicas("b1", "b2", "b3", "catching up")}
	hosts := []string{"0-0", "0-1", "m1,a1", "m2,1-0", "a2", "b1", "b3", "1-1"}
	if batch, _ := s.nextBatch(hosts); !slices.Equal(batch, []string{"0-0", "m1,a1", "b3", "1-1"}) {
		t.Errorf("the batch is %v", batch)
	}
	s.Pending = "starting module0"
	if batch, err := s.nextBatch([]string{"1-1"}); batch != nil || err == nil {
		t.Errorf("while modules move, the batch is %v, because of %v", batch, err)
	}
	if s.checkNames(hosts) != nil || s.checkNames([]string{"m1,typo"}) == nil {
		t.Error("names are not checked")
	}
}
