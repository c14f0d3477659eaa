package sim

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/clock"
	"github.com/placewell/placewell/internal/testing/bubble"
)

var (
	seeds  = flag.Int("seeds", len(episodes), "how many runs to simulate")
	replay = flag.Int("seed", -1, "run only this seed, with the servers' logs")
	only   = flag.String("episode", "", "run only episodes of this `name`")
)

// By the real clock, the servers would think that they had been paused or that the date had been set, as the host's speed varied.
func TestMain(m *testing.M) {
	clock.FollowPackageTime()
	m.Run()
}

const episodesPerRun = 3

// An episode is a fault and the operator's answer to it.
type episode struct {
	name string
	run  func(*world)
}

var episodes = []episode{
	{"recover-shard", func(w *world) { w.recoverShard(w.random.IntN(len(w.shards))) }},
	{"recover-twice", (*world).recoverTwice},
	{"recover-giver", (*world).recoverGiver},
	{"back-up-two-owners", func(w *world) {
		w.recoverInAMove()
		w.storeBackups = nil
		w.backUpStore()
		w.restoreStore(w.wipe(slices.Concat(w.shards...)...))
	}},
	{"recover-taker", (*world).recoverTaker},
	{"lose-relayer", (*world).loseRelayer},
	{"recover-managers", (*world).recoverManagers},
	{"fault-in-move", func(w *world) {
		finish := w.beginAddShard()
		w.wait(time.Second)
		if group := pick(w, append(slices.Clone(w.shards), w.managers)...); pick(w, true, false) {
			w.restart(group)
		} else {
			w.cutOff(pick(w, group...).address)
		}
		finish()
	}},
	{"restore-managers", func(w *world) {
		w.backUpManagers()
		pick(w, w.addShard, w.addShard, w.replace)()
		w.restoreManagers(false)
		w.addShard()
	}},
	{"restore-elsewhere", func(w *world) {
		w.backUpManagers()
		w.backUpInAnyState()
		w.serve()
		w.restoreElsewhere()
	}},
	{"lose-shard", func(w *world) {
		w.backUpInAnyState()
		w.serve()
		w.loseShard()
	}},
	{"lose-forwarder", (*world).loseForwarder},
	{"recover-in-move", (*world).recoverInAMove},
	{"recover-two-shards", (*world).recoverTwoShards},
}

func TestProcedures(t *testing.T) {
	first, end := 0, *seeds
	if *replay >= 0 {
		first, end = *replay, *replay+1
	}
	for seed := first; seed < end; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			bubble.Test(t, func(t *testing.T) { run(t, seed) })
		})
	}
}

func run(t *testing.T, seed int) {
	allowed := slices.DeleteFunc(slices.Clone(episodes), func(e episode) bool { return *only != "" && e.name != *only })
	if len(allowed) == 0 {
		t.Fatalf("there is no episode %q", *only)
	}
	w := newWorld(t, uint64(seed))
	// The first seeds each begin with another episode, so that a short run has them all.
	next := allowed[seed%len(allowed)]
	for range episodesPerRun {
		w.serve()
		w.note("EPISODE %s", next.name)
		next.run(w)
		// An audit may come while the shards are still putting themselves right.
		if pick(w, true, false) {
			w.serve()
		}
		w.audit()
		next = pick(w, allowed...)
	}
}
