package consensus

import (
	"errors"
	"flag"
	"fmt"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"
)

var (
	seedCount = flag.Uint64("seeds", defaultSeeds(), "how many runs to simulate")
	firstSeed = flag.Uint64("first-seed", 0, "the seed of the first run")
	replay    = flag.Int64("seed", -1, "replay this one run, with a trace")
)

// defaultSeeds is lower under the race detector, which is ten times slower and
// has nothing to find in a run on one goroutine.
func defaultSeeds() uint64 {
	if info, ok := debug.ReadBuildInfo(); ok && slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"}) {
		return 200
	}
	return 4000
}

func TestMain(m *testing.M) {
	// Runs make much garbage and keep little, so the default pace would collect all the time.
	debug.SetGCPercent(-1)
	debug.SetMemoryLimit(256 << 20)
	m.Run()
}

type scenario func(seed uint64, f disabledRules, trace func(string, ...any)) *world

// try runs a scenario, and returns how it failed.
func try(run scenario, seed uint64, f disabledRules, trace func(string, ...any)) (w *world, err error) {
	defer func() {
		switch p := recover().(type) {
		case nil:
		case runtime.Error, string:
			err = fmt.Errorf("seed %d: panic: %v\n%s", seed, p, debug.Stack())
		case error:
			err = fmt.Errorf("seed %d: %w", seed, p)
		}
	}()
	return run(seed, f, trace), nil
}

// forSeeds calls f on every core with each of count seeds, until it returns false.
func forSeeds(count uint64, f func(seed uint64) bool) {
	var next atomic.Uint64
	var workers sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for i := next.Add(1); i <= count; i = next.Add(1) {
				if !f(*firstSeed + i - 1) {
					next.Store(count)
				}
			}
		})
	}
	workers.Wait()
}

// simulate runs a scenario with count seeds, or replays one.
func simulate(t *testing.T, run scenario, count uint64) {
	if *replay >= 0 {
		if _, err := try(run, uint64(*replay), disabledRules{}, t.Logf); err != nil {
			t.Fatal(err)
		}
		return
	}
	forSeeds(count, func(seed uint64) bool {
		_, err := try(run, seed, disabledRules{}, nil)
		if err != nil {
			t.Error(err)
		}
		return err == nil || errors.Is(err, errTwoLeaders) // A mutant must go on to show that it loses a commit too.
	})
}

func TestSimulation(t *testing.T) {
	t.Parallel()
	if *replay >= 0 {
		if _, err := try(chaos, uint64(*replay), disabledRules{}, t.Logf); err != nil {
			t.Fatal(err)
		}
		return
	}
	var entries, terms, reads, relays, recalls, failures atomic.Uint64
	forSeeds(*seedCount, func(seed uint64) bool {
		w, err := try(chaos, seed, disabledRules{}, nil)
		if err != nil {
			t.Error(err)
			return failures.Add(1) < 5
		}
		entries.Add(w.latest.Index)
		terms.Add(uint64(len(w.leaders)))
		reads.Add(w.reads)
		relays.Add(w.relays)
		recalls.Add(w.recalls)
		return true
	})
	t.Logf("%d runs: %d entries committed, %d relayed, %d leaders, %d reads, %d reads of old log",
		*seedCount, entries.Load(), relays.Load(), terms.Load(), reads.Load(), recalls.Load())
}

func TestSeedReplaysRun(t *testing.T) {
	t.Parallel()
	for seed := range uint64(16) {
		var traces [2][]string
		for i := range traces {
			chaos(seed, disabledRules{}, func(format string, args ...any) { traces[i] = append(traces[i], fmt.Sprintf(format, args...)) })
		}
		if !slices.Equal(traces[0], traces[1]) {
			t.Errorf("seed %d gave two different runs", seed)
		}
	}
}

func TestSimulationCatchesFlaws(t *testing.T) {
	t.Parallel()
	for name, f := range map[string]disabledRules{
		"trusted from the start":               {trustAtStart: true},
		"trusted at the leader's commit index": {trustAtCommit: true},
	} {
		t.Run(name, func(t *testing.T) {
			var caught atomic.Bool
			forSeeds(1000, func(seed uint64) bool {
				if _, err := try(chaos, seed, f, nil); errors.Is(err, errLostCommit) {
					t.Log(err)
					caught.Store(true)
				}
				return !caught.Load()
			})
			if !caught.Load() {
				t.Error("no run lost a commit")
			}
		})
	}
}

