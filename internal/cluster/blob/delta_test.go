package blob

import (
	"bytes"
	"io"
	"math/rand/v2"
	"os"
	"slices"
	"testing"
	"testing/iotest"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/transport/pki"
)

func randomBytes(r *rand.Rand, size int) []byte {
	b := make([]byte, size)
	for i := range b {
		b[i] = byte(r.Uint32())
	}
	return b
}

// builds returns two executables that do not compress. The second has new code, and every address after that has moved.
func builds() (base, next []byte) {
	r := rand.New(rand.NewPCG(1, 1))
	base = randomBytes(r, 8*piece)
	next = slices.Insert(slices.Clone(base), 1000, randomBytes(r, 77)...)
	for at := 2000; at+4 <= len(next); at += 13 {
		le.PutUint32(next[at:], le.Uint32(next[at:])+77)
	}
	copy(next[2000:], base[2000-77:2100-77]) // A run is found by an exact match.
	return base, next
}

func TestADifferenceTurnsAnyBaseIntoAnyBytes(t *testing.T) {
	for seed := range uint64(200) {
		r := rand.New(rand.NewPCG(seed, 0))
		base := randomBytes(r, r.IntN(1<<r.IntN(18)))
		var want []byte
		for range r.IntN(6) {
			from := r.IntN(len(base) + 1)
			want = slices.Concat(want, base[from:from+r.IntN(len(base)-from+1)], randomBytes(r, r.IntN(1<<r.IntN(13))), make([]byte, r.IntN(40)))
		}
		for range r.IntN(len(want)/50 + 1) {
			want[r.IntN(len(want))]++
		}
		var difference bytes.Buffer
		must.Pass(t, writeDifference(&difference, base, slices.Clone(want)))
		steps := difference.Bytes()
		if got, err := io.ReadAll(iotest.HalfReader(newPatcher(&difference, bytes.NewReader(base)))); err != nil || !bytes.Equal(got, want) {
			t.Fatalf("with seed %d it gave %d bytes that are not the %d wanted, and %v", seed, len(got), len(want), err)
		}
		// Whatever the damage, reading ends.
		copy(steps, randomBytes(r, 3))
		_, _ = io.Copy(io.Discard, newPatcher(bytes.NewReader(steps), bytes.NewReader(base)))
	}
}

// holding returns a source that holds executables. It is a manager's unless it has a budget.
func holding(t *testing.T, budget Budget, executables ...[]byte) (*Store, string) {
	s, address := source(t)
	s.Budget, s.packWithin = budget, time.Hour
	for _, executable := range executables {
		must.Get(s.Put(bytes.NewReader(executable)))
	}
	return s, address
}

func changeOf(base, next []byte) change {
	return change{must.Get(Hash(bytes.NewReader(next))), must.Get(Hash(bytes.NewReader(base)))}
}

func fetchOver(t *testing.T, s *Store, c change, address string) {
	t.Helper()
	must.Pass(t, s.FetchOver(t.Context(), as(pki.Node), pki.Manager, c.Hash, c.Base, []string{address}))
	must.Pass(t, s.Verify(c.Hash))
}

func TestANodeThatHoldsTheBaseGetsAndPassesOnOnlyTheDifference(t *testing.T) {
	base, next := builds()
	c, spent := changeOf(base, next), new(tally)
	_, managerAddress := holding(t, nil, base, next)
	node, nodeAddress := holding(t, spent, base)
	fetchOver(t, node, c, managerAddress)
	sentPart := func(held ...[]byte) float64 {
		asker, _ := holding(t, nil, held...)
		spent.Store(0)
		fetchOver(t, asker, c, nodeAddress)
		return float64(spent.Load()) / float64(pieceCPU+networkCPU) * piece / float64(len(next))
	}
	if part := sentPart(base); part > 0.25 {
		t.Errorf("it sent %.2f of the bytes", part)
	}
	if part := sentPart(); part < 0.99 {
		t.Errorf("to a node without the base, it sent %.2f of the bytes", part)
	}
	node.latestDelta.set("", nil)
	if part := sentPart(base); part < 0.99 {
		t.Errorf("a node made the difference itself, and sent %.2f of the bytes", part)
	}
}

func TestAnExecutableArrivesWholeWhereNoDifferenceServes(t *testing.T) {
	base, next := builds()
	c := changeOf(base, next)
	damage := func(s *Store) {
		path := must.Get(s.Path(c.Base))
		must.Pass(t, os.Chmod(path, 0o600))
		must.Pass(t, os.WriteFile(path, base[1:], 0o600))
	}
	for name, spoil := range map[string]func(manager, node *Store){
		"the node's base is damaged":    func(_, node *Store) { damage(node) },
		"the manager's base is damaged": func(manager, _ *Store) { damage(manager) },
		"the manager lacks the base":    func(manager, _ *Store) { must.Pass(t, manager.KeepOnly([]string{c.Hash})) },
		"the manager is too slow":       func(manager, _ *Store) { manager.packWithin = 0 },
		"the difference is damaged":     func(manager, _ *Store) { clear(manager.delta(c)[0][100:]) },
	} {
		t.Run(name, func(t *testing.T) {
			manager, address := holding(t, nil, base, next)
			node, _ := holding(t, new(tally), base)
			spoil(manager, node)
			fetchOver(t, node, c, address)
			if node.latestDelta.get(c.key()) != nil {
				t.Error("the node keeps a difference to pass on")
			}
		})
	}
}
