package rollout

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/placewell/placewell/internal/base/clock"
	"github.com/placewell/placewell/internal/cluster/schema"
)

// Faults and timing are tested by package sim. These tests have no nodes.

type fixture struct {
	*testing.T
	*Driver
	now clock.Time
}

func newFixture(t *testing.T) *fixture {
	return &fixture{T: t, Driver: NewDriver(1, &State{Lease: time.Second}, nil), now: 1}
}

func (f *fixture) submit(request Request) {
	request.ID = fmt.Sprint("command-", f.state.Last)
	next, err := f.state.Submit(request, time.Time{})
	if err != nil {
		f.Fatal(err)
	}
	f.Committed(f.now, next)
}

// settle steps until there is nothing more to log.
func (f *fixture) settle(swept ...string) {
	for {
		facts := Facts{Version: f.state.Serving.Version, Ready: true, StoreFloor: f.state.Last, Swept: swept}
		if active := f.state.Active(); active.Phase == Starting {
			facts.Version = active.Version
		}
		action := f.Step(f.now, time.Time{}, facts)
		if action.Commit == nil {
			return
		}
		f.Committed(f.now, action.Commit)
	}
}

// table returns a table of form n that converts to and from the older ones.
func table(n int) []schema.Table {
	t := schema.Table{Name: "stock", Writable: n}
	for id := n; id > 0; id-- {
		t.Forms = append(t.Forms, schema.Form{ID: schema.ID(id), Number: uint64(id), Fields: []schema.Field{{Type: "int"}}})
	}
	return []schema.Table{t}
}

func TestStateStaysBounded(t *testing.T) {
	f := newFixture(t)
	size := func() int {
		encoded, err := cbor.Marshal(f.state)
		if err != nil {
			t.Fatal(err)
		}
		return len(encoded)
	}
	var sizes []int
	for i := range 900 {
		f.submit(Request{Build: Build{Binary: fmt.Sprintf("%064d", i), Tables: table(1)}, Rollback: i%5 == 4})
		f.settle()
		sizes = append(sizes, size())
	}
	if sizes[899] > sizes[399] || len(f.state.Builds()) > MaxBuilds || f.state.Serving.Version != 900 {
		t.Fatalf("version %d: %d bytes grew to %d, with %d builds", f.state.Serving.Version, sizes[399], sizes[899], len(f.state.Builds()))
	}
}

func TestTwoRollbacksThatMeetGoBackOnce(t *testing.T) {
	f := newFixture(t)
	f.submit(Request{Build: Build{Binary: "a"}})
	f.submit(Request{Build: Build{Binary: "b"}})
	f.settle()
	f.submit(Request{Rollback: true})
	f.submit(Request{Rollback: true})
	f.settle()
	first := f.state.Rollouts[2]
	if got := f.state.Serving; got.Version != 4 || got.Build.Binary != "a" || first.Phase != Dropped {
		t.Fatalf("%+v serves, and the first rollback is %+v", got, first)
	}
}

func TestQueueIsBounded(t *testing.T) {
	f := newFixture(t)
	for range MaxQueued {
		f.submit(Request{})
	}
	if _, err := f.state.Submit(Request{ID: "one more"}, time.Time{}); err == nil {
		t.Fatal("it was queued")
	}
}

func TestSweepWaitsForTheRollbackWindow(t *testing.T) {
	f := newFixture(t)
	f.submit(Request{Build: Build{Tables: table(1)}})
	f.submit(Request{Build: Build{Tables: table(2)}})
	f.settle()
	for _, step := range []struct {
		wait time.Duration
		want []string
	}{{0, nil}, {schema.RollbackWindow - 1, nil}, {1, []string{"stock"}}} {
		f.now = f.now.Add(step.wait)
		f.settle()
		f.submit(Request{Build: Build{Tables: table(2)}})
		if f.settle(); !slices.Equal(f.state.Data.Sweeps(f.state.Last), step.want) {
			t.Fatalf("%+v: the sweeps are %v", step, f.state.Data.Sweeps(f.state.Last))
		}
	}
	if f.settle("stock"); f.state.Data.Sweeps(f.state.Last) != nil {
		t.Error("the sweep is asked for again")
	}
}

func TestGreenIsNotDroppedForGivingWayToRequests(t *testing.T) {
	const patience, never = time.Minute, 2 * time.Hour
	for _, c := range []struct {
		facts Facts
		want  time.Duration
	}{{Facts{}, patience}, {Facts{Slowed: true}, 10 * patience}, {Facts{Slowed: true, Overloaded: true}, never}} {
		f := newFixture(t)
		f.submit(Request{Build: Build{Binary: "b"}, Patience: patience})
		c.facts.Version = 1
		var waited time.Duration
		for ; waited < never && f.state.Active().Phase != 0; waited += time.Second {
			if action := f.Step(f.now.Add(waited), time.Time{}, c.facts); action.Commit != nil {
				f.Committed(f.now.Add(waited), action.Commit)
			}
		}
		if (waited - c.want).Abs() > 2*time.Second {
			t.Errorf("with %+v it waited for %v, not %v", c.facts, waited, c.want)
		}
	}
}
