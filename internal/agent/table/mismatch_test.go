package table_test

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/agent/table"
	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/memory"
	"github.com/placewell/placewell/state"
	"github.com/placewell/placewell/state/statetest"
)

// unchecked returns a table that no catalog has compared with the store's records.
func unchecked[T any](t *testing.T, store kv.Store, options ...state.Option) (*state.Table[T], context.Context) {
	declared := statetest.NewTable[T]("t", options...)
	session := table.NewSession(table.Config{Store: store, Tables: []table.Any{declared}})
	t.Cleanup(session.Close)
	return declared, context.WithValue(t.Context(), table.SessionKey{}, session)
}

type holding[T any] struct{ Value T }

func expectMismatch[Stored, Declared any](t *testing.T, value Stored) {
	t.Helper()
	store := memory.New()
	writer, ctx := unchecked[holding[Stored]](t, store)
	must.Pass(t, writer.Put(ctx, "k", holding[Stored]{value}))
	reader, ctx := unchecked[holding[Declared]](t, store)
	if got, _, err := reader.Get(ctx, "k"); err == nil || !strings.Contains(err.Error(), "the field Value") {
		t.Errorf("%T %v reads as %T %v, %v", value, value, got.Value, got.Value, err)
	}
}

// A store may be restored under managers that never knew its fields.
func TestANumberIsNeverReadAsAnotherKindOfValue(t *testing.T) {
	t.Parallel()
	expectMismatch[int, float64](t, 250)
	expectMismatch[[]int, []float32](t, []int{250})
	expectMismatch[float64, float32](t, 0.1)
	expectMismatch[float64, int](t, 2)
	expectMismatch[int, int8](t, 128)
	expectMismatch[uint64, int64](t, 1<<63)
	expectMismatch[int, bool](t, 1)
	expectMismatch[int64, time.Time](t, 1e12)
	expectMismatch[float64, *time.Time](t, 1e9)
}

// A code is stored by methods that accept less than they once did.
type code struct{ text string }

func (c code) MarshalBinary() ([]byte, error) { return []byte(c.text), nil }

func (c *code) UnmarshalBinary(data []byte) error {
	if len(data) != 3 {
		return errors.New("a code has three letters")
	}
	c.text = string(data)
	return nil
}

func TestOnlyATrustedPutReplacesAFieldThatCannotBeRead(t *testing.T) {
	t.Parallel()
	type lax struct {
		Value []byte
		Zone  int
	}
	store := memory.New()
	earlier, before := unchecked[lax](t, store)
	must.Pass(t, earlier.Put(before, "k", lax{[]byte("euro"), 7}))
	strict, after := unchecked[holding[code]](t, store)
	if _, _, err := strict.Get(after, "k"); err == nil {
		t.Error("the record was read")
	}
	if strict.Put(after, "k", holding[code]{code{"EUR"}}) == nil {
		t.Error("bytes that were not understood were replaced")
	}
	strict, after = unchecked[holding[code]](t, store, state.TrustMethods[code]())
	must.Pass(t, strict.Put(after, "k", holding[code]{code{"EUR"}}))
	if got, _, err := earlier.Get(before, "k"); err != nil || string(got.Value) != "EUR" || got.Zone != 7 {
		t.Errorf("got %+v, %v", got, err)
	}
}

func TestAFieldNamesThePackageOfItsMapsKey(t *testing.T) {
	t.Parallel()
	field := tablesOf(statetest.NewTable[map[code]int]("t"))[0].Forms[0].Fields[0]
	if !strings.Contains(field.Package, "/agent/table_test") {
		t.Errorf("got %+v", field)
	}
}
