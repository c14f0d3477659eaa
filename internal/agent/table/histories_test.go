package table

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/fxamacker/cbor/v2"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/cluster/schema"
)

// A history drives the catalog and the records at random, beside a model that knows what each cell was last set to.
type history struct {
	*testing.T
	random  *rand.Rand
	catalog schema.Catalog
	records [3][]byte
	model   [3]map[cell]int64
	// removed has the fields that a deploy has left out, and that nobody has asked for since.
	removed map[string]bool
	served  []build
	// writers are the versions that the store has not fenced, oldest first.
	writers []*writerOfHistory
	last    uint64
	log     []string
	// counts says how often each kind of step happened.
	counts map[string]int
}

type writerOfHistory struct {
	build
	version uint64
	// uses has its own, and that of any processes which it adopted.
	uses []schema.Use
	// broken is set once the operator has allowed a change that may fail its requests.
	broken bool
}

func (h *history) note(kind, format string, args ...any) {
	h.counts[kind]++
	h.log = append(h.log, kind+" "+fmt.Sprintf(format, args...))
}

func (h *history) fail(format string, args ...any) {
	h.Fatalf("%s\nafter:\n%s", fmt.Sprintf(format, args...), strings.Join(h.log, "\n"))
}

func (h *history) serving() *writerOfHistory { return h.writers[len(h.writers)-1] }

func (h *history) deployAny() {
	r := h.random
	consent := schema.Consent{Breaking: r.IntN(8) == 0, Rollback: r.IntN(4) == 0}
	if consent.Rollback {
		h.deploy(h.served[max(0, len(h.served)-2-r.IntN(2))], consent)
		return
	}
	next := h.serving().successor(r)
	for _, path := range optional {
		_, has := next.fields[path]
		if name := (schema.FieldName{Table: "t", Path: path}); h.removed[path] && r.IntN(4) == 0 && has {
			consent.Revive = append(consent.Revive, name)
		} else if h.removed[path] && r.IntN(4) == 0 && !has {
			consent.Erase = append(consent.Erase, name)
		}
	}
	h.deploy(next, consent)
}

func (h *history) deploy(b build, consent schema.Consent) {
	h.last++
	if err := h.catalog.Admit(h.last, []schema.Table{b.schema}, consent); err != nil {
		h.counts["refused"]++
		return
	}
	h.note(map[bool]string{false: "deploy", true: "rollback"}[consent.Rollback], "%d %v %+v", h.last, b, consent)
	h.catalog.Cut(h.last)
	w := &writerOfHistory{build: b, version: h.last, uses: []schema.Use{h.catalog.Policy(h.last).Uses["t"]}}
	for i, other := range h.writers {
		other.broken = other.broken || consent.Breaking
		if consent.Rollback && i == len(h.writers)-2 && other.Declaration == b.Declaration {
			w.uses = append(w.uses, other.uses[0])
		}
	}
	for _, name := range consent.Erase {
		h.note("erase", "%v", name)
		h.forget(func(c cell) bool { return c.path == name.Path })
		delete(h.removed, name.Path)
	}
	for _, path := range optional {
		_, has := b.fields[path]
		asked := consent.Rollback || slices.Contains(consent.Revive, schema.FieldName{Table: "t", Path: path})
		if has && h.removed[path] && !asked {
			h.fail("the values of %s return unasked", path)
		}
		h.removed[path] = !has && (h.removed[path] || !consent.Rollback && h.holds(path))
	}
	h.served, h.writers = append(h.served, b), append(h.writers, w)
}

func (h *history) holds(path string) bool {
	for _, cells := range h.model {
		for c, n := range cells {
			if c.path == path && n != 0 {
				return true
			}
		}
	}
	return false
}

func (h *history) forget(matches func(cell) bool) {
	for _, cells := range h.model {
		maps.DeleteFunc(cells, func(c cell, _ int64) bool { return matches(c) })
	}
}

// check reads a record as w, and returns false if a breaking change has shut w out.
func (h *history) check(w *writerOfHistory, use schema.Use, key int) bool {
	s, err := w.open(h.records[key], use, false)
	if err != nil {
		if !w.broken {
			h.fail("version %d cannot read record %d: %v", w.version, key, err)
		}
		return false
	}
	got := w.view(w.read(s))
	for c, n := range got {
		if n != h.model[key][c] {
			h.fail("version %d reads %v of record %d as %d, and it is %d", w.version, c, key, n, h.model[key][c])
		}
	}
	for c := range h.model[key] {
		if _, has := got[c]; !has && strings.HasSuffix(c.path, ".ID") {
			h.fail("version %d misses the element %v of record %d", w.version, c, key)
		}
	}
	return true
}

