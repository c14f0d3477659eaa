package heal

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/clock"
)

func TestRandomFaultsBreakNoPromiseAndAreMended(t *testing.T) {
	t.Parallel()
	seeds := []uint64{1204} // In this one a member recovers while its leader is hidden.
	for seed := range uint64(24) {
		seeds = append(seeds, seed)
	}
	for _, seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, seed, 4, 2)
			for range 25 {
				w.strike()
				w.run(w.random.IntN(2 * delay))
			}
			w.paused = false
			for _, m := range w.all() {
				// A group that has lost its majority for good needs an operator, who is not simulated.
				if m.downUntil >= forever && slices.ContainsFunc(w.groups, func(g *group) bool {
					return slices.Contains(g.members, m) && w.leader(g) == nil
				}) {
					m.downUntil = 0
				}
				if m.downUntil >= forever {
					w.add(m.Zone).Manager = m.Manager
				}
			}
			for range 30 {
				w.run(delay)
			}
			w.wantMended()
			settled := len(w.moves)
			w.run(2 * delay)
			w.wantMoves(settled)
		})
	}
}

func (w *world) strike() {
	all := w.all()
	m := all[w.random.IntN(len(all))]
	switch w.random.IntN(8) {
	case 0:
		w.stop(m, forever)
	case 1, 2:
		w.stop(m, w.random.IntN(3*delay))
	case 3:
		m.hiddenUntil = w.now + w.random.IntN(3*delay)
	case 4:
		w.stopZone(m.Zone, w.random.IntN(2*ZoneFactor*delay))
	case 5:
		w.changeLeader()
	case 6:
		w.paused = w.random.IntN(4) == 0
	case 7:
		w.stop(m, 2) // It returns with an empty disk.
		m.Holds, m.Applied, m.catchUp = 0, 0, copyTime
	}
}

func TestADeadMemberIsReplacedInItsZoneAfterTheDelay(t *testing.T) {
	t.Parallel()
	for i := range 2 {
		w := newWorld(t, 0, 1, 1)
		dead := w.groups[i].members[1]
		w.run(1)
		w.stop(dead, forever)
		w.run(delay - 1)
		w.wantMoves(0)
		if down := w.plan.Down; len(down) != 1 || down[0].Address != dead.address || down[0].Obstacle != None {
			t.Fatalf("the members that are down are %+v", down)
		}
		w.run(3 + copyTime)
		w.wantMoves(1)
		w.wantMended()
		dead.downUntil = 0
		w.run(1)
		w.wantMended()
	}
}

func TestPassingFaultsStartNoCopy(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]func(*world){
		"one reboot after another": func(w *world) {
			for _, m := range slices.Repeat(w.groups[1].members, 3) {
				w.stop(m, delay-2)
				w.run(delay + 2)
			}
		},
		"a zone that returns machine by machine": func(w *world) { w.stopZone("b", ZoneFactor*delay-2) },
		"a member that only the managers miss":   func(w *world) { w.groups[1].members[2].hiddenUntil = 5 * delay },
		"a long outage of a whole shard": func(w *world) {
			for i, m := range w.groups[1].members {
				w.stop(m, 5*delay+i)
			}
		},
		"a manager that was paused": func(w *world) {
			w.stop(w.groups[1].members[2], 6*delay)
			w.run(2)
			w.now += 6*delay - 4
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 1, 8, 8)
			w.run(1)
			fault(w)
			w.run(8 * delay)
			w.wantMoves(0)
		})
	}
}

func TestALostZoneIsMendedAndItsLayoutReturns(t *testing.T) {
	t.Parallel()
	const shards = 8
	w := newWorld(t, 2, shards, shards/2)
	w.stopZone("c", 20*delay)
	w.run(ZoneFactor*delay - 1)
	w.wantMoves(0)
	w.run(5 * (copyTime + 3))
	w.wantMoves(1 + shards)
	if !w.moves[0].Group.Managers {
		t.Errorf("the managers waited for %s", w.moves[0].Group.Name)
	}
	w.run(30 * delay)
	w.wantMoves(2 * (1 + shards))
	w.wantMended()
}

func TestAMemberThatKeepsCrashingIsReplaced(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 0, 1, 1)
	for crashing := w.groups[1].members[2]; w.now < 2*delay; w.run(6) {
		w.stop(crashing, 6)
	}
	w.wantMoves(1)
}

