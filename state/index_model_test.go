package state_test

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/placewell/placewell"
	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/testing/bubble"
	"github.com/placewell/placewell/state"
	"github.com/placewell/placewell/state/statetest"
)

type cargo struct {
	Owner  string
	Loaded time.Time
	Mark   string
	Size   struct {
		Tons  float64
		Boxes int8 `cbor:"n"`
	}
}

// An ordering is one definition of an index by owner, and what it means.
type ordering struct {
	options []state.IndexOption
	compare func(a, b cargo) int
}

var (
	awkwardTexts = []string{"", "\x00", "\x00\x00", "a", "a\x00", "a\x00\xff", "a\x01", "ab", "b", "\xff", "\xff\xff"}
	owners       = awkwardTexts[:3]
	orderings    = []ordering{
		{nil, func(_, _ cargo) int { return 0 }},
		{[]state.IndexOption{state.Descending("Loaded")}, func(a, b cargo) int { return b.Loaded.Compare(a.Loaded) }},
		{[]state.IndexOption{state.Ascending("Loaded")}, func(a, b cargo) int { return a.Loaded.Compare(b.Loaded) }},
		{[]state.IndexOption{state.Descending("Mark"), state.Ascending("Size.n")}, func(a, b cargo) int {
			return cmp.Or(cmp.Compare(b.Mark, a.Mark), cmp.Compare(a.Size.Boxes, b.Size.Boxes))
		}},
		{[]state.IndexOption{state.Ascending("Size.Tons"), state.Ascending("Mark")}, func(a, b cargo) int {
			return cmp.Or(cmp.Compare(a.Size.Tons, b.Size.Tons), cmp.Compare(a.Mark, b.Mark))
		}},
	}
)

// A cargoBuild is a version with some of the orderings.
type cargoBuild struct {
	*statetest.Version
	table   *state.Table[cargo]
	indexes map[int]*state.Index[string, cargo]
}

// A cargoModel drives a store, and knows what it must hold.
type cargoModel struct {
	t       *testing.T
	random  *rand.Rand
	store   *statetest.Store
	records map[string]cargo
	// builds has all that were deployed, of which the last few may write.
	builds  []cargoBuild
	writers int
	// complete has the orderings that the newest build must be able to read.
	complete map[int]bool
}

