package embedded

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/store/engine"
)

func commitRows(t *testing.T, e *Engine, rows []engine.Row) {
	txn, err := e.Begin(t.Context())
	must.Pass(t, err)
	done := make(chan error, 1)
	txn.Commit(engine.Changes{Rows: rows}, func(err error) { done <- err })
	must.Pass(t, <-done)
}

func TestALeaderSoonStopsAskingTheDatabaseForNewKeys(t *testing.T) {
	const rows, size = 3 * partKeys, 2 * generationBytes / (3 * partKeys)
	e := openAlone(t)
	var old, fresh []string
	var batch []engine.Row
	for i := range rows {
		key := fmt.Sprintf("k%06d", i)
		old, fresh = append(old, key), append(fresh, key+"+")
		batch = append(batch, engine.Row{Key: key, Value: make([]byte, size)})
		if len(batch) == 1024 {
			commitRows(t, e, batch)
			batch = nil
		}
	}
	get := func(keys []string) (misses int) {
		opened, err := e.Begin(t.Context())
		must.Pass(t, err)
		_, err = opened.Get(keys)
		must.Pass(t, err)
		misses = opened.(*txn).misses
		opened.Commit(engine.Changes{}, func(error) {})
		return misses
	}
	if misses := get(fresh); misses != len(fresh) {
		t.Fatalf("with no filter, %d of %d new keys were looked up", misses, len(fresh))
	}
	must.Eventually(t, "a filter", func() bool { return !e.filtering.Load() })
	if misses := get(fresh); misses > len(fresh)/200 {
		t.Errorf("%d of %d new keys were looked up", misses, len(fresh))
	}
	txn, err := e.Begin(t.Context())
	must.Pass(t, err)
	defer txn.Abort()
	values, err := txn.Get(old)
	must.Pass(t, err)
	for i, value := range values {
		if len(value) != size {
			t.Fatalf("%s has %d bytes", old[i], len(value))
		}
	}
}

func TestAFilterOfAReplacedStateIsNotUsed(t *testing.T) {
	db, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem(), Logger: silent{pebble.DefaultLogger}})
	must.Pass(t, err)
	defer db.Close()
	m := newMachine(generationBytes)
	_, err = m.buildFilter(1, func(func([]byte) bool) error { return nil })
	must.Pass(t, err)
	_, err = m.buildFilter(1, func(func([]byte) bool) error { return m.Restore(db) })
	must.Pass(t, err)
	if _, known := m.summary.get([]byte("restored")); known {
		t.Error("a key of the new state is taken to be absent")
	}
}

func TestAFilterNeverOutgrowsItsShareOfTheCache(t *testing.T) {
	const maxBytes = 4096
	m := newMachine(generationBytes)
	for _, keys := range []int{maxBytes, 1000 * maxBytes, 10} {
		counted := must.Have(m.buildFilter(maxBytes, func(visit func([]byte) bool) error {
			for i := 0; i < keys && visit(fmt.Append(nil, i)); {
				i++
			}
			return nil
		}))(t)
		f := m.summary.filter
		if counted > maxBytes+1 || (f == nil) != (keys > maxBytes) || m.crowded != (f == nil) || f != nil && len(f.words) > maxBytes/8+1 {
			t.Errorf("of %d keys it counted %d; crowded is %v", keys, counted, m.crowded)
		}
	}
}
