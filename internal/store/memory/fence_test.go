package memory

import (
	"errors"
	"testing"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/store/kv"
)

func TestAShardRefusesAFencedVersionAndNotThoseAroundIt(t *testing.T) {
	store := New()
	for _, want := range []kv.Settings{{Fence: 2}, {Fence: 4}, {Floor: 1}} {
		must.Pass(t, store.configure(want))
	}
	for version, refused := range []bool{false, false, true, false, true, false} {
		_, _, err := store.Swap(t.Context(), kv.Write{Key: kv.Key{Space: "s"}, Always: true, Version: uint64(version)})
		if errors.Is(err, kv.ErrFenced) != refused {
			t.Errorf("a write of version %d gave %v", version, err)
		}
	}
}