// strandedCandidate is the schedule that a ballot's second round is for. Old
// hellos make a cut-off member start a ballot. Each of the others in turn loses
// its disk, votes, loses its disk again, and rejoins the group, which has gone
// on committing. Only one disk is ever missing, yet the candidate gets every vote.
func strandedCandidate(seed uint64, f disabledRules, trace func(string, ...any)) *world {
	w := newWorld(seed, 5, f, trace)
	restart := func(n *node, disk image) {
		n.crash()
		n.disk = disk
		n.start()
	}
	w.await("the first election", func() bool { return w.whole(3) })
	var hellos []packet
	w.tap = func(p packet) {
		if p.envelope.kind == kindHello && p.envelope.flags&isLeaderless != 0 {
			hellos = append(hellos, p)
		}
	}
	for _, n := range w.nodes {
		restart(n, n.disk)
		w.isolate(n, true)
	}
	w.run(second)
	clear(w.cut[:])
	w.await("the election after a power cut", func() bool { return w.whole(w.latest.Index) })
	w.run(second)

	leader := slices.IndexFunc(w.nodes, (*node).leads)
	voters := slices.Concat(w.nodes[leader+1:], w.nodes[:leader+1]) // the leader goes last
	candidate, voters := voters[0], voters[1:]
	canvasses := map[*node]packet{}
	w.tap = func(p packet) {
		switch {
		case p.envelope.kind == kindCanvass:
			canvasses[p.to] = p
		case p.to == candidate && p.envelope.Raft.GetType() == pb.MsgVoteResp, p.envelope.kind == kindConfirm, p.envelope.kind == kindConfirmed:
			w.after(1, p.deliver)
		}
	}
	w.isolate(candidate, true)
	restart(candidate, candidate.disk)
	w.run(second) // for heartbeats that were on their way
	for _, p := range hellos {
		if p.to == candidate {
			p.deliver()
		}
	}
	w.await("the ballot", func() bool { return len(canvasses) == 4 })

	for _, n := range voters {
		w.isolate(n, true)
		restart(n, image{})
		canvasses[n].deliver()
		w.run(tick)
		restart(n, image{})
		w.isolate(n, false)
		w.isolate(candidate, true)
		index := w.latest.Index
		w.await("the voter to rejoin", func() bool { return w.whole(index+1, candidate) })
	}
	(&nemesis{world: w}).heal()
	return w
}

func TestSecondRoundIsNeeded(t *testing.T) {
	t.Parallel()
	var caught atomic.Int32
	forSeeds(20, func(seed uint64) bool {
		if _, err := try(strandedCandidate, seed, disabledRules{}, nil); err != nil {
			t.Error(err)
		}
		if _, err := try(strandedCandidate, seed, disabledRules{onePhase: true}, nil); errors.Is(err, errLostCommit) {
			caught.Add(1)
		}
		return true
	})
	if t.Logf("with one round, %d of 20 runs lost a commit", caught.Load()); caught.Load() == 0 {
		t.Fail()
	}
}

// Random runs reach this only about once in 300,000.
func TestNewHolderDoesNotCommitItsOwnMove(t *testing.T) {
	t.Parallel()
	const runs = 20
	for seed, logged := uint64(0), 0; logged < runs; seed++ {
		if seed == 2*runs {
			t.Fatalf("only %d of %d runs logged the move", logged, seed)
		}
		w, leader := settled(seed, 3)
		witness, old := w.nodes[(leader.id+1)%3], w.nodes[(leader.id+2)%3]
		witness.crash()
		old.crash() // or it would complete the move
		fresh := w.move(leader, old)
		queued := slices.ContainsFunc(leader.core.requests.queued, isMove)
		w.run(3 * second)
		if queued && len(leader.core.moves) == 0 {
			// The pipeline was full at the crashes, so there is no new holder, and a ballot rightly needs the old one.
			(&nemesis{world: w}).heal()
			continue
		}
		logged++

		// The witness takes part in a ballot, and is cut off before it hears of the move.
		w.tap = func(p packet) {
			if p.from == witness && p.envelope.kind == kindConfirmed {
				w.isolate(witness, true)
				w.after(1, p.deliver)
			}
		}
		witness.start()
		w.await("the ballot", func() bool { return leader.leads() || fresh.leads() })
		if w.run(second); w.latest.Roster.Addresses[old.seat-1] != old.address {
			t.Fatalf("seed %d: the move committed although only one of the other members holds it", seed)
		}
		w.tap = nil
		(&nemesis{world: w}).heal()
	}
}

func TestFrozenLeaderDoesNotHideTheLossOfTheOtherDisks(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20) {
		w, leader := settled(seed, 3)
		term := leader.core.hard.Term
		leader.pausedUntil = w.now + 5*second
		w.isolate(leader, true)
		w.await("the others to go on", func() bool { return w.latest.Term > term })
		for _, n := range w.nodes {
			if n != leader {
				n.crash()
				n.disk = image{}
				n.start()
			}
		}
		w.isolate(leader, false)
		w.run(10 * second)
		if obstacle, _ := leader.core.ballotObstacle(); obstacle != emptyMajority {
			t.Fatalf("seed %d: the group does not wait for its operator: %+v", seed, leader.core.Status())
		}
	}
}