func (h *history) write() {
	r := h.random
	w, key := h.writers[r.IntN(len(h.writers))], r.IntN(len(h.records))
	use, put, fine := w.uses[r.IntN(len(w.uses))], r.IntN(2) == 0, r.IntN(6) == 0
	if !h.check(w, use, key) {
		return
	}
	var view map[cell]int64
	var changed any
	next, err := w.edit(h.records[key], use, put, func(value any) error {
		w.change(r, value, fine)
		changed, view = value, w.view(value)
		return nil
	})
	if err != nil && strings.Contains(err.Error(), "would take the place") {
		next, err = h.replaceInTwoWrites(w, use, key, put, changed)
	}
	switch {
	case err == nil:
	case w.broken || fine && strings.Contains(err.Error(), "the field Amount"):
		h.counts["refused write"]++
		return
	default:
		h.fail("version %d cannot write record %d: %v", w.version, key, err)
	}
	h.note("write", "of record %d by version %d", key, w.version)
	maps.Copy(view, h.carried(key, view))
	h.records[key], h.model[key] = next, view
}

// replaceInTwoWrites follows the advice for a write that has removed one element and added another.
func (h *history) replaceInTwoWrites(w *writerOfHistory, use schema.Use, key int, put bool, changed any) ([]byte, error) {
	view := w.view(changed)
	isRemoved := func(c cell) bool {
		_, kept := view[c.owner()]
		return !kept && c.id != 0
	}
	if !slices.ContainsFunc(slices.Collect(maps.Keys(h.model[key])), isRemoved) {
		h.fail("version %d was refused, though it removed no element of record %d", w.version, key)
	}
	h.counts["replacement"]++
	emptied, err := w.edit(h.records[key], use, put, func(value any) error {
		for _, name := range []string{"List", "Map", "Ptr"} {
			reflect.ValueOf(value).Elem().FieldByName(name).SetZero()
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return w.edit(emptied, use, put, func(value any) error {
		reflect.ValueOf(value).Elem().Set(reflect.ValueOf(changed).Elem())
		return nil
	})
}

// carried returns the cells that a writer did not see, of the structs that it kept.
func (h *history) carried(key int, view map[cell]int64) map[cell]int64 {
	cells := maps.Clone(h.model[key])
	maps.DeleteFunc(cells, func(c cell, _ int64) bool {
		_, seen := view[c]
		_, kept := view[c.owner()]
		return seen || !kept && c.id != 0
	})
	return cells
}

func (h *history) sweep() {
	w := h.serving()
	if len(h.catalog.Sweeps(w.version)) == 0 {
		return
	}
	for key, record := range h.records {
		next, err := w.rewrite(record, w.uses[0])
		if err != nil {
			h.fail("version %d cannot sweep record %d: %v", w.version, key, err)
		}
		if h.records[key] = next; h.random.IntN(6) == 0 {
			return // It is interrupted.
		}
	}
	h.note("sweep", "by version %d", w.version)
	h.catalog.Swept(w.version, "t")
}

func (h *history) step() {
	switch n := h.random.IntN(12); {
	case n < 3 && len(h.writers) < 3:
		h.deployAny()
	case n < 5 && len(h.writers) > 1:
		h.note("gone", "%d", h.writers[0].version)
		h.catalog.Gone(h.writers[0].version)
		h.writers = h.writers[1:]
	case n < 6:
		h.note("window", "closes")
		h.catalog.CloseWindow(h.last)
	case n < 8:
		h.sweep()
	default:
		h.write()
	}
}

func TestNothingIsLostOrMisreadOverRandomHistories(t *testing.T) {
	t.Parallel()
	counts := map[string]int{}
	for seed := range uint64(150) {
		h := &history{T: t, random: rand.New(rand.NewPCG(seed, 0)), removed: map[string]bool{}, counts: counts}
		h.log = []string{fmt.Sprint("seed ", seed)}
		h.deploy(build{fields: map[string]bool{"A": false, "List.A": false}, rest: seed%4 > 0}.declared(), schema.Consent{})
		for step := range 120 {
			h.step()
			if step%40 == 0 { // A new leader takes over.
				logged := must.Get(cbor.Marshal(h.catalog))
				h.catalog = schema.Catalog{}
				must.Pass(t, cbor.Unmarshal(logged, &h.catalog))
			}
		}
		for key := range h.records {
			h.check(h.serving(), h.serving().uses[0], key)
		}
	}
	t.Log(counts)
	for _, kind := range []string{"deploy", "rollback", "refused", "erase", "sweep", "write", "refused write", "replacement"} {
		if counts[kind] < 20 {
			t.Errorf("the histories have only %d of %q", counts[kind], kind)
		}
	}
}
