package mirror

import (
	"fmt"
	"slices"
	"testing"

	"github.com/fxamacker/cbor/v2"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/scratch"
)

// wrote is the result of a copy that has stored one record in the schema with the given number.
func wrote(key string, number byte, value any) result {
	record := append([]byte{3, number, 0}, must.Get(cbor.Marshal(value))...)
	return result{changes: []scratch.Change{{Key: kv.Key{Space: "loads", Name: key}, Value: record}}}
}

func TestRecordsAreComparedAcrossSchemas(t *testing.T) {
	type record = map[string]any
	old := wrote("k", 0, record{"Kilos": 2})
	for name, c := range map[string]struct {
		next           result
		differed, news []string
	}{
		"an added field":               {wrote("k", 0, record{"Kilos": 2, "Note": ""}), nil, []string{"write:loads.Note"}},
		"a wrong way back":             {wrote("k", 0, record{"Kilos": 2000}), []string{"write:loads.Kilos"}, nil},
		"a new schema":                 {wrote("k", 1, record{"Grams": 2000}), nil, nil},
		"a new schema and another key": {wrote("l", 1, record{"Grams": 2000}), []string{"write:loads"}, nil},
	} {
		if round := compare([3]result{old, c.next, old}, nil); !slices.Equal(round.Differed, c.differed) || !slices.Equal(round.added, c.news) {
			t.Errorf("%s gave %+v", name, round)
		}
	}
}

// The verdict takes a field to be noise unless the new copy is the odd one far more often than an old one.
func TestTheOddCopyIsFoundAlikeInEachPlace(t *testing.T) {
	usual := wrote("k", 0, map[string]int{"A": 1, "B": 1})
	for i, odd := range []result{wrote("l", 0, map[string]int{"A": 1, "B": 1}), wrote("k", 0, map[string]int{"A": 2, "B": 1}), wrote("k", 0, map[string]int{"A": 1}), {}} {
		differed := compare([3]result{usual, odd, usual}, nil).Differed
		first, last := compare([3]result{odd, usual, usual}, nil), compare([3]result{usual, usual, odd}, nil)
		if got, want := fmt.Sprint(first.noise, last.noise, first.Differed, last.Differed), fmt.Sprint(differed, differed, []int{}, []int{}); got != want || differed == nil {
			t.Errorf("case %d gave %s, and not %s", i, got, want)
		}
	}
}
