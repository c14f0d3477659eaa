package main

import (
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/store/kv"
)

func TestLocateNamesNoShardThatMayNotHaveTheKeyYet(t *testing.T) {
	before := &kv.Map{Epoch: 1, Shards: [][]string{{"a"}, {"b"}}}
	during, moved := must.Have(before.Add([]string{"c"}))(t), 0
	for i := range 100 {
		key := strconv.Itoa(i)
		from, to := must.Have(locate(before, key))(t), must.Have(locate(during.Settled(), key))(t)
		got, err := locate(during, key)
		if slices.Equal(from, to) {
			if err != nil || !slices.Equal(got, from) {
				t.Errorf("key %s stays on %v, but got %v, %v", key, from, got, err)
			}
		} else if moved++; err == nil || !strings.Contains(err.Error(), "from "+from[0]+" to c") {
			t.Errorf("key %s moves from %v, but got %v, %v", key, from, got, err)
		}
	}
	if moved == 0 {
		t.Error("no key moved")
	}
}