func oneOf[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

func (m *cargoModel) deploy() {
	b := cargoBuild{table: statetest.NewTable[cargo]("cargo", state.KeepFor(10*time.Second)), indexes: map[int]*state.Index[string, cargo]{}}
	for i, o := range orderings {
		if m.random.IntN(4) > 0 {
			b.indexes[i] = state.NewIndex[string](b.table, "Owner", o.options...)
		}
	}
	if len(m.builds) > 0 && m.random.IntN(3) == 0 {
		b = oneOf(m.random, m.builds...)
	}
	b.Version = m.store.DeployBreaking(b.table) // It may replace an index.
	for i := range orderings {
		m.complete[i] = b.indexes[i] != nil && (m.complete[i] || len(m.builds) == 0)
	}
	m.builds = append(m.builds, b)
	m.writers = min(2, len(m.builds))
}

// write makes one random write, and the same change in records.
func (m *cargoModel) write(ctx context.Context, table *state.Table[cargo], records map[string]cargo) error {
	key := oneOf(m.random, awkwardTexts...)
	c, exists := records[key]
	switch m.random.IntN(6) {
	case 0:
		delete(records, key)
		if m.random.IntN(2) == 0 {
			return table.Delete(ctx, key)
		}
		_, err := table.Update(ctx, key, func(*cargo, bool) error { return state.ErrDelete })
		return err
	case 1:
		c.Owner = oneOf(m.random, owners...)
	case 2:
		c.Loaded = time.Unix(oneOf[int64](m.random, -1e10, -1, 0, 1, 1e10), m.random.Int64N(2)).UTC()
	case 3:
		c.Mark = oneOf(m.random, awkwardTexts...)
	case 4:
		c.Size.Tons = oneOf(m.random, math.Inf(-1), -2, -0.5, math.Copysign(0, -1), 0, 0.5, 2, math.Inf(1))
		c.Size.Boxes = oneOf[int8](m.random, -128, -1, 0, 127)
	}
	records[key] = c
	if m.random.IntN(2) == 0 {
		return table.Put(ctx, key, c)
	}
	if !exists {
		return table.Insert(ctx, key, c)
	}
	_, err := table.Update(ctx, key, func(stored *cargo, _ bool) error {
		*stored = c
		return nil
	})
	return err
}

func (m *cargoModel) transact(b cargoBuild) {
	after, result := maps.Clone(m.records), oneOf(m.random, nil, nil, errors.New("undone"))
	err := state.Atomically(b.Context(), func(ctx context.Context) error {
		for range 1 + m.random.IntN(6) {
			must.Pass(m.t, m.write(ctx, b.table, after))
		}
		return result
	})
	if !errors.Is(err, result) {
		m.t.Fatalf("the transaction gave %v, want %v", err, result)
	}
	if err == nil {
		m.records = after
	}
}

// age lets time pass, and asks the table which records have expired.
func (m *cargoModel) age(b cargoBuild) {
	time.Sleep(3 * time.Second)
	synctest.Wait()
	maps.DeleteFunc(m.records, func(key string, _ cargo) bool {
		_, exists, err := b.table.Get(b.Context(), key)
		must.Pass(m.t, err)
		return !exists
	})
}

// check requires an index to list just what the model has, or else to refuse if it may.
func (m *cargoModel) check(b cargoBuild, i int, mayRefuse bool) {
	owner, limit := oneOf(m.random, owners...), 1+m.random.IntN(5)
	var want []state.Entry[cargo]
	for _, key := range slices.Sorted(maps.Keys(m.records)) {
		if m.records[key].Owner == owner {
			want = append(want, state.Entry[cargo]{Key: key, Value: m.records[key]})
		}
	}
	slices.SortStableFunc(want, func(a, b state.Entry[cargo]) int { return orderings[i].compare(a.Value, b.Value) })
	got, err := listAll(b.Context(), b.indexes[i], owner, limit)
	if mayRefuse && errors.Is(err, placewell.ErrRefused) {
		return
	}
	if err != nil || !slices.Equal(got, want) {
		m.t.Fatalf("index %d lists %+v, %v for %q; want %+v", i, got, err, owner, want)
	}
}

func listAll[G, T any](ctx context.Context, index *state.Index[G, T], group G, limit int) (all []state.Entry[T], _ error) {
	for cursor := ""; ; {
		page, next, err := index.List(ctx, group, cursor, limit)
		all, cursor = append(all, page...), next
		if len(page) > limit || next != "" && len(page) < limit {
			err = fmt.Errorf("a page has %d records, and the limit is %d", len(page), limit)
		}
		if err != nil || next == "" {
			return all, err
		}
	}
}

func TestAnIndexAgreesWithItsTableOrRefusesThroughAnyHistory(t *testing.T) {
	for seed := range uint64(6) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			bubble.Test(t, func(t *testing.T) {
				m := &cargoModel{t: t, random: rand.New(rand.NewPCG(seed, 0)), store: statetest.NewStore(t), records: map[string]cargo{}, complete: map[int]bool{}}
				m.deploy()
				for range 200 {
					m.step()
				}
			})
		})
	}
}

func (m *cargoModel) step() {
	switch b, n := oneOf(m.random, m.builds[len(m.builds)-m.writers:]...), m.random.IntN(20); {
	case n == 0:
		m.deploy()
	case n == 1:
		m.store.Settle()
		m.writers = 1
		for i := range m.builds[len(m.builds)-1].indexes {
			m.complete[i] = true
		}
	case n == 2:
		m.age(b)
	case n < 8:
		m.transact(b)
	default:
		must.Pass(m.t, m.write(b.Context(), b.table, m.records))
	}
	for age := range min(3, len(m.builds)) { // The oldest of these has gone, and may not know it.
		for i := range orderings {
			if b := m.builds[len(m.builds)-1-age]; b.indexes[i] != nil {
				m.check(b, i, age > 0 || !m.complete[i])
			}
		}
	}
}
