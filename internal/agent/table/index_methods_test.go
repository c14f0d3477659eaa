package table_test

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/google/uuid"

	"github.com/placewell/placewell/internal/agent/table"
	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/store/memory"
	"github.com/placewell/placewell/state"
	"github.com/placewell/placewell/state/statetest"
)

type cargo[T any] struct {
	Ship  int
	Value T
}

func indexedBy[T any]() (*state.Table[cargo[T]], *state.Index[T, cargo[T]]) {
	held := statetest.NewTable[cargo[T]]("held")
	return held, state.NewIndex[T](held, "Value")
}

func expectListed[G, T any](ctx context.Context, t *testing.T, x *state.Index[G, T], group G, want int) {
	t.Helper()
	if page, _, err := x.List(ctx, group, "", 10); len(page) != want || err != nil {
		t.Errorf("the group %v lists %v, %v, and has %d records", group, page, err, want)
	}
}

func TestAnIndexByAnEnumOutlastsItsNumbers(t *testing.T) {
	single, bySingle := indexedBy[status]()
	array, byArray := indexedBy[[1]status]()
	singles, arrays := (&harbour{t: t, store: memory.New()}).deploy(single), (&harbour{t: t, store: memory.New()}).deploy(array)
	must.Pass(t, single.Put(singles, "k", cargo[status]{Value: 1}))
	must.Pass(t, array.Put(arrays, "k", cargo[[1]status]{Value: [1]status{1}}))
	renumber(t, "open", "held", "paid")
	for paid, number := range []status{1, 2} {
		expectListed(singles, t, bySingle, number, paid)
		expectListed(arrays, t, byArray, [1]status{number}, paid)
	}
}

func TestAnIndexIsFilledAgainOnceItsZeroMeansSomethingElse(t *testing.T) {
	h, before := &harbour{t: t, store: memory.New()}, statetest.NewTable[struct{ Ship int }]("held")
	must.Pass(t, before.Put(h.deploy(before), "lacks the field", struct{ Ship int }{}))
	for _, zero := range []string{"open", "draft"} {
		renumber(t, zero, "paid")
		held, byStatus := indexedBy[status]()
		ctx := h.deploy(held)
		if _, _, err := byStatus.List(ctx, 0, "", 1); !errors.Is(err, state.ErrIndexIncomplete) {
			t.Errorf("before it was filled for %s: %v", zero, err)
		}
		h.sweep()
		expectListed(ctx, t, byStatus, 0, 1)
	}
}

type salted string

func (s salted) MarshalBinary() ([]byte, error) { return []byte(rand.Text()), nil }
func (*salted) UnmarshalBinary([]byte) error    { return nil }

func TestAnIndexTakesOnlyMethodsThatItCanRelyOn(t *testing.T) {
	sorted, _ := indexedBy[status]()
	state.NewIndex[int](sorted, "Ship", state.Ascending("Value"))
	varying, _ := indexedBy[salted]()
	for cause, unfit := range map[string]table.Any{"sort its values otherwise": sorted, "in several ways": varying} {
		if _, err := table.Describe([]table.Any{unfit}); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("got %v, want %q", err, cause)
		}
	}

	ids := statetest.NewTable[cargo[uuid.UUID]]("held")
	byID := state.NewIndex[uuid.UUID](ids, "Value", state.Descending("Value"))
	if got := must.Have(table.Describe([]table.Any{ids}))(t)[0].Indexes; !slices.Equal(got, []string{`"Value", "Value" descending in schema 0`}) {
		t.Errorf("an index of v0.7.0 would be filled again, as %q", got)
	}
	ctx := (&harbour{t: t, store: memory.New()}).deploy(ids)
	must.Pass(t, ids.Put(ctx, "k", cargo[uuid.UUID]{Value: uuid.UUID{7}}))
	expectListed(ctx, t, byID, uuid.UUID{7}, 1)
}

