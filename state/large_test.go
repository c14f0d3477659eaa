package state_test

import (
	"math/rand/v2"
	"testing"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/testing/knownbug"
	"github.com/placewell/placewell/state/statetest"
)

// noise returns text that does not compress.
func noise(seed byte, kib int) string {
	data := make([]byte, kib<<10)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(data)
	return string(data)
}

func TestALargeRecordCanBeWrittenDuringATwoWayChange(t *testing.T) {
	first, large := statetest.NewTable[nameOnly]("contacts"), noise(1, 1000)
	store := statetest.NewStore(t)
	before := store.Deploy(first).Context()
	must.Pass(t, first.Put(before, "k", nameOnly{large}))
	after := store.Deploy(restored).Context()
	must.Pass(t, replace(after, restored, withPhone{large, "555"}))
	must.Pass(t, replace(before, first, nameOnly{"a" + large}))
	expectRefusal(t, replace(after, restored, withPhone{large, string(make([]byte, 30<<10))}), "the limit is")
	store.Settle()
	if got, _, err := restored.Get(after, "k"); err != nil || got != (withPhone{"a" + large, "555"}) {
		t.Errorf("got %d bytes and %q: %v", len(got.Name), got.Phone, err)
	}
}

func TestALargeRecordCanBeReplacedAfterARollback(t *testing.T) {
	first := statetest.NewTable[nameOnly]("contacts")
	store := statetest.NewStore(t)
	store.Deploy(first)
	must.Pass(t, restored.Put(store.Deploy(restored).Context(), "k", withPhone{noise(1, 600), "555"}))
	knownbug.Expect(t, "large-record-unwritable-after-two-way-change", replace(store.Deploy(first).Context(), first, nameOnly{noise(2, 600)}))
}
