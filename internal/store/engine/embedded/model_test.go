package embedded

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"pgregory.net/rapid"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/store/engine"
)

// bench is a machine over a database, with the rows that they should show.
type bench struct {
	*rapid.T
	db      *pebble.DB
	machine *machine
	model   map[string][]byte
	stamps  int
	dropped int    // the keys "t0" up to this one have been dropped
	store   func() // stores what was sealed; nil if nothing is
	opened  []openReader
}

type openReader struct {
	*reader
	want map[string][]byte
}

func (b *bench) key() string {
	if rapid.Bool().Draw(b.T, "tail") {
		return fmt.Sprintf("t%03d", b.dropped+rapid.IntRange(-2, 5).Draw(b.T, "due"))
	}
	return rapid.StringMatching("[abu][a-d]{0,2}").Draw(b.T, "key")
}

func (b *bench) apply(*rapid.T) {
	b.stamps++
	next := command{base: b.machine.stamp, stamp: fmt.Append(nil, b.stamps)}
	next.Format = newRowsFormat - rapid.Uint64Range(0, 1).Draw(b.T, "older")
	next.DropFrom = fmt.Sprintf("t%03d", b.dropped)
	b.dropped += rapid.IntRange(0, 2).Draw(b.T, "drop")
	next.DropTo = fmt.Sprintf("t%03d", b.dropped)
	if rapid.Bool().Draw(b.T, "anywhere") {
		next.DropFrom, next.DropTo = b.key(), b.key()
	}
	maps.DeleteFunc(b.model, func(key string, _ []byte) bool { return next.DropFrom <= key && key < next.DropTo })
	for range rapid.IntRange(0, 60).Draw(b.T, "rows") {
		row := engine.Row{Key: b.key()}
		row.New = b.model[row.Key] == nil && rapid.IntRange(0, 3).Draw(b.T, "marked") > 0
		if delete(b.model, row.Key); rapid.Bool().Draw(b.T, "set") {
			row.Value = next.stamp
			b.model[row.Key] = row.Value
		}
		next.Rows = append(next.Rows, row)
	}
	for i, want := range []any{nil, errOvertaken} {
		if result, err := b.machine.Apply(nil, 1, next.encode()); err != nil || result != want {
			b.Fatalf("copy %d gave %v, %v", i, result, err)
		}
	}
}

// advance seals, or takes what was sealed one step further.
func (b *bench) advance(*rapid.T) {
	if b.store != nil {
		b.store()
		return
	}
	write, stored := b.machine.Seal()
	want, stamp := maps.Clone(b.model), b.machine.stamp
	b.store = func() {
		batch := b.db.NewBatch()
		must.Pass(b, write(batch))
		must.Pass(b, batch.Commit(pebble.NoSync))
		b.store = func() { stored(); b.store = nil }

		restarted := newMachine(generationBytes)
		must.Pass(b, restarted.Restore(b.db))
		r := b.openOn(restarted)
		if values := must.Have(r.Get([]string{"a"}))(b); !slices.Equal(values[0], want["a"]) {
			b.Fatalf("after a restart a is %q, want %q", values[0], want["a"])
		}
		rows, err := r.Range("a", "z", 1000, 1<<20)
		must.Pass(b, err)
		if !slices.Equal(restarted.stamp, stamp) || !reflect.DeepEqual(rows, between(want, "a", "z", 1000)) {
			b.Fatalf("the database has %v at %q, want %v at %q", rows, restarted.stamp, want, stamp)
		}
	}
}

// filter builds a filter, while rows go on being written and moving to the database.
func (b *bench) filter(*rapid.T) {
	move := func() {
		for range rapid.IntRange(0, 4).Draw(b.T, "steps") {
			rapid.SampledFrom([]func(*rapid.T){b.apply, b.advance}).Draw(b.T, "step")(b.T)
		}
	}
	_, err := b.machine.buildFilter(1000, func(visit func([]byte) bool) error {
		move()
		rows, err := b.db.NewIter(nil)
		must.Pass(b, err)
		move()
		for more := rows.First(); more; more = rows.Next() {
			visit(rows.Key())
		}
		return rows.Close()
	})
	must.Pass(b, err)
}

func (b *bench) openOn(m *machine) *reader {
	held, rows, err := m.open(b.db)
	must.Pass(b, err)
	b.Cleanup(func() { must.Pass(b, rows.Close()) })
	return &reader{held: held, rows: rows}
}

func between(model map[string][]byte, from, to string, limit int) (rows []engine.Row) {
	for _, key := range slices.Sorted(maps.Keys(model)) {
		if from <= key && key < to && len(rows) < limit {
			rows = append(rows, engine.Row{Key: key, Value: model[key]})
		}
	}
	return rows
}

