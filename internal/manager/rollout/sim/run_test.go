package sim

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/cluster/lease"
	"github.com/placewell/placewell/internal/manager/rollout"
)

var (
	seeds    = flag.Uint64("seeds", 300, "how many seeds to run")
	oneSeed  = flag.Uint64("seed", 0, "run only this seed, and print its trace")
	holdRuns = flag.Uint64("holds", 1, "how many cuts TestHolds measures")
)

var calm = weather{latency: time.Millisecond}

func newWorld(seed uint64, length time.Duration, machines int) *world {
	w := &world{Rand: rand.New(rand.NewPCG(seed, 0)), weather: calm}
	w.log = managers{state: &rollout.State{Lease: length}, roster: map[control.Incarnation]bool{}}
	w.log.standby, w.log.cold = time.Duration(seed%7)*length, seed%11 == 0
	w.log.reopens = seed%5 == 2
	w.judge = judge{
		timeouts:  map[control.Version]time.Duration{},
		stoodBy:   map[control.Version]time.Duration{},
		announced: map[control.Version]time.Duration{},
		numbers:   map[string]control.Version{},
	}
	for range machines {
		w.nodes = append(w.nodes, w.newNode())
	}
	w.followers = w.newFollowers(4)
	w.elect()
	return w
}

// deploy gives a command, and returns a test of whether its rollout is done.
func (w *world) deploy(rollback bool) (done func() bool) {
	length := w.log.state.Lease
	request := rollout.Request{ID: fmt.Sprint("command-", w.queued), Rollback: rollback, Patience: 10 * length}
	request.Build.Timeout = length/10 + w.upTo(2*length)
	if earlier := w.log.state.Earlier; rollback && len(earlier) > 0 && w.queued%3 == 0 {
		request.Target = earlier[0].Origin // as far back as there is to go
	}
	request.Urgent = !rollback && w.queued%5 == 4
	w.queued++
	w.log.wanted = append(w.log.wanted, request)
	var seen *rollout.State
	return func() bool {
		if seen == w.log.state {
			return false
		}
		seen = w.log.state
		return seen.Find(request.ID).Phase == rollout.Done
	}
}

// storm is the faults of one run.
type storm struct {
	*world
	hosts        []*host
	backup       *rollout.State
	backupRoster map[control.Incarnation]bool
}

// spell returns the length of a fault, on every scale up to three leases.
func (s *storm) spell() time.Duration { return s.upTo(3 * s.log.state.Lease >> s.IntN(10)) }

func (s *storm) strike() {
	i := s.IntN(len(s.nodes))
	victim, who := s.nodes[i].host, fmt.Sprint("node ", i)
	if l := s.log.leader; l != nil && s.chance(0.3) {
		victim, who = l.host, "the leader"
	} else if s.chance(0.1) {
		victim, who = s.followers[s.IntN(len(s.followers))].host, "a follower"
	}
	switch d := s.spell(); s.IntN(9) {
	case 0:
		s.note("%s pauses for %v", who, d)
		victim.pausedUntil = s.now + d
	case 1:
		s.note("%s is cut off for %v", who, d)
		victim.cutOff = true
		s.after(d, func() { victim.cutOff = false })
	case 2:
		s.note("node %d restarts", i)
		s.nodes[i].dead = true
		s.nodes[i] = s.newNode()
		victim = s.nodes[i].host
	case 3, 4:
		s.changeLeader(d)
	case 5:
		s.weather = weather{latency: time.Microsecond + s.upTo(50*time.Millisecond>>s.IntN(12)), slowest: d,
			loss: s.Float64() / 3, repeat: s.Float64() / 5, slow: s.Float64() / 3}
		s.note("the network is %+v", s.weather)
	case 6:
		s.backUpOrRestore()
	default:
		s.deploy(s.chance(0.35))
	}
	s.hosts = append(s.hosts, victim)
}

// changeLeader replaces the leader after an election that lasts d. The old one
// crashes, or goes on believing that it leads.
func (s *storm) changeLeader(d time.Duration) {
	old := s.log.leader
	if old == nil {
		return
	}
	s.note("leader %d is deposed", old.term)
	old.dead = s.chance(0.5)
	s.after(s.spell(), func() { old.dead = true })
	s.depose()
	s.after(d/4, func() { s.elect() })
}

