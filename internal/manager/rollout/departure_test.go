package rollout

import (
	"slices"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/cluster/lease"
)

// An incident is a cluster of one machine, on which version 1 has a request that does not end.
type incident struct {
	*fixture
	facts  Facts
	holder *lease.Holder
	// busy lists the versions with requests, working those with detached work, and closing those whose processes do not exit.
	busy, working, closing []control.Version
}

func newIncident(t *testing.T) *incident {
	n := &incident{fixture: newFixture(t), facts: Facts{Ready: true, StoreFloor: 1}, holder: lease.NewHolder(1), busy: []control.Version{1}}
	n.submit(Request{Build: Build{Binary: "a", Timeout: 24 * time.Hour}})
	n.settle()
	n.Leases.Enrol(n.now, 1)
	n.pass(time.Second)
	return n
}

func (n *incident) ordered() (versions []control.Version) {
	for _, v := range n.state.Versions() {
		versions = append(versions, v.Version)
	}
	return versions
}

func (n *incident) pass(d time.Duration) {
	for end := n.now.Add(d); n.now < end; n.now = n.now.Add(100 * time.Millisecond) {
		grant, _ := n.Leases.Grant(n.now, n.now, n.holder.Ask(n.now))
		n.holder.Take(n.now, grant)
		ordered := n.ordered()
		status := control.Status{Machine: control.Machine{Incarnation: 1}, Oldest: ordered[0]}
		for _, v := range slices.Compact(slices.Sorted(slices.Values(slices.Concat(ordered, n.closing)))) {
			own := control.VersionStatus{Version: v, Drained: v < n.state.Serving.Version && !slices.Contains(n.busy, v)}
			if serving := n.state.Serving; slices.Contains(n.busy, serving.Adopted) && v == serving.Version {
				own.Inherited = serving.Adopted
			} else if slices.Contains(n.busy, serving.Adopted) {
				own.Idle, own.Drained = own.Drained, false
			}
			if slices.Contains(n.Settlers(n.state), v) {
				own.Quiet, own.Round = !slices.Contains(n.working, v), n.Leases.Round()
			}
			status.Versions = append(status.Versions, own)
		}
		n.Leases.Heard(status)
		n.facts.Version = ordered[len(ordered)-1]
		action := n.Step(n.now, time.Unix(1, 0), n.facts)
		n.facts.StoreFloor, n.facts.Fenced = max(n.facts.StoreFloor, action.RaiseFloor), append(n.facts.Fenced, action.Fence...)
		if action.Commit != nil {
			n.Committed(n.now, action.Commit)
		}
	}
}

func (n *incident) cutTo(request Request) {
	n.Helper()
	n.submit(request)
	for end := n.now.Add(5 * n.state.Lease); n.state.Serving.Version != n.state.Last; n.pass(time.Millisecond) {
		if n.now > end {
			n.Fatalf("version %d is %v, while %v run", n.state.Last, n.state.Active().Phase, n.ordered())
		}
	}
}

func (n *incident) deployAndRollBack(bad bool) {
	n.Helper()
	n.cutTo(Request{Build: Build{Binary: "b", Timeout: time.Hour}})
	n.Committed(n.now, n.state.Judged("judged", "", bad))
	n.cutTo(Request{Rollback: true, Target: 1})
}

// mayWrite checks that a version has its lease and its writes, or neither.
func (n *incident) mayWrite(version control.Version, want bool) {
	n.Helper()
	leased, fenced := n.now < n.holder.Rights().LeasedUntil(version), slices.Contains(n.facts.Fenced, version) || version < n.facts.StoreFloor
	if leased != want || fenced == want {
		n.Fatalf("version %d is leased: %v, and fenced: %v, while %v run", version, leased, fenced, n.ordered())
	}
}

