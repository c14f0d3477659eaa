package rollout

import (
	"errors"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/cluster/schema"
)

func TestACopiedTableKeepsTheFieldsOfItsSourceAndDoesNotExpire(t *testing.T) {
	fields := func(kind string) []schema.Field {
		return []schema.Field{{Type: "struct"}, {Path: "Customer", Type: kind}}
	}
	source := schema.History{Fields: map[uint64][]schema.Field{0: fields("string")}, KeepFor: time.Hour}
	state := newFixture(t).state.Copied("before", source)
	for kind, want := range map[string]error{"string": nil, "int": schema.ErrUnreadable} {
		declared := schema.Table{Name: "before", Forms: []schema.Form{{ID: 7, Fields: fields(kind)}}, Writable: 1}
		if err := state.Data.Check([]schema.Table{declared}, schema.Consent{}); !errors.Is(err, want) {
			t.Errorf("a build that declares the field as %s gave %v", kind, err)
		}
	}
	if state.Data.Histories["before"].KeepFor != 0 {
		t.Error("the copy expires")
	}
}

func TestATableIsCopiedOnlyUnderAVersionThatGoesBeforeItsIndexesAreFilled(t *testing.T) {
	f := newFixture(t)
	wantRefusal := func(s *State, when string) {
		if _, err := s.Copying("copy"); err == nil {
			t.Errorf("a copy is permitted %s", when)
		}
	}
	wantRefusal(f.state, "before the first deploy")
	f.submit(Request{})
	f.settle()
	wantRefusal(f.state.Restart(0, "", time.Time{}), "after a restore")

	index := schema.IndexName("Customer", 0)
	indexed := schema.Table{Name: "copy", Forms: []schema.Form{{ID: 7, Fields: []schema.Field{{Type: "struct"}}}}, Writable: 1, Indexes: []string{index}}
	f.submit(Request{Build: Build{Tables: []schema.Table{indexed}}})
	queued := f.state.Active()
	wantRefusal(f.state.start(queued, time.Time{}), "once a version that takes the table for new is starting")

	copying, err := f.state.Copying("copy")
	if err != nil {
		t.Fatal(err)
	}
	if epoch := copying.start(queued, time.Time{}).Data.Policy(queued.Version).Uses["copy"].Indexes[index]; epoch.Empty || epoch.Stamp == 0 {
		t.Errorf("the index of a table that is being copied has the epoch %+v", epoch)
	}
}