func TestAVersionThatMayNotWriteDeletesNoEntry(t *testing.T) {
	h := &harbour{t: t, store: memory.New()}
	serving := h.deploy(indexedCrates)
	must.Pass(t, indexedCrates.Put(serving, "k", crate{Ship: 1}))

	// Its conversion has the mistake that a Check is there to find.
	bad := statetest.NewTable[crate]("crates", state.Number(1), state.From(func(crate) crate { return crate{} }, nil))
	badByShip := state.NewIndex[int](bad, "Ship", state.Ascending("Deck"), state.SameSince(0))
	checking := table.NewSession(table.Config{Store: h.store, Version: 2, Tables: []table.Any{bad}, Gate: func(_ context.Context, write bool) error {
		if write {
			return outcome.Refused("before its cut")
		}
		return nil
	}})
	defer checking.Close()
	expectListed(context.WithValue(t.Context(), table.SessionKey{}, checking), t, badByShip, 1, 0)
	expectListed(serving, t, byShip, 1, 1)
}

func TestAnIndexIsFilledAgainOnceAnEnumIsRespelled(t *testing.T) {
	h := &harbour{t: t, store: memory.New()}
	for i, name := range []string{"settled", "settled", "paid"} {
		renumber(t, "open", name)
		held, byStatus := indexedBy[status]()
		if _, _, err := byStatus.List(h.deploy(held), 1, "", 1); errors.Is(err, state.ErrIndexIncomplete) != (i > 0) {
			t.Errorf("deploy %d, which writes %s: %v", i+1, name, err)
		}
	}
}

type port string

func (p port) MarshalBinary() ([]byte, error) {
	if len(p) != 5 {
		return nil, errors.New("no port")
	}
	return []byte(p), nil
}

func (p *port) UnmarshalBinary(data []byte) error {
	*p = port(data)
	return nil
}

func TestAStringWhoseMethodsCheckItCanSort(t *testing.T) {
	legs := statetest.NewTable[cargo[port]]("legs")
	byPort := state.NewIndex[int](legs, "Ship", state.Ascending("Value"))
	ctx := (&harbour{t: t, store: memory.New()}).deploy(legs)
	must.Pass(t, legs.Put(ctx, "a", cargo[port]{Value: "NOOSL"}))
	must.Pass(t, legs.Put(ctx, "b", cargo[port]{Value: "LVRIX"}))
	if page, _, err := byPort.List(ctx, 0, "", 2); err != nil || len(page) != 2 || page[0].Key != "b" {
		t.Errorf("got %v, %v", page, err)
	}
}

// A stage is stored by the first of statusNames, and read by any.
type stage string

func (s stage) MarshalBinary() ([]byte, error) {
	return []byte(map[stage]string{"paid": statusNames[0]}[s]), nil
}

func (s *stage) UnmarshalBinary(data []byte) error {
	if slices.Contains(statusNames, string(data)) {
		*s = "paid"
	}
	return nil
}

func TestAnIndexIsFilledAgainOnceAStringMayBeRespelled(t *testing.T) {
	h := &harbour{t: t, store: memory.New()}
	stable := []state.IndexOption{state.StableMethods(0)}
	for i, build := range []struct {
		writes   string
		options  []state.IndexOption
		refilled bool
	}{{"settled", stable, false}, {"settled", stable, false}, {"paid", nil, true}, {"settled", stable, true}, {"settled", stable, false}} {
		renumber(t, build.writes, "settled", "paid")
		held := statetest.NewTable[cargo[stage]]("held")
		byStage := state.NewIndex[stage](held, "Value", build.options...)
		ctx := h.deploy(held)
		if _, _, err := byStage.List(ctx, "paid", "", 1); errors.Is(err, state.ErrIndexIncomplete) != build.refilled {
			t.Errorf("deploy %d: %v", i+1, err)
		}
		must.Pass(t, held.Put(ctx, rand.Text(), cargo[stage]{Value: "paid"}))
		h.sweep()
		expectListed(ctx, t, byStage, "paid", i+1)
	}
}

// A counted counts the calls of its methods.
type counted string

var marshalledCount atomic.Int32

func (c counted) MarshalBinary() ([]byte, error) {
	marshalledCount.Add(1)
	return []byte("is " + c), nil
}

func (c *counted) UnmarshalBinary(data []byte) error {
	*c = counted(data[len("is "):])
	return nil
}

