package state_test

import (
	"math"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/state/statetest"
)

type money struct {
	Amount   int
	Currency string
}

func (m money) IsZero() bool { return m.Amount == 0 }

func TestTagsLeaveOutNothingThatMatters(t *testing.T) {
	type invoice struct {
		Total    money          `json:"total,omitzero"`
		Deposit  *money         `json:"deposit,omitzero"`
		Lines    []int          `json:"lines,omitempty"`
		Taxes    map[string]int `json:"taxes,omitempty"`
		Rounding float64        `json:"rounding,omitempty"`
		Paid     *time.Time     `json:"paid,omitzero"`
	}
	invoices := statetest.NewTable[invoice]("invoices")
	ctx := statetest.NewStore(t).Deploy(invoices).Context()
	full := invoice{money{0, "EUR"}, &money{}, []int{}, map[string]int{}, math.Copysign(0, -1), &time.Time{}}
	for _, want := range []invoice{{}, full, {}} {
		must.Have(invoices.Update(ctx, "k", func(i *invoice, _ bool) error { *i = want; return nil }))(t)
		got, _, err := invoices.Get(ctx, "k")
		if err != nil || !reflect.DeepEqual(got, want) || math.Signbit(got.Rounding) != math.Signbit(want.Rounding) {
			t.Errorf("got %+v, %v, want %+v", got, err, want)
		}
	}
}

type (
	// A forgetful reads into a copy of itself.
	forgetful struct{ text string }
	// A nothing marshals as null.
	nothing struct{}
	// A folded marshals without its case.
	folded string
)

func (f forgetful) MarshalBinary() ([]byte, error)  { return []byte(f.text), nil }
func (forgetful) UnmarshalBinary([]byte) error      { return nil }
func (nothing) MarshalCBOR() ([]byte, error)        { return []byte{0xf6}, nil }
func (*nothing) UnmarshalCBOR([]byte) error         { return nil }
func (f folded) MarshalBinary() ([]byte, error)     { return []byte(strings.ToLower(string(f))), nil }
func (f *folded) UnmarshalBinary(data []byte) error { *f = folded(data); return nil }

func TestAWriteThatMethodsWouldLoseNamesItsField(t *testing.T) {
	type record struct {
		Notes []forgetful
		Maybe *nothing
		Seen  map[folded]int
	}
	records := statetest.NewTable[record]("records")
	ctx := statetest.NewStore(t).Deploy(records).Context()
	for want, value := range map[string]record{
		".Notes[]: the methods of": {Notes: []forgetful{{"lost"}}},
		".Maybe: it points to":     {Maybe: &nothing{}},
		".Seen: two of its keys":   {Seen: map[folded]int{"a": 1, "A": 2}},
	} {
		if err := records.Put(ctx, "k", value); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}
