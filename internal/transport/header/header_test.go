package header

import (
	"net/http"
	"reflect"
	"slices"
	"testing"

	"pgregory.net/rapid"
)

func TestAListHoldsWhatAMapWould(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var list List
		want, got := http.Header{}, http.Header{}
		for _, name := range rapid.SliceOfN(rapid.StringMatching(`[aB]{0,3}`), 1, 20).Draw(t, "names") {
			values := rapid.SampledFrom([][]string{nil, {""}, {"1", "2"}}).Draw(t, "values")
			list, want[name] = list.Set(name, values), values
			if !slices.Equal(list.Values(name), values) {
				t.Fatalf("%q of %v is not %q", name, list, values)
			}
		}
		list.CopyTo(got)
		if !reflect.DeepEqual(got, want) || !reflect.DeepEqual(list, Of(want, nil)) {
			t.Fatalf("%v became %v", want, list)
		}
	})
}
