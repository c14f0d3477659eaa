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
	s, _ := busyFleet(0.001, 2, 20)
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

// A member that is behind, or is electing a leader, still has a vote that its group may need.
func TestABatchTakesNoUnhealthyMemberThatAMajorityNeeds(t *testing.T) {
	t.Parallel()
	member := func(address, state, waiting string) admin.Replica {
		return admin.Replica{Address: address, State: state, Waiting: waiting}
	}
	for _, group := range [][]admin.Replica{
		{member("a", "follower", "electing a leader"), member("b", "follower", "electing a leader"), member("c", "follower", "electing a leader")},
		{member("a", "leader", ""), member("b", "follower", "it is behind"), member("c", "follower", "it is behind")},
		{member("a", "leader", ""), member("b", "follower", "it is behind"), member("c", "unreachable", "")},
	} {
		var s clusterStatus
		s.Shards = [][]admin.Replica{group}
		if batch, _ := s.nextBatch([]string{"a", "b", "c"}); batch != nil {
			t.Errorf("of %v, the batch is %v", group, batch)
		}
	}
}

// A new leader has no reports yet, and the last batch may have restarted the old one.
func TestABatchDoesNotTakeUnmeasuredMachinesForIdleOnes(t *testing.T) {
	t.Parallel()
	s, names := busyFleet(0, 30)
	if batch, _ := s.nextBatch(names); len(batch) != 1 {
		t.Errorf("the batch is %v", batch)
	}
}

func TestABatchTakesNoMachineWhoseModulesHaveNowhereToGo(t *testing.T) {
	t.Parallel()
	s, names := busyFleet(0.1, 3)
	s.Machines[1].State, s.Machines[2].State = admin.MachineDrained, admin.MachineExpired
	if batch, _ := s.nextBatch(names); !slices.Equal(batch, names[1:]) {
		t.Errorf("with one machine up, the batch is %v", batch)
	}
	s, names = busyFleet(0.1, 2, 10)
	s.Machines[0].State, s.Machines[1].State = admin.MachineDraining, admin.MachineDraining
	if batch, _ := s.nextBatch(names[:2]); batch != nil {
		t.Errorf("while they still run a module's last replicas, the batch is %v", batch)
	}
	s, names = busyFleet(0.1, 1)
	if batch, err := s.nextBatch(names); batch == nil {
		t.Errorf("a fleet of one can never be restarted: %v", err)
	}
}

func TestAMachineOfADrainedZoneCanBeAwaited(t *testing.T) {
	t.Parallel()
	s, names := busyFleet(0.1, 1)
	s.Machines[0].State, s.Machines[0].Zone = admin.MachineDrained, "b"
	if (operator{}).atWork(t.Context(), s, names[0]) == nil {
		t.Error("a machine that is shutting down is at work")
	}
	s.Controls.DrainedZones = []string{"b"}
	if err := (operator{}).atWork(t.Context(), s, names[0]); err != nil {
		t.Error(err)
	}
}

func TestAwaitSaysWhyAServerIsNoSpare(t *testing.T) {
	t.Parallel()
	for state, want := range map[string]string{admin.ServerSilent: "a:1 is silent", admin.ServerUnused: "a:1 is unused"} {
		var s clusterStatus
		s.Servers = []admin.Server{{Address: "a:1", State: state}}
		if got := fmt.Sprint(operator{}.atWork(t.Context(), s, "a:1")); got != want {
			t.Errorf("a server that is %s gave %s", state, got)
		}
	}
}