func (s *storm) backUpOrRestore() {
	if s.backup == nil || s.log.leader == nil || s.chance(0.7) {
		s.backup, s.backupRoster = s.log.state, maps.Clone(s.log.roster)
		return
	}
	s.note("the managers are restored")
	s.depose()
	s.log.state, s.log.roster = s.backup.Restore(s.judge.highest, time.Time{}), maps.Clone(s.backupRoster)
	s.log.roster[lease.Stranger] = true
	s.judge.lost, s.judge.highest = s.judge.highest, s.log.state.Last
	clear(s.judge.numbers)
	s.elect()
}

// aim strikes close to the instant of each cut, which random times would miss.
func (s *storm) aim() {
	if l := s.log.leader; l != nil && l.wake.set && s.chance(0.3) {
		s.after(l.until(l.wake.at)+s.upTo(lease.Lead>>s.IntN(10)), func() {
			if s.log.flaky && s.chance(0.3) {
				s.deploy(true)
			} else if s.log.flaky {
				s.strike()
			}
		})
	}
}

func (s *storm) heal() {
	s.note("everything heals")
	s.weather, s.log.flaky = calm, false
	for _, h := range s.hosts {
		h.cutOff = false
	}
}

// run is one simulation. One seed in ten has no faults, and may refuse nothing.
func run(seed uint64, trace func(string, ...any)) *world {
	length := lease.DefaultLength >> (seed % 3)
	w := newWorld(seed, length, 2+int(seed%4))
	w.trace = trace
	for _, f := range w.followers[:seed/12%3] {
		f.batches = true
	}
	w.deploy(false)
	s := &storm{world: w}
	w.log.flaky = seed%10 != 0
	for range 30 {
		if w.log.flaky {
			s.strike()
			s.aim()
		}
		w.runFor(w.upTo(length/2), nil)
	}
	s.heal()

	// Each rollout in the queue may have to wait out a lease, a deadline and another lease.
	w.runFor(4*length, nil)
	ahead := len(w.log.wanted) + len(w.log.state.Rollouts)
	w.runFor(time.Duration(ahead)*6*length, func() bool { return len(w.log.wanted) == 0 && w.log.state.Active().Phase == 0 })
	if w.runFor(6*length, w.deploy(false)); w.failure != nil {
		return w
	}
	last := w.log.state.Rollouts[len(w.log.state.Rollouts)-1]
	w.require(last.Phase == rollout.Done && len(w.log.wanted) == 0, "progress: the last rollout is %v", last.Phase)
	for i, n := range w.nodes {
		version, _, _ := n.holder.Rights().Admit(n.clock())
		w.require(version == last.Version, "progress: node %d admits to %d, not %d", i, version, last.Version)
	}
	w.runFor(w.log.standby*3/2+2*length, func() bool { return w.log.state.Blue.Version == 0 })
	w.require(w.log.state.Blue.Version == 0, "progress: the standby has not ended")
	w.require(seed%10 != 0 || w.judge.refused == 0, "a request was refused with no fault")
	return w
}

func TestPromises(t *testing.T) {
	t.Parallel()
	if *oneSeed != 0 {
		if w := run(*oneSeed, t.Logf); w.failure != nil {
			t.Fatal(w.failure)
		}
		return
	}
	var next, cuts, adoptions, terms, events atomic.Uint64
	var workers sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for seed := next.Add(1); seed <= *seeds && !t.Failed(); seed = next.Add(1) {
				w := run(seed, nil)
				if w.failure != nil {
					t.Errorf("-seed %d %v", seed, w.failure)
				}
				cuts.Add(uint64(w.judge.cuts))
				adoptions.Add(uint64(w.judge.adoptions))
				terms.Add(uint64(w.log.terms))
				events.Add(w.queued)
			}
		})
	}
	workers.Wait()
	t.Logf("%d runs, %d cuts, %d adoptions, %d leaders, %d events", *seeds, cuts.Load(), adoptions.Load(), terms.Load(), events.Load())
}

func TestSeedReplays(t *testing.T) {
	t.Parallel()
	var traces [2]strings.Builder
	for i := range traces {
		run(7, func(format string, args ...any) { fmt.Fprintf(&traces[i], format+"\n", args...) })
	}
	if traces[0].Len() == 0 || traces[0].String() != traces[1].String() {
		t.Fatalf("one seed gave\n%s\nand then\n%s", &traces[0], &traces[1])
	}
}