func TestDeclaringAnIndexCallsNoMethod(t *testing.T) {
	before := marshalledCount.Load()
	if indexedBy[counted](); marshalledCount.Load() != before {
		t.Error("a method was called, perhaps before its package was initialised")
	}
}

// A reason is stored as it is, but for one value.
type reason string

func (r reason) MarshalBinary() ([]byte, error) {
	return []byte(strings.Replace(string(r), "cancelled", "void", 1)), nil
}

func (r *reason) UnmarshalBinary(data []byte) error {
	*r = reason(strings.Replace(string(data), "void", "cancelled", 1))
	return nil
}

func TestAStringThatRespellsOneValueCanGroup(t *testing.T) {
	held, byReason := indexedBy[reason]()
	ctx := (&harbour{t: t, store: memory.New()}).deploy(held)
	for _, r := range []reason{"cancelled", "late"} {
		must.Pass(t, held.Put(ctx, string(r), cargo[reason]{Value: r}))
		expectListed(ctx, t, byReason, r, 1)
	}
}

func TestOnlyBuildsWithOneEditionOfTheMethodsShareAnIndex(t *testing.T) {
	store := statetest.NewStore(t)
	editions := []uint64{0, 0, 1, 1}
	builds, indexes := make([]*state.Table[cargo[reason]], len(editions)), make([]*state.Index[reason, cargo[reason]], len(editions))
	for i, edition := range editions {
		builds[i] = statetest.NewTable[cargo[reason]]("held")
		indexes[i] = state.NewIndex[reason](builds[i], "Value", state.StableMethods(edition))
	}
	last := 0
	for _, i := range []int{0, 1, 2, 1, 3, 2, 0} {
		_, _, err := indexes[i].List(store.DeployBreaking(builds[i]).Context(), "late", "", 1)
		if errors.Is(err, state.ErrIndexIncomplete) != (editions[i] != editions[last]) {
			t.Errorf("build %d after build %d: %v", i, last, err)
		}
		store.Settle()
		last = i
	}
}

// A harbourName is stored under its present spelling.
type harbourName string

func (n harbourName) MarshalBinary() ([]byte, error) {
	return []byte(strings.Replace(string(n), "Bombay", "Mumbai", 1)), nil
}

func (n *harbourName) UnmarshalBinary(data []byte) error {
	*n = harbourName(data)
	return nil
}

func TestStringsThatAreWrittenAlikeShareAGroup(t *testing.T) {
	held, byName := indexedBy[harbourName]()
	ctx, names := (&harbour{t: t, store: memory.New()}).deploy(held), []harbourName{"Bombay", "Mumbai"}
	for _, name := range names {
		must.Pass(t, held.Put(ctx, string(name), cargo[harbourName]{Value: name}))
	}
	for _, name := range names {
		expectListed(ctx, t, byName, name, 2)
	}
}

// A currency is written in capitals, and an empty class as "standard".
type (
	currency [3]byte
	class    string
)

func (c currency) MarshalBinary() ([]byte, error) { return bytes.ToUpper(c[:]), nil }
func (c class) MarshalBinary() ([]byte, error)    { return []byte(cmp.Or(c, "standard")), nil }

func (c *currency) UnmarshalBinary(data []byte) error {
	copy(c[:], data)
	return nil
}

func (c *class) UnmarshalBinary(data []byte) error {
	*c = class(data)
	return nil
}

func TestMethodsThatRespellFewValuesAreTreatedAsAnyOthers(t *testing.T) {
	expectRespelled(t, currency([]byte("usd")))
	expectRespelled(t, class(""))
}

func expectRespelled[T any](t *testing.T, value T) {
	t.Helper()
	held, byValue := indexedBy[T]()
	ctx := (&harbour{t: t, store: memory.New()}).deploy(held)
	must.Pass(t, held.Put(ctx, "k", cargo[T]{Value: value}))
	expectListed(ctx, t, byValue, value, 1)
	described := must.Have(table.Describe([]table.Any{held}))(t)[0]
	if described.Indexes[0] == `"Value" in schema 0` || len(described.Refilled) == 0 {
		t.Errorf("an index by a %T would use the entries of v0.7.0, or of other methods: %+v", value, described.Indexes)
	}
}
