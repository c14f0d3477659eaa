package store_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/store/kv"
)

// A step is one operation with its result. Every written value is unique.
type step struct {
	kv.Write
	read bool
	got  kv.Record
	won  bool
}

type register struct {
	revision, highest uint64
	value             string
}

var registers = porcupine.Model{
	Init: func() any { return register{} },
	Step: func(state, input, _ any) (bool, any) {
		r, s := state.(register), input.(*step)
		switch {
		case s.got.Guessed():
			return s.Guess && !s.won, r
		case s.read || !s.Matches(kv.Record{Revision: r.revision, Value: []byte(r.value)}):
			return !s.won && s.got.Revision == r.revision && string(s.got.Value) == r.value, r
		case s.Delete:
			return s.won, register{highest: r.highest}
		}
		return s.won && s.got.Revision > r.highest, register{s.got.Revision, s.got.Revision, string(s.Value)}
	},
}

// traffic is clients that work on a few keys. No operation of theirs may fail.
type traffic struct {
	t       *testing.T
	stop    func()
	counts  []atomic.Int64 // of each client's operations
	mu      sync.Mutex
	history map[kv.Key][]porcupine.Operation
	updates []porcupine.Operation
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
		if err != nil {
			tr.t.Errorf("client %d: %v", id, err)
			return
		}
		seen[key] = s.got.Revision
		tr.mu.Lock()
		tr.history[key] = append(tr.history[key], porcupine.Operation{
			ClientId: id, Input: s, Call: int64(called), Return: int64(time.Since(start)),
		})
		tr.mu.Unlock()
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
