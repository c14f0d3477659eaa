package mirror

import (
	"fmt"
	"slices"
	"testing"

	"github.com/fxamacker/cbor/v2"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/cluster/schema"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/scratch"
)

func compare(forms []control.StoredForm, results [3]result) Round {
	return (&Trial{Stored: forms}).compare(results)
}

func printed(fields []string) []string { return Round{differed: fields}.Differed() }

// wrote is the result of a copy that has stored one record in the schema with the given number.
func wrote(key string, number byte, value any) result {
	record := append([]byte{3, number, 0}, must.Get(cbor.Marshal(value))...)
	return result{changes: []scratch.Change{{Key: kv.Key{Space: "loads", Name: key}, Value: record}}}
}

func TestRecordsAreComparedAcrossSchemas(t *testing.T) {
	type record = map[string]any
	old := wrote("k", 0, record{"Kilos": 2})
	forms := []control.StoredForm{{Table: "loads", Fields: []schema.Field{{Type: "struct"}, {Path: "Note", Type: "string"}}, Added: []string{"Note"}}}
	for name, c := range map[string]struct {
		next           result
		differed, news []string
		partly         bool
	}{
		"an added field":               {wrote("k", 0, record{"Kilos": 2, "Note": ""}), nil, []string{"write:loads.Note"}, false},
		"a wrong way back":             {wrote("k", 0, record{"Kilos": 2000}), []string{"write:loads.Kilos"}, nil, false},
		"a new schema":                 {wrote("k", 1, record{"Grams": 2000}), nil, nil, true},
		"a new schema and another key": {wrote("l", 1, record{"Grams": 2000}), []string{"write:loads"}, nil, true},
	} {
		if round := compare(forms, [3]result{old, c.next, old}); !slices.Equal(round.Differed(), c.differed) || !slices.Equal(printed(round.added), c.news) || c.partly != (round.partly != "") {
			t.Errorf("%s gave %+v", name, round)
		}
	}
}

// The verdict takes a field to be noise unless the new copy is the odd one far more often than an old one.
func TestTheOddCopyIsFoundAlikeInEachPlace(t *testing.T) {
	usual := wrote("k", 0, map[string]int{"A": 1, "B": 1})
	for i, odd := range []result{wrote("l", 0, map[string]int{"A": 1, "B": 1}), wrote("k", 0, map[string]int{"A": 2, "B": 1}), wrote("k", 0, map[string]int{"A": 1}),
		wrote("k", 0, map[string]int{"A": 1, "B": 1, "C": 1}), {}} {
		differed := compare(nil, [3]result{usual, odd, usual}).Differed()
		first, last := compare(nil, [3]result{odd, usual, usual}), compare(nil, [3]result{usual, usual, odd})
		if got, want := fmt.Sprint(printed(first.noise), printed(last.noise), first.Differed(), last.Differed()), fmt.Sprint(differed, differed, []int{}, []int{}); got != want || differed == nil {
			t.Errorf("case %d gave %s, and not %s", i, got, want)
		}
	}
}

func TestOnlyTheSchemaSaysThatAStoredFieldIsNew(t *testing.T) {
	type record = map[string]any
	forms := []control.StoredForm{{Table: "loads", Added: []string{"Note", "Stops.Gate"}, Fields: []schema.Field{
		{Type: "struct"}, {Path: "Discount", Type: "int"}, {Path: "Fees", Type: "map[string]int"}, {Path: "Note", Type: "string"},
		{Path: "Parts", Type: "[]*^3"}, {Path: "Stops", Type: "map[[2]int][]*struct"}, {Path: "Stops.Gate", Type: "int"}, {Path: "Stops.Note", Type: "string"},
	}}}
	stops := func(stop record) record { return record{"Stops": record{"Gate": []any{stop}}} }
	for name, c := range map[string]struct {
		first, next, last record
		differed, added   string
	}{
		"a field that was left out": {record{"Fees": nil}, record{"Fees": nil, "Discount": 900}, record{"Fees": nil}, "[write:loads.Discount]", "[]"},
		"one more key":              {record{"Fees": record{}}, record{"Fees": record{"Note": 0}}, record{"Fees": record{}}, "[write:loads.Fees]", "[]"},
		"random keys":               {record{"Fees": record{"a": 1}}, record{"Fees": record{"b": 1}}, record{"Fees": record{"c": 1}}, "[]", "[]"},
		"a new field in a map":      {stops(record{}), stops(record{"Gate": 1}), stops(record{}), "[]", "[write:loads.Stops.Gate]"},
		"a new field's namesake":    {stops(record{}), stops(record{"Note": "x"}), stops(record{}), "[write:loads.Stops.Note]", "[]"},
		"a type that holds itself": {
			record{"Parts": []any{record{}}}, record{"Parts": []any{record{"Note": "x"}}}, record{"Parts": []any{record{}}}, "[]", "[write:loads.Parts.Note]",
		},
	} {
		round := compare(forms, [3]result{wrote("k", 0, c.first), wrote("k", 0, c.next), wrote("k", 0, c.last)})
		if fmt.Sprint(round.Differed()) != c.differed || fmt.Sprint(printed(round.added)) != c.added {
			t.Errorf("%s gave %+v", name, round)
		}
	}
}

func TestARecordIsComparedInWhatEachCopyLeavesOfIt(t *testing.T) {
	forms := []control.StoredForm{{Table: "loads", Fields: []schema.Field{{Type: "struct"}, {Path: "Note", Type: "string"}}, Added: []string{"Note"}}}
	for kilos, want := range map[int]string{2: "[]", 3: "[write:loads.Kilos]"} {
		next := wrote("k", 0, map[string]any{"Kilos": kilos, "Note": ""})
		next.changes[0].Before = wrote("k", 0, map[string]any{"Kilos": 2}).changes[0].Value
		if round := compare(forms, [3]result{{}, next, {}}); fmt.Sprint(round.Differed()) != want {
			t.Errorf("with %d kilos, the round is %+v", kilos, round)
		}
	}
}

func TestAFlagExcusesNothingWhoseNameMerelyBeginsLikeIt(t *testing.T) {
	did := func(cents int) (r result) {
		for _, space := range []string{"orders", "orders.payments"} {
			change := wrote("k", 0, map[string]int{"Cents": cents}).changes[0]
			change.Key.Space = space
			r.changes = append(r.changes, change, scratch.Change{Key: kv.Key{Space: kv.CounterPrefix + space}, Added: int64(cents)})
		}
		r.answer.Body = fmt.Appendf(nil, `{"a": {"b": %d}, "a.c": %[1]d}`, cents)
		return r
	}
	for want, expected := range map[string][]string{
		"[answer:a.c counter:orders.payments write:orders.payments.Cents]": {"answer:a", "counter:orders", "write:orders"},
		"[answer:a.b counter:orders write:orders.Cents]":                   {"answer:a.c", "counter:orders.payments", "write:orders.payments"},
	} {
		if round := (&Trial{Expected: expected}).compare([3]result{did(1), did(2), did(1)}); fmt.Sprint(round.Differed()) != want {
			t.Errorf("with %q expected, %q differ", expected, round.Differed())
		}
	}
}
