package store_test

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/store/kv"
)

// A step is one operation with its result. Every written value is unique.
type step struct {
	kv.Write
	read bool
	got  kv.Record
	won  bool
	// unknown marks a write that may have been applied, at any time after its call.
	unknown bool
}

type register struct {
	revision, highest uint64
	value             string
	// hidden says that an unknown write made the value, and nobody has seen its revision.
	hidden bool
}

// reveal returns r with the revision that s shows it to have.
func (r register) reveal(s *step) register {
	shown := s.got.Revision
	if s.won || s.unknown {
		if shown = s.If; s.OnGuess() {
			shown ^= kv.InFlight([]byte(r.value)).Revision
		}
	}
	if r.hidden && shown > r.highest && !s.got.Guessed() && (s.read || !s.Always) {
		return register{revision: shown, highest: shown, value: r.value}
	}
	return r
}

var registers = porcupine.Model{
	Init: func() any { return register{} },
	Step: func(state, input, _ any) (bool, any) {
		s := input.(*step)
		r := state.(register).reveal(s)
		matches := s.Always || !r.hidden && s.Matches(kv.Record{Revision: r.revision, Value: []byte(r.value)})
		switch {
		case s.got.Guessed():
			return s.Guess && !s.won, r
		case s.unknown && !matches:
			return true, r
		case s.read || !matches:
			return !s.won && !r.hidden && s.got.Revision == r.revision && string(s.got.Value) == r.value, r
		case s.Delete:
			return s.won || s.unknown, register{highest: r.highest}
		case s.unknown:
			return true, register{highest: r.highest, value: string(s.Value), hidden: true}
		}
		return s.won && s.got.Revision > r.highest, register{revision: s.got.Revision, highest: s.got.Revision, value: string(s.Value)}
	},
}

// traffic is clients that work on a few keys. No operation of theirs may fail, except as tolerates says.
type traffic struct {
	t       *testing.T
	stop    func()
	counts  []atomic.Int64 // of each client's operations
	mu      sync.Mutex
	history map[kv.Key][]porcupine.Operation
	updates []porcupine.Operation
	// allDown is set from before the test stops every server until the clients have been served again.
	allDown atomic.Bool
}

// tolerates reports whether an operation succeeded, or used up its time while no server could serve. How long a whole
// shard takes to restart depends on the machine. The check of the history still covers such an operation.
func (tr *traffic) tolerates(err error) bool {
	return err == nil || tr.allDown.Load() && (errors.Is(err, context.DeadlineExceeded) || strings.Contains(err.Error(), "gave up after"))
}

const trafficKeys = 16

func startTraffic(t *testing.T, newClient func() kv.Store) *traffic {
	ctx, cancel := context.WithCancel(context.Background())
	var workers sync.WaitGroup
	tr := &traffic{t: t, counts: make([]atomic.Int64, 6), history: map[kv.Key][]porcupine.Operation{}}
	tr.stop = func() { cancel(); workers.Wait() }
	start := time.Now()
	var client kv.Store
	for id := range tr.counts {
		if id%2 == 0 {
			client = newClient()
		}
		client := client
		workers.Go(func() { tr.work(ctx, client, id, start) })
	}
	tr.startUpdates(ctx, &workers, newClient)
	t.Cleanup(tr.stop)
	return tr
}

func (tr *traffic) work(ctx context.Context, client kv.Store, id int, start time.Time) {
	random, seen := rand.New(rand.NewPCG(1, uint64(id))), map[kv.Key]uint64{}
	for n := 0; ctx.Err() == nil; n++ {
		key := kv.Key{Space: "traffic", Name: fmt.Sprint(random.IntN(trafficKeys))}
		s := &step{read: random.IntN(4) == 0, Write: kv.Write{
			Key: key, If: seen[key], Value: fmt.Appendf(nil, "%d/%-70d", id, n),
			Always: random.IntN(4) == 0, Delete: random.IntN(5) == 0, Queue: random.IntN(20) == 0, Guess: random.IntN(2) == 0,
			Expiry: kv.Expiry{DeleteAfter: time.Duration(random.IntN(2)) * time.Hour},
		}}
		var err error
		called := time.Since(start)
		if s.read {
			s.got, err = client.Get(context.WithoutCancel(ctx), key)
		} else {
			s.got, s.won, err = client.Swap(context.WithoutCancel(ctx), s.Write)
		}
		op := porcupine.Operation{ClientId: id, Input: s, Call: int64(called), Return: int64(time.Since(start))}
		if s.unknown = errors.Is(err, outcome.ErrUnknown); s.unknown {
			op.Return = math.MaxInt64
		}
		if err == nil || s.unknown {
			tr.mu.Lock()
			tr.history[key] = append(tr.history[key], op)
			tr.mu.Unlock()
		}
		if !tr.tolerates(err) {
			tr.t.Errorf("client %d: %v", id, err)
			return
		}
		if err != nil {
			continue
		}
		seen[key] = s.got.Revision
		tr.counts[id].Add(1)
		time.Sleep(time.Duration(random.IntN(1000)) * time.Microsecond)
	}
}

// advance waits until every client has done some more operations.
func (tr *traffic) advance(operations int64) {
	tr.t.Helper()
	targets := make([]int64, len(tr.counts))
	for id := range targets {
		targets[id] = tr.counts[id].Load() + operations
	}
	for id, target := range targets {
		must.Eventually(tr.t, "every client has made progress", func() bool { return tr.counts[id].Load() >= target || tr.t.Failed() })
	}
}

// verify lets the clients run on for a while, and then checks their history.
func (tr *traffic) verify() {
	tr.t.Helper()
	tr.advance(100)
	tr.stop()
	tr.verifyUpdates()
	for key, history := range tr.history {
		if result := porcupine.CheckOperationsTimeout(registers, history, time.Minute); result != porcupine.Ok {
			tr.t.Errorf("the %d operations on %v are not linearizable: %s", len(history), key, result)
		}
	}
}

func TestTheModelAllowsAnUnknownWriteEitherFateAndNoOther(t *testing.T) {
	read := func(revision uint64, value string) *step {
		return &step{read: true, got: kv.Record{Revision: revision, Value: []byte(value)}}
	}
	for name, c := range map[string]struct {
		later []*step
		legal bool
	}{
		"never applied":          {[]*step{read(5, "a")}, true},
		"applied late":           {[]*step{read(5, "a"), read(7, "b"), read(7, "b")}, true},
		"applied and undone":     {[]*step{read(7, "b"), read(5, "a")}, false},
		"with two revisions":     {[]*step{read(7, "b"), read(8, "b")}, false},
		"with an older revision": {[]*step{read(4, "b")}, false},
	} {
		history := []porcupine.Operation{
			{Input: &step{Write: kv.Write{Value: []byte("a")}, won: true, got: kv.Record{Revision: 5}}, Call: 0, Return: 1},
			{Input: &step{Write: kv.Write{Value: []byte("b"), If: 5}, unknown: true}, Call: 2, Return: math.MaxInt64},
		}
		for i, s := range c.later {
			history = append(history, porcupine.Operation{Input: s, Call: int64(3 + 2*i), Return: int64(4 + 2*i)})
		}
		if porcupine.CheckOperations(registers, history) != c.legal {
			t.Errorf("%s: want legal = %v", name, c.legal)
		}
	}
}