func TestAFailingDiskLosesItsSeatAndGetsNoOther(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 0, 1, 0)
	failing := w.groups[1].members[2]
	failing.Failing, w.add("c").Failing = true, true
	spare := w.add("c")
	w.run(3 * delay)
	w.wantMoves(1)
	if w.groups[1].members[2] != spare || failing.Holds == 0 {
		t.Errorf("the seat went to %+v, and the failing server is %+v", w.groups[1].members[2], failing)
	}
}

func TestAGroupInOneZoneSpreadsOnlyOverThree(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 0, 1, 1)
	w.addGroup("shard 2", "a", "a", "a")
	w.stopZone("c", 2*delay)
	w.run(2 * delay)
	w.wantMoves(0)
	w.run(6 * delay)
	w.wantMoves(2)
	w.wantMended()
}

func TestWhatKeepsADeadMemberInItsSeatIsNamed(t *testing.T) {
	t.Parallel()
	for want, prepare := range map[Obstacle]func(*world){
		NoSpare:    func(w *world) { w.add("a").Reserved = true },
		Paused:     func(w *world) { w.add("a"); w.paused = true },
		NoMajority: func(w *world) { w.add("a"); w.stop(w.groups[1].members[1], forever) },
	} {
		w := newWorld(t, 0, 1, 0)
		w.stop(w.groups[1].members[0], forever)
		prepare(w)
		w.run(2 * delay)
		w.wantMoves(0)
		if got := w.plan.Down[0].Obstacle; got != want {
			t.Errorf("the obstacle is %v, not %v", got, want)
		}
	}
}

func TestOnlyAStateThatItsGroupHasOutgrownIsSetAside(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		server  Server
		vacated bool
	}{
		"an old disk":                                {Server{Holds: 2, Applied: 1}, true},
		"an empty one with its former list":          {Server{Former: 2, Reserved: true}, true},
		"one that waits for `shard add`":             {Server{Reserved: true}, false},
		"a former member that others lead":           {Server{Holds: 2, Applied: 1, Former: 2, Led: true}, true},
		"a member that restored managers never knew": {Server{Holds: 2, Applied: 1, Led: true}, false},
		"a disk of another store":                    {Server{Holds: 9, Applied: 1, Former: 2}, false},
		"a disk that is ahead of the view":           {Server{Holds: 2, Applied: 1000}, false},
	} {
		w := newWorld(t, 0, 1, 0)
		w.run(5)
		v, h := w.view(), Healer{Delay: time.Minute}
		c.server.Up = true
		v.Servers["stray"] = c.server
		if plan := h.Step(0, v); len(plan.Vacate) > 0 {
			t.Errorf("%s is set aside after one view", name)
		}
		if _, vacated := h.Step(clock.Time(time.Second), v).Vacate["stray"]; vacated != c.vacated {
			t.Errorf("%s: vacated is %v", name, vacated)
		}
	}
}

func TestNewShardsSpreadOverZonesOrWait(t *testing.T) {
	t.Parallel()
	for spares, want := range map[string]string{"aabbcc": "abc", "abccdd": "cda", "aabb": "", "ab": ""} {
		w := newWorld(t, 0, 0, 0)
		for _, zone := range spares {
			w.add(string(zone))
		}
		got := ""
		for _, address := range w.view().NewShard() {
			got += address[:1]
		}
		if got != want {
			t.Errorf("spares in %s give a shard in %q, not %q", spares, got, want)
		}
	}
}

func TestASpareThatIsCopyingIsNotPassedOver(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 0, 1, 2)
	w.addGroup("shard 2", "a", "a", "b")
	var chosen []string
	for range 3 * delay {
		w.step()
		for _, move := range w.pending {
			if move.Resumed != (chosen != nil) {
				t.Errorf("after %v came %+v", chosen, move)
			}
			chosen = append(chosen, move.To)
		}
		w.pending = nil // The copy is so large that no seat moves yet.
		if len(chosen) > 0 {
			w.machines[chosen[0]].Fetched++
		}
	}
	if len(chosen) < 2 || len(slices.Compact(chosen)) != 1 {
		t.Errorf("the moves went to %v", chosen)
	}
}
