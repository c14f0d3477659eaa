package sim

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/placewell/placewell/internal/base/metrics/metricstest"
	"github.com/placewell/placewell/internal/base/sleep"
)

// hurry has every machine book so often that followers answer it, until stop is called.
func (w *world) hurry() (stop func()) {
	var running sync.WaitGroup
	hurrying, cancel := context.WithCancel(w.Context())
	for _, m := range w.machines {
		random, keys := rand.New(rand.NewPCG(w.random.Uint64(), 0)), w.workload.keys
		running.Go(func() {
			for sleep.For(hurrying, 20*time.Millisecond/time.Duration(len(w.shards))) {
				m.book(w.Context(), room(random.IntN(keys)), true, func() {})
			}
		})
	}
	return func() { cancel(); running.Wait() }
}

// relayer waits until a follower of the group answers writes, and returns it.
func (w *world) relayer(group []*server) *server {
	relayed := func(s *server) float64 { return metricstest.Counter(w, s.metrics, "placewell_store_relayed_total") }
	for range 300 {
		for _, s := range group {
			before := relayed(s)
			if time.Sleep(30 * time.Millisecond); relayed(s) > before {
				return s
			}
		}
	}
	w.Fatalf("none of %v answers writes as a follower", addresses(group))
	return nil
}

// loseRelayer keeps one replica behind, and then wipes or cuts off the follower that
// answers writes, or its leader. The other one restarts. Nothing may be lost.
func (w *world) loseRelayer() {
	group, stop := pick(w, w.shards...), w.hurry()
	defer stop()
	w.awaitTrusted(group)
	follower := w.relayer(group)
	others := slices.DeleteFunc(slices.Clone(group), func(s *server) bool { return s == follower })
	seat := w.random.IntN(len(others))
	behind, holders := others[seat], []*server{follower, others[1-seat]}
	w.note("%s relays, and %s is cut off", follower.address, behind.address)
	w.network.Isolate(behind.address, true)
	w.wait(2 * time.Second)

	w.random.Shuffle(len(holders), func(i, j int) { holders[i], holders[j] = holders[j], holders[i] })
	if pick(w, true, false) {
		w.wipe(holders[0])
		holders[1].crash()
		w.start(holders[1])
		w.network.Isolate(behind.address, false)
	} else {
		w.network.Isolate(behind.address, false)
		w.cutOff(holders[0].address)
	}
	w.awaitTrusted(group)
	w.relayer(group)
}