func TestABadBuildIsFencedWhateverAnOlderVersionStillDoes(t *testing.T) {
	for name, slow := range map[string]func(*incident){
		"a request":     func(*incident) {},
		"detached work": func(n *incident) { n.busy, n.working = nil, []control.Version{1} },
		"its Close": func(n *incident) {
			n.busy, n.closing = nil, []control.Version{1}
			n.pass(time.Second)
		},
	} {
		t.Run(name, func(t *testing.T) {
			n := newIncident(t)
			n.cutTo(Request{Build: Build{Binary: "b"}})
			slow(n)
			n.closing = append(n.closing, 2)
			n.Committed(n.now, n.state.Judged("bad", "", true))
			n.cutTo(Request{Rollback: true})
			n.pass(n.state.Lease + 2*time.Second)
			n.mayWrite(2, false)
			n.mayWrite(1, true)
		})
	}
}

func TestAVersionThatLeavesAheadOfAnOlderOneHasAllItsTime(t *testing.T) {
	n := newIncident(t)
	n.working, n.closing = []control.Version{2}, []control.Version{2}
	n.deployAndRollBack(false)
	if n.pass(settleTime / 2); !slices.Contains(n.ordered(), 2) {
		t.Fatal("it was told to exit under its detached work")
	}
	n.working = nil
	if n.pass(time.Second); slices.Contains(n.ordered(), 2) {
		t.Fatal("it waits for the request of version 1")
	}
	n.Driver = NewDriver(n.now, n.state, []control.Incarnation{1})
	n.busy = nil
	n.pass(control.CloseTimeout - time.Second)
	n.mayWrite(2, true)
	n.closing = nil
	if n.pass(3 * n.state.Lease); n.state.Active().Phase != 0 || n.state.Departed != nil || !slices.Equal(n.ordered(), []control.Version{3}) {
		t.Errorf("in the end the state is %+v", n.state)
	}
	n.mayWrite(2, false)
}

func TestOneLongRequestHoldsUpNoRollback(t *testing.T) {
	n := newIncident(t)
	for range 4 {
		n.deployAndRollBack(true)
	}
	if n.pass(2 * time.Second); !slices.Equal(n.ordered(), []control.Version{1, 9}) {
		t.Errorf("%v run", n.ordered())
	}
	n.mayWrite(1, true)
}

func TestAFixLeavesAPlaceForItsRollback(t *testing.T) {
	n := newIncident(t)
	n.busy = []control.Version{1, 2, 3, 4}
	n.deployAndRollBack(true)
	n.deployAndRollBack(true)
}

func TestABadBuildIsFencedBesideARequestThatItsRollbackHasAdopted(t *testing.T) {
	n := newIncident(t)
	n.facts.Blue.Adoptable, n.closing = true, []control.Version{2}
	n.deployAndRollBack(true)
	for range 2 {
		n.pass(3 * n.state.Lease)
		n.mayWrite(2, false)
		n.mayWrite(1, true)
		n.Driver = NewDriver(n.now, n.state, []control.Incarnation{1})
	}
	n.busy, n.closing = nil, nil
	if n.pass(3 * n.state.Lease); n.state.Serving.Adopted != 1 || n.state.Active().Phase != 0 {
		t.Errorf("in the end the state is %+v", n.state)
	}
}

func TestASilentShardKeepsNoDepartedVersionLeased(t *testing.T) {
	n := newIncident(t)
	n.Committed(n.now, n.state.edit(0, func(s *State, _ *Rollout) { s.Departed = []Departure{{Version: 2}, {Version: 3}} }))
	if asked := n.fenceDeparted(n.now, Facts{}, Action{}).Fence; asked != nil {
		t.Errorf("%v are refused, though the node may have started them since it spoke", asked)
	}
	n.Leases.Heard(control.Status{Machine: control.Machine{Incarnation: 1}, Oldest: 1, Versions: []control.VersionStatus{{Version: 1}, {Version: 4}}})
	if asked := n.fenceDeparted(n.now, Facts{}, Action{}).Fence; !slices.Equal(asked, []control.Version{2, 3}) {
		t.Errorf("the other shards are told to refuse %v", asked)
	}
	if grant, _ := n.Leases.Grant(n.now, n.now, lease.Request{Holder: 1}); len(grant.Ended) != 2 {
		t.Errorf("the leases of %v have ended", grant.Ended)
	}
}
