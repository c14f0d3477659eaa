package memory

import (
	"math"
	"strings"
	"time"

	"github.com/RaduBerinde/btreemap"

	"github.com/placewell/placewell/internal/store/engine"
)

// degree is that of the B-tree.
const degree = 16

// A tree holds a shard's rows. It is an engine.Txn for one batch after another.
type tree struct {
	rows    *btreemap.BTreeMap[string, []byte]
	started time.Time
}

func newTree() *tree { return &tree{btreemap.New[string, []byte](degree, strings.Compare), time.Now()} }

func (t *tree) Get(keys []string) ([][]byte, error) {
	values := make([][]byte, len(keys))
	for i, key := range keys {
		_, values[i], _ = t.rows.Get(key)
	}
	return values, nil
}

func (t *tree) Range(from, to string, rows, bytes int) (found []engine.Row, _ error) {
	for key, value := range t.rows.Ascend(btreemap.GE(from), btreemap.LT(to)) {
		found, bytes = append(found, engine.Row{Key: key, Value: value}), bytes-len(value)
		if len(found) == rows || bytes <= 0 {
			break
		}
	}
	return found, nil
}

func (t *tree) Clock() engine.Reading {
	return engine.Reading{Clock: 1, Time: time.Since(t.started), Exact: true}
}

func (t *tree) Full() bool { return false }

func (t *tree) Commit(changes engine.Changes, done func(error)) {
	dropped, _ := t.Range(changes.DropFrom, changes.DropTo, math.MaxInt, math.MaxInt) // It cannot fail.
	for _, row := range dropped {
		t.rows.Delete(row.Key)
	}
	for _, row := range changes.Rows {
		if row.Value == nil {
			t.rows.Delete(row.Key)
		} else {
			t.rows.ReplaceOrInsert(row.Key, row.Value)
		}
	}
	done(nil)
}

func (t *tree) Abort() {}
