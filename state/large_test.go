package state_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/state"
	"github.com/placewell/placewell/state/statetest"
)

// noise returns text that does not compress.
func noise(seed byte, kib int) string {
	data := make([]byte, kib<<10)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(data)
	return string(data)
}

func TestALargeRecordCanBeWrittenDuringATwoWayChange(t *testing.T) {
	reverse := func(text []byte) []byte { slices.Reverse(text); return text }
	first := statetest.NewTable[[]byte]("t")
	second := statetest.NewTable[[]byte]("t", state.Number(1), state.From(reverse, reverse))
	store := statetest.NewStore(t)
	blue, green := store.Deploy(first).Context(), store.Deploy(second).Context()
	must.Pass(t, first.Put(blue, "k", []byte(noise(1, 1023))))
	must.Pass(t, second.Put(green, "k", []byte(noise(2, 1023))))
	expect(blue, t, first, reverse([]byte(noise(2, 1023))))
	expectError(t, second.Put(green, "k", []byte(noise(3, 1024))), "the limit is")
	store.Settle()
	last := store.Deploy(second).Context()
	store.Settle()
	expect(last, t, second, []byte(noise(2, 1023)))
}

func TestALargeRecordCanBeReplacedAfterARollback(t *testing.T) {
	store := statetest.NewStore(t)
	store.Deploy(names)
	must.Pass(t, phones.Put(store.Deploy(phones).Context(), "k", withPhone{noise(1, 1000), "555"}))
	must.Pass(t, names.Put(store.Deploy(names).Context(), "k", nameOnly{noise(2, 1000)}))
	expect(store.Deploy(phones).Context(), t, phones, withPhone{noise(2, 1000), "555"})
}
