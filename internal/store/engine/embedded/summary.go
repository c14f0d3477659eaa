package embedded

import (
	"bytes"
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"github.com/placewell/placewell/internal/replica"
)

// A summary answers most lookups in the database's place. It is right for every key that the
// machine does not hold, except while a snapshot is being installed. So only transactions use it:
// one that begins then has a former stamp, and does not commit. The zero value knows nothing.
type summary struct {
	// short has the rows whose keys are one byte. They are the shard's own, and every batch reads them.
	short  *shortRows
	filter *filter
}

type shortRows [256][]byte

func (s summary) get(key []byte) (value []byte, known bool) {
	if len(key) == 1 && s.short != nil {
		return s.short[key[0]], true
	}
	return nil, !s.filter.mayHold(key)
}

func readShortRows(state pebble.Reader) (*shortRows, error) {
	rows, err := state.NewIter(&pebble.IterOptions{UpperBound: []byte{replica.Reserved}})
	if err != nil {
		return nil, err
	}
	short := new(shortRows)
	for more := rows.First(); more; more = rows.SeekGE([]byte{rows.Key()[0] + 1}) {
		if key := rows.Key(); len(key) == 1 {
			short[key[0]] = bytes.Clone(rows.Value())
		}
	}
	return short, rows.Close()
}

func readRow(state pebble.Reader, key []byte) ([]byte, error) {
	value, closer, err := state.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	defer closer.Close()
	return bytes.Clone(value), nil
}

// stored lets the sealed generation go, once the database has it, and brings the summary up to date.
func (m *machine) stored() {
	m.mu.RLock()
	sealed, short, filter, next := m.sealed, *m.summary.short, m.summary.filter, m.nextFilter
	m.mu.RUnlock()
	for key := range short {
		number := sealed.find([]byte{byte(key)}, int32(len(sealed.versions)))
		if hides(sealed.drops, []byte{byte(key)}, number) {
			short[key] = nil
		} else if number != 0 {
			_, value := sealed.row(number)
			short[key] = bytes.Clone(value)
		}
	}
	m.addKeys(filter, sealed)
	m.addKeys(next, sealed)
	m.mu.Lock()
	defer m.mu.Unlock()
	m.summary.short, m.sealed = &short, nil
}
