package sim

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"

	"github.com/placewell/placewell/internal/base/metrics/metricstest"
	"github.com/placewell/placewell/internal/base/sleep"
	"github.com/placewell/placewell/internal/replica"
	"github.com/placewell/placewell/internal/testing/bubble"
	"github.com/placewell/placewell/internal/transport/pki"
)

func isMachine(address string) bool { return strings.HasPrefix(address, "machine-") }

// A cut says which directions are severed, given a store server and the one machine
// that a partial cut strikes.
type cut func(server, machine, from, to string) bool

func fromEveryMachine(server, _, from, to string) bool {
	return from == server && isMachine(to) || to == server && isMachine(from)
}

func fromOneMachine(server, machine, from, to string) bool {
	return from == server && to == machine || from == machine && to == server
}

func unheardByMachines(server, _, from, to string) bool { return from == server && isMachine(to) }
func deafToMachines(server, _, from, to string) bool    { return to == server && isMachine(from) }
func fromEveryone(server, _, from, to string) bool      { return from == server || to == server }

func (w *world) sever(how cut, s *server, machine string) {
	w.network.Sever(func(from, to string) bool { return how(s.address, machine, from, to) })
}

// leader waits until a member of the group leads, and returns it.
func (w *world) leader(group []*server) *server {
	for range 300 {
		statuses := replica.Operator{Dialer: w.adminDialer, Role: pki.Store, Members: addresses(group)}.Statuses(w.Context())
		if i := slices.IndexFunc(statuses, func(s replica.Status) bool { return s.Leading }); i >= 0 {
			return group[i]
		}
		time.Sleep(30 * time.Millisecond)
	}
	w.Fatalf("none of %v leads", addresses(group))
	return nil
}

func (w *world) total(group []*server, metric string) (sum float64) {
	for _, s := range group {
		sum += metricstest.Counter(w, s.metrics, "placewell_store_"+metric)
	}
	return sum
}

// loseForwarder cuts machines off from a shard's leader, and restarts or wipes a
// member while a follower forwards for them. Nothing may be lost or done twice.
func (w *world) loseForwarder() {
	group, stop := pick(w, w.shards...), w.hurry()
	defer stop()
	w.awaitTrusted(group)
	leader := w.leader(group)
	w.note("%s is cut off from machines", leader.address)
	w.sever(pick[cut](w, fromEveryMachine, fromOneMachine, unheardByMachines, deafToMachines), leader, w.machines[0].name)
	w.wait(2 * time.Second)
	if pick(w, true, false) {
		w.restart(group)
	} else {
		w.wipe(pick(w, group...))
	}
	w.serve()
	w.network.Sever(nil)
	w.awaitTrusted(group)
}

const watchedCallers = 5

// A watchedLoad is machines that each turn a dial of their own, again and again.
type watchedLoad struct {
	machines  []string
	histories [3]dialHistory
	stop      func()

	mu    sync.Mutex
	waits []time.Duration
}

func (w *world) startWatchedLoad() *watchedLoad {
	var l watchedLoad
	var clients sync.WaitGroup
	running, stop := context.WithCancel(w.Context())
	l.stop = func() { stop(); clients.Wait() }
	for i := range l.histories {
		l.machines = append(l.machines, fmt.Sprint("machine-", i))
		ctx, pause := w.startProcessAt(l.machines[i], new(atomic.Int64)), 15*time.Millisecond
		if i == 0 {
			pause *= 3
		}
		// The first machine's process is quiet enough to go through its node.
		for range min(1+i, 2) {
			random := rand.New(rand.NewPCG(w.random.Uint64(), 0))
			clients.Go(func() {
				for sleep.For(running, time.Duration(random.Int64N(int64(pause)))) {
					began := time.Now()
					l.histories[i].turn(ctx, fmt.Sprint(i), random.IntN(dialPositions))
					l.mu.Lock()
					l.waits = append(l.waits, time.Since(began))
					l.mu.Unlock()
				}
			})
		}
	}
	return &l
}

// over lets a time pass, and returns the sorted waits of the updates that ended in it.
func (l *watchedLoad) over(span time.Duration) []time.Duration {
	l.mu.Lock()
	from := len(l.waits)
	l.mu.Unlock()
	time.Sleep(span)
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.Sorted(slices.Values(l.waits[from:]))
}

