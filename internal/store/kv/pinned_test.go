package kv_test

import (
	"errors"
	"testing"

	"github.com/placewell/placewell/internal/store/kv"
)

func TestAPinnedKeyLiesInItsSlot(t *testing.T) {
	for _, slot := range []int{0, 255, 256, kv.Slots - 1} {
		key := kv.Pin("@holds", slot, "rest")
		if key.Slot() != slot {
			t.Errorf("a key pinned to slot %d lies in %d", slot, key.Slot())
		}
		if inTable := (kv.Key{Space: "holds", Name: key.Name}); inTable.Slot() != kv.Slot(key.Name) {
			t.Errorf("a table's key %q left the slot of its hash", key.Name)
		}
	}
	if err := (kv.Key{Space: "@holds", Name: "x"}).Validate(); !errors.Is(err, kv.ErrInvalid) {
		t.Errorf("a pinned name with half a slot gave %v", err)
	}
}