func (b *bench) read(*rapid.T) {
	b.opened = append(b.opened, openReader{b.openOn(b.machine), maps.Clone(b.model)})
	if last := b.opened[len(b.opened)-1]; rapid.Bool().Draw(b.T, "proposed") {
		next := command{Changes: engine.Changes{DropFrom: b.key(), DropTo: b.key(), Rows: []engine.Row{{Key: b.key(), Value: []byte("p")}}}}
		last.pending = []*proposal{new(chain).extend(&next)}
		maps.DeleteFunc(last.want, func(key string, _ []byte) bool { return next.DropFrom <= key && key < next.DropTo })
		last.want[next.Rows[0].Key] = next.Rows[0].Value
	}
	for _, r := range b.opened {
		key, limit := b.key(), rapid.IntRange(1, 30).Draw(b.T, "limit")
		values, err := r.Get([]string{key})
		must.Pass(b, err)
		if !slices.Equal(values[0], r.want[key]) {
			b.Fatalf("%s is %q, want %q", key, values[0], r.want[key])
		}
		from, to := rapid.StringMatching("[ab][a-d]?").Draw(b.T, "from"), rapid.StringMatching("[a-c][a-d]?").Draw(b.T, "to")
		rows, err := r.Range(from, to, limit, 1<<20)
		must.Pass(b, err)
		if want := between(r.want, from, to, limit); !reflect.DeepEqual(rows, want) {
			b.Fatalf("from %q to %q are %v, want %v", from, to, rows, want)
		}
	}
}

type silent struct{ pebble.Logger }

func (silent) Infof(string, ...any) {}

func TestAReaderKeepsItsMomentWhileRowsMoveToTheDatabase(t *testing.T) {
	rapid.Check(t, func(rt *rapid.T) {
		db, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem(), MemTableSize: 4 << 10, Logger: silent{pebble.DefaultLogger}})
		must.Pass(rt, err)
		rt.Cleanup(func() { must.Pass(rt, db.Close()) })
		b := &bench{T: rt, db: db, machine: newMachine(generationBytes), model: map[string][]byte{}}
		rt.Repeat(map[string]func(*rapid.T){"apply": b.apply, "advance": b.advance, "read": b.read, "filter": b.filter})
	})
}

func TestScansSortTheVersionsAndStillShowTheirOwnMoment(t *testing.T) {
	db := must.Have(pebble.Open("", &pebble.Options{FS: vfs.NewMem(), Logger: silent{pebble.DefaultLogger}}))(t)
	t.Cleanup(func() { must.Pass(t, db.Close()) })
	m, model, random := newMachine(generationBytes), map[string][]byte{}, rand.New(rand.NewPCG(1, 1))
	key := func() string { return fmt.Sprintf("r%03d", random.IntN(700)) }
	var opened []openReader
	for i := range 20 {
		next := command{base: m.stamp, stamp: fmt.Append(nil, i)}
		if i%4 == 0 {
			next.DropFrom, next.DropTo = key(), key()
		}
		maps.DeleteFunc(model, func(key string, _ []byte) bool { return next.DropFrom <= key && key < next.DropTo })
		for range runLength / 3 {
			row := engine.Row{Key: key()}
			row.New = model[row.Key] == nil
			if delete(model, row.Key); random.IntN(3) > 0 {
				row.Value, model[row.Key] = next.stamp, next.stamp
			}
			next.Rows = append(next.Rows, row)
		}
		must.Have(m.Apply(nil, 1, next.encode()))(t)
		held, rows, err := m.open(db)
		must.Pass(t, err)
		t.Cleanup(func() { must.Pass(t, rows.Close()) })
		opened = append(opened, openReader{&reader{held: held, rows: rows}, maps.Clone(model)})
		for _, r := range opened {
			from, limit := key(), 1+random.IntN(300)
			if got, want := must.Have(r.Range(from, "s", limit, 1<<20))(t), between(r.want, from, "s", limit); !reflect.DeepEqual(got, want) {
				t.Fatalf("from %q are %v, want %v", from, got, want)
			}
		}
	}
	if runs := *m.young.sorted['r'].Load(); covered(runs) != len(m.young.lanes['r']) || len(runs) > 5 {
		t.Errorf("%d runs cover %d of %d versions, so every later page must search more", len(runs), covered(runs), len(m.young.lanes['r']))
	}
}

// A sorted run ends the round early. A newer row from beyond that end must wait, or it would take the place of those between.
func TestARangeSkipsNoRowBetweenDeletedOnesAndANewerOne(t *testing.T) {
	db := must.Have(pebble.Open("", &pebble.Options{FS: vfs.NewMem(), Logger: silent{pebble.DefaultLogger}}))(t)
	t.Cleanup(func() { must.Pass(t, db.Close()) })
	m := newMachine(generationBytes)
	applied := command{base: m.stamp, stamp: []byte("1")}
	for i := range runLength {
		applied.Rows = append(applied.Rows, engine.Row{Key: fmt.Sprintf("r%04d", i)})
	}
	applied.Rows[500].Value = []byte("first")
	must.Have(m.Apply(nil, 1, applied.encode()))(t)
	held, rows, err := m.open(db)
	must.Pass(t, err)
	t.Cleanup(func() { must.Pass(t, rows.Close()) })
	r := &reader{held: held, rows: rows, pending: []*proposal{{rows: []engine.Row{{Key: "r9999", Value: []byte("last")}}}}}
	if got := must.Have(r.Range("r", "s", 1, 1<<20))(t); len(got) != 1 || got[0].Key != "r0500" {
		t.Errorf("the first row is %v, want r0500", got)
	}
}
