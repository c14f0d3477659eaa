package embedded

import (
	"github.com/cockroachdb/pebble/v2"

	"github.com/placewell/placewell/internal/replica"
)

// memorySnapshot is what a machine held when a reader was opened.
type memorySnapshot struct {
	machine *machine
	stamp   []byte
	layers  []layer // newest first
	summary summary
}

// A layer is the versions of a generation below a limit.
type layer struct {
	*generation
	limit int32
	drops []drop
}

// open returns the applied state, as a memorySnapshot to lay over the database's rows.
// No generation is sealed or let go meanwhile, so the rows are no newer than the
// snapshot, and have all that came before it.
func (m *machine) open(state pebble.Reader) (memorySnapshot, *pebble.Iterator, error) {
	m.mu.RLock()
	defer m.mu.RUnlock()
	now := memorySnapshot{m, m.stamp, []layer{{m.young, m.whole, m.young.drops}}, m.summary}
	if m.sealed != nil {
		now.layers = append(now.layers, layer{m.sealed, int32(len(m.sealed.versions)), m.sealed.drops})
	}
	// Most keys of a ledger are new, so the last level's filters pay too, for as long as the cache can hold them.
	rows, err := state.NewIter(&pebble.IterOptions{UpperBound: []byte{replica.Reserved}, UseL6Filters: !m.crowded})
	return now, rows, err
}

func (at memorySnapshot) get(key []byte) (value []byte, found bool) {
	at.machine.mu.RLock()
	defer at.machine.mu.RUnlock()
	for _, l := range at.layers {
		number := l.find(key, l.limit)
		if hides(l.drops, key, number) {
			return nil, true
		}
		if number != 0 {
			_, value = l.row(number)
			return value, true
		}
	}
	return at.summary.get(key)
}