// The times here are simulated, so they test the protocol's timers, not a machine.
func TestAHalfReachableServerCostsOneShortWait(t *testing.T) {
	const usual = 15 * time.Millisecond // which is sooner than a ping fetches a reply
	for name, c := range map[string]struct {
		how                 cut
		follower, handsOver bool
		longest             time.Duration
	}{
		"leader cut off from machines":   {how: fromEveryMachine, handsOver: true, longest: 600 * time.Millisecond},
		"leader deaf to machines":        {how: deafToMachines, handsOver: true, longest: 600 * time.Millisecond},
		"leader unheard by machines":     {how: unheardByMachines, longest: 2 * time.Second},
		"leader cut off from one":        {how: fromOneMachine, longest: 600 * time.Millisecond},
		"leader frozen":                  {how: fromEveryone, longest: 600 * time.Millisecond},
		"follower cut off from machines": {how: fromEveryMachine, follower: true, longest: 50 * time.Millisecond},
		"follower frozen":                {how: fromEveryone, follower: true, longest: 50 * time.Millisecond},
	} {
		if *seeds == 1 && !c.handsOver {
			continue // The race detector has time for only a few.
		}
		for seed := range uint64(max(*seeds/len(episodes), 1)) {
			t.Run(fmt.Sprint(name, "/seed=", seed), func(t *testing.T) {
				t.Parallel()
				var load *watchedLoad
				bubble.Test(t, func(t *testing.T) {
					w := newStore(t, seed, nearby)
					group := w.shards[0]
					time.Sleep(6 * time.Second) // A new leader is stood by for longer.
					load = w.startWatchedLoad()
					defer load.stop()
					struck, leader := w.relayer(group), w.leader(group)
					if !c.follower {
						struck = leader
					}
					w.sever(c.how, struck, load.machines[0])
					expect := func(when string, span, limit time.Duration) []time.Duration {
						waits := load.over(span)
						if len(waits) < 100 {
							t.Fatalf("%s, only %d updates ended", when, len(waits))
						}
						if t.Log(when, waits[len(waits)/2], waits[len(waits)-1]); waits[len(waits)-1] > limit {
							t.Errorf("%s, an update took over %v", when, limit)
						}
						return waits
					}
					// Each caller may wait at the cut, at a hand-over, and for one receipt that does not come.
					if waits := expect("in the cut", 10*time.Second, c.longest); waits[len(waits)-1-3*watchedCallers] > usual {
						t.Errorf("the slowest updates took %v", waits[len(waits)-1-3*watchedCallers:])
					}
					if handOvers := w.total(group, "hand_overs_total"); c.handsOver && handOvers != 1 || c.longest < time.Second && !c.handsOver && handOvers != 0 {
						t.Errorf("there were %v hand-overs", handOvers)
					}
					w.network.Sever(nil)
					expect("as it heals", 3*time.Second, 50*time.Millisecond)
					forwarded := w.total(group, "forwarded_total")
					if expect("after that", time.Second, 50*time.Millisecond); w.total(group, "forwarded_total") != forwarded {
						t.Error("calls are still being forwarded")
					}
				})
				for i := range load.histories {
					operations := load.histories[i].operations
					unknown := slices.ContainsFunc(operations, func(op porcupine.Operation) bool { return op.Output == unseen })
					if result := porcupine.CheckOperationsTimeout(dial, operations, time.Minute); result != porcupine.Ok || unknown {
						t.Errorf("the check of %d updates gave %s; some were unknown: %v", len(operations), result, unknown)
					}
				}
			})
		}
	}
}

func TestAShortCutFromMachinesMovesNoLead(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		w := newStore(t, 1, nearby)
		load, leader := w.startWatchedLoad(), w.leader(w.shards[0])
		defer load.stop()
		w.sever(fromEveryMachine, leader, "")
		time.Sleep(2 * time.Second)
		w.network.Sever(nil)
		time.Sleep(5 * time.Second)
		if w.total(w.shards[0], "forwarded_total") == 0 || w.leader(w.shards[0]) != leader {
			t.Error("nothing was forwarded, or the lead moved")
		}
	})
}
