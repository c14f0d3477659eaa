package embedded

import (
	"fmt"
	"testing"

	"github.com/placewell/placewell/internal/field"
	"github.com/placewell/placewell/internal/must"
)

func TestIndexGrowsOnlyWhenItMustAndKeepsEveryMoment(t *testing.T) {
	const keys, writes = 100, 3 * fewBuckets
	g, key := newGeneration(), func(i int) []byte { return fmt.Append(nil, i%keys) }
	for i := range writes {
		if i == keys && cap(g.versions)+len(g.newest) > 2*fewBuckets {
			t.Errorf("%d rows have room for %d, in %d buckets", i, cap(g.versions), len(g.newest))
		}
		must.Pass(t, g.add(field.AppendBytes(field.AppendBytes(nil, key(i)), fmt.Sprint(i)), keyRange{}))
	}
	if len(g.newest) < writes {
		t.Errorf("%d rows share %d buckets", writes, len(g.newest))
	}
	for i := range writes {
		if _, value := g.row(g.find(key(i), int32(i+2))); string(value) != fmt.Sprint(i) {
			t.Fatalf("just after write %d, its key had %q", i, value)
		}
	}
}
