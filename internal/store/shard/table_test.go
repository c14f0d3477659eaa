package shard

import (
	"maps"
	"slices"
	"strings"
	"time"

	"pgregory.net/rapid"

	"github.com/placewell/placewell/internal/store/engine"
	"github.com/placewell/placewell/internal/store/kv"
)

// A table is an engine in a map, with a clock that the test moves.
type table struct {
	t       rapid.TB
	rows    map[string][]byte
	reading engine.Reading
	full    bool
	ranges  int // calls of Range
}

// newTable returns the newest shard of m.
func newTable(t rapid.TB, m *kv.Map) *table {
	tb := &table{t: t, rows: map[string][]byte{}, reading: engine.Reading{Clock: 1}}
	tb.configure(kv.Settings{Map: m, Index: len(m.Shards) - 1})
	return tb
}

var oneShard = &kv.Map{Epoch: 1, Shards: [][]string{{"a"}}, Moving: true}

func (tb *table) Get(keys []string) (values [][]byte, _ error) {
	for _, key := range keys {
		values = append(values, tb.rows[key])
	}
	return values, nil
}

func (tb *table) Range(from, to string, limit, size int) (rows []engine.Row, _ error) {
	tb.ranges++
	for _, key := range slices.Sorted(maps.Keys(tb.rows)) {
		if from <= key && key < to && len(rows) < limit && size > 0 {
			rows, size = append(rows, engine.Row{Key: key, Value: tb.rows[key]}), size-len(tb.rows[key])
		}
	}
	return rows, nil
}

func (tb *table) Clock() engine.Reading { return tb.reading }
func (tb *table) Full() bool            { return tb.full }
func (tb *table) Abort()                {}

func (tb *table) Commit(changes engine.Changes, done func(error)) {
	maps.DeleteFunc(tb.rows, func(key string, _ []byte) bool { return changes.DropFrom <= key && key < changes.DropTo })
	for _, row := range changes.Rows {
		if tb.rows[row.Key] = row.Value; row.Value == nil {
			delete(tb.rows, row.Key)
		}
	}
	done(nil)
}

func (tb *table) check(err error) {
	tb.t.Helper()
	if err != nil {
		tb.t.Fatal(err)
	}
}

func (tb *table) run(work func(*Batch)) {
	b := NewBatch(tb, nil)
	work(b)
	changes, _, err := b.Finish()
	tb.check(err)
	tb.Commit(changes, tb.check)
}

func (tb *table) configure(s kv.Settings) { tb.run(func(b *Batch) { tb.check(b.Configure(s)) }) }

func (tb *table) swap(r kv.Request) (answer kv.Answer) {
	tb.run(func(b *Batch) { answer = b.Swap(&r) })
	return answer
}

func (tb *table) get(key kv.Key) kv.Answer {
	v := NewView(tb, nil)
	answer := v.Get(&kv.Request{Write: kv.Write{Key: key}})
	tb.check(v.Err())
	return answer
}

// pass lets the shard's own time advance by some whole tenths of a second.
func (tb *table) pass(d time.Duration) {
	for ; d > 0; d -= 100 * time.Millisecond {
		tb.reading.Time += 110 * time.Millisecond
		tb.run(func(*Batch) {})
	}
}

func (tb *table) count(tag string) (n int) {
	for key := range tb.rows {
		if strings.HasPrefix(key, tag) {
			n++
		}
	}
	return n
}
