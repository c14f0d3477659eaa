package embedded

import (
	"bytes"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/store/engine"
)

var rangeSeeds = flag.Uint64("range-seeds", 16, "how many histories to compare ranges in")

// A history has a row in every place that Range merges: proposals, sorted runs, the versions
// after those, a sealed generation and the database. Its commands fill about a run each, or far less.
type history struct {
	*testing.T
	random  *rand.Rand
	keys    int
	db      *pebble.DB
	machine *machine
	model   map[string][]byte
	stamps  int
	store   func() // takes what was sealed one step further; nil if nothing is
}

// key spreads the numbers over three lanes, in order.
func (h *history) key(n int) string { return fmt.Sprintf("%c%05d", 'p'+min(3*n/h.keys, 2), n) }

// change returns a command that it has made in model. Its keys are scattered, or follow one another as in a queue.
func (h *history) change(model map[string][]byte, rows int) command {
	h.stamps++
	next := command{base: h.machine.stamp, stamp: fmt.Append(nil, h.stamps)}
	next.Format = newRowsFormat
	if from := h.random.IntN(h.keys); h.random.IntN(6) == 0 {
		next.DropFrom, next.DropTo = h.key(from), h.key(from+h.random.IntN(h.keys/3))
		maps.DeleteFunc(model, func(key string, _ []byte) bool { return next.DropFrom <= key && key < next.DropTo })
	}
	first, stride := h.random.IntN(h.keys), []int{1, 1, 7919}[h.random.IntN(3)]
	deleting, marking := []float64{0, 0.5, 0.99, 1}[h.random.IntN(4)], h.random.IntN(3) > 0
	for i := range min(rows, h.keys) {
		row := engine.Row{Key: h.key((first + i*stride) % h.keys)}
		row.New = marking && model[row.Key] == nil
		delete(model, row.Key)
		if h.random.Float64() >= deleting {
			row.Value, model[row.Key] = next.stamp, next.stamp
		}
		next.Rows = append(next.Rows, row)
	}
	slices.SortFunc(next.Rows, func(a, b engine.Row) int { return strings.Compare(a.Key, b.Key) })
	return next
}

func (h *history) advance() {
	if h.store != nil {
		h.store()
		return
	}
	write, stored := h.machine.Seal()
	h.store = func() {
		batch := h.db.NewBatch()
		must.Pass(h, write(batch))
		must.Pass(h, batch.Commit(pebble.NoSync))
		h.store = func() {
			stored()
			h.store = nil
		}
	}
}

// open opens a reader with up to two proposals, and returns a function that compares one of its ranges with the model.
func (h *history) open() (compare func()) {
	held, rows, err := h.machine.open(h.db)
	must.Pass(h, err)
	h.Cleanup(func() { must.Pass(h, rows.Close()) })
	r, model := &reader{held: held, rows: rows}, maps.Clone(h.model)
	for range h.random.IntN(3) {
		r.pending = append(r.pending, new(chain).extend(new(h.change(model, 1<<h.random.IntN(9)))))
	}
	all := between(model, "", "z", len(model))
	return func() {
		first := h.random.IntN(h.keys)
		from, to := h.key(first), h.key(first+h.random.IntN(h.keys))
		limit, size := 1<<h.random.IntN(14), 1<<h.random.IntN(20)
		got := must.Have(r.Range(from, to, limit, size))(h)
		if want := page(all, from, to, limit, size); !slices.EqualFunc(got, want, sameRow) {
			h.Fatalf("the first %d rows or %d bytes from %q to %q are %v, want %v", limit, size, from, to, got, want)
		}
	}
}

func sameRow(a, b engine.Row) bool { return a.Key == b.Key && bytes.Equal(a.Value, b.Value) }

func page(all []engine.Row, from, to string, limit, size int) (rows []engine.Row) {
	for _, row := range all {
		if from <= row.Key && row.Key < to && len(rows) < limit && size > 0 {
			rows, size = append(rows, row), size-len(row.Value)
		}
	}
	return rows
}

func TestARangeAgreesWithAModelWhereverItsRowsLie(t *testing.T) {
	t.Parallel()
	for seed := range *rangeSeeds {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			db := must.Have(pebble.Open("", &pebble.Options{FS: vfs.NewMem(), Logger: silent{pebble.DefaultLogger}}))(t)
			t.Cleanup(func() { must.Pass(t, db.Close()) })
			h := &history{
				T: t, random: rand.New(rand.NewPCG(seed, 1)), keys: 750 << (seed % 4),
				db: db, machine: newMachine(generationBytes), model: map[string][]byte{},
			}
			var readers []func()
			for range 30 {
				next := h.change(h.model, h.random.IntN([]int{2 * runLength, 4 * shortestRun}[seed/4%2]))
				must.Have(h.machine.Apply(nil, 1, next.encode()))(t)
				if h.random.IntN(3) == 0 {
					h.advance()
				}
				readers = append(readers, h.open())
				for range 20 {
					readers[h.random.IntN(len(readers))]()
				}
			}
		})
	}
}

// BenchmarkRangeBesideWrites reads 20 rows after each small command, in a generation that holds up to 200,000 versions.
func BenchmarkRangeBesideWrites(b *testing.B) {
	db := must.Have(pebble.Open("", &pebble.Options{FS: vfs.NewMem(), Logger: silent{pebble.DefaultLogger}}))(b)
	b.Cleanup(func() { must.Pass(b, db.Close()) })
	m, random := newMachine(generationBytes), rand.New(rand.NewPCG(1, 1))
	for i := 0; b.Loop(); i++ {
		if len(m.young.versions) > 200_000 {
			m = newMachine(generationBytes)
		}
		next := command{base: m.stamp, stamp: fmt.Append(nil, i)}
		for range 20 {
			next.Rows = append(next.Rows, engine.Row{Key: fmt.Sprintf("r%016x", random.Uint64()), Value: make([]byte, 60)})
		}
		must.Have(m.Apply(nil, 1, next.encode()))(b)
		held, rows, err := m.open(db)
		must.Pass(b, err)
		group := fmt.Sprintf("r%03x", random.IntN(1<<12))
		must.Have((&reader{held: held, rows: rows}).Range(group, group+"z", 20, 1<<20))(b)
		must.Pass(b, rows.Close())
	}
}
