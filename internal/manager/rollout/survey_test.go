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
