package embedded

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/store/engine"
)

func setRows(t *testing.T, e *Engine, count int, value []byte) {
	txn, done := must.Have(e.Begin(t.Context()))(t), make(chan error, 1)
	var changes engine.Changes
	for i := range count {
		changes.Rows = append(changes.Rows, engine.Row{Key: fmt.Sprintf("r%06d", i), Value: value})
	}
	txn.Commit(changes, func(err error) { done <- err })
	must.Pass(t, <-done)
}

// storeRows returns once the database has the first row. It asks for no compaction, since the next would have to wait ten times as long.
func storeRows(t *testing.T, e *Engine) {
	must.Eventually(t, "the rows are stored", func() bool {
		must.Pass(t, e.group.WithFiles(t.Context(), func(context.Context, string, uint64) error { return nil }))
		r := must.Have(e.newReader(nil))(t)
		defer r.close()
		_, inMemory := r.changed("r000000")
		return !inMemory
	})
}

func TestRangesThatPassDeletedRowsHaveThemDropped(t *testing.T) {
	t.Parallel()
	e := openAlone(t)
	setRows(t, e, 10*leastPassed, []byte{1})
	storeRows(t, e)
	setRows(t, e, 10*leastPassed, nil)
	wasteful := func(ranges int) (wasted bool) {
		must.Pass(t, e.View(t.Context(), func(r engine.Reader) error {
			for range ranges {
				must.Have(r.Range("r", "s", 10, 1<<20))(t)
			}
			wasted = r.(view).waste.passed > 0
			return nil
		}))
		return wasted
	}
	if !wasteful(mostPassed/(10*leastPassed) + 1) { // So one view is enough to ask, however slow the host is.
		t.Fatal("the range passed no deleted rows")
	}
	must.Eventually(t, "a range passes them no more", func() bool { return !wasteful(1) })
}

func TestReadingAheadGivesUpAtItsBound(t *testing.T) {
	t.Parallel()
	const size, count = 1 << 20, engine.MaxAhead>>20 + 1
	e := openAlone(t)
	var keys []string
	for i := range count {
		keys = append(keys, fmt.Sprintf("r%06d", count-1-i))
		txn, done := must.Have(e.Begin(t.Context()))(t), make(chan error, 1)
		txn.Commit(engine.Changes{Rows: []engine.Row{{Key: keys[i], Value: make([]byte, size)}}}, func(err error) { done <- err })
		must.Pass(t, <-done)
	}
	storeRows(t, e)
	slices.Sort(keys)
	must.Pass(t, e.View(t.Context(), func(r engine.Reader) error {
		if _, err := r.(engine.AheadReader).GetAhead(keys); !errors.Is(err, engine.ErrTooLarge) {
			t.Errorf("reading %d MiB ahead gave %v", count, err)
		}
		_, err := r.(engine.AheadReader).GetAhead(keys[1:])
		return err
	}))
}
