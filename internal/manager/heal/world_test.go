package heal

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/clock"
)

// The world counts in seconds, and steps its healer once in each.
const (
	delay    = 30
	copyTime = 20
	forever  = 1 << 30
)

var zones = []string{"a", "b", "c"}

// A machine is a server as it really is.
type machine struct {
	Server
	address string
	// It is off until downUntil, and hidden from the managers alone until hiddenUntil.
	downUntil, hiddenUntil int
	// catchUp is how long it must yet follow a leader to be healthy.
	catchUp int
	// silent is for how long it has been off since it was last healthy.
	silent int
}

type group struct {
	name    string
	id      uint64
	members []*machine
	applied uint64
}

// A world runs a Healer against groups that behave as package consensus does, and checks each action against the truth.
type world struct {
	*testing.T
	random   *rand.Rand
	now      int
	machines map[string]*machine
	groups   []*group
	healer   *Healer
	paused   bool
	// pending holds the moves that take effect at the next step, unless the leader changes first.
	pending []Move
	moves   []Move
	plan    Plan
}

// newWorld starts the managers and some shards with one member in each zone, and spare stores in each.
func newWorld(t *testing.T, seed uint64, shards, spares int) *world {
	w := &world{T: t, random: rand.New(rand.NewPCG(seed, 0)), machines: map[string]*machine{}}
	w.addGroup("managers", zones...)
	for i := range shards {
		w.addGroup(fmt.Sprint("shard ", i+1), zones...)
	}
	for _, zone := range zones {
		w.add(zone).Manager = true
		for range spares {
			w.add(zone)
		}
	}
	w.changeLeader()
	return w
}

func (w *world) add(zone string) *machine {
	m := &machine{address: fmt.Sprintf("%s%03d", zone, len(w.machines))}
	m.Zone, m.Host = zone, m.address
	w.machines[m.address] = m
	return m
}

func (w *world) addGroup(name string, zones ...string) *group {
	g := &group{name: name, id: uint64(len(w.groups) + 1), applied: 1}
	for _, zone := range zones {
		m := w.add(zone)
		m.Manager, m.Holds, m.Applied = name == "managers", g.id, 1
		g.members = append(g.members, m)
	}
	w.groups = append(w.groups, g)
	return g
}

func (w *world) all() (machines []*machine) {
	for _, address := range slices.Sorted(maps.Keys(w.machines)) {
		machines = append(machines, w.machines[address])
	}
	return machines
}

func (w *world) changeLeader() { w.healer, w.pending = &Healer{Delay: delay * time.Second}, nil }

func (w *world) stop(m *machine, seconds int) {
	m.downUntil, m.catchUp = max(m.downUntil, w.now+seconds), max(m.catchUp, 2)
}

// stopZone has the zone's machines return one by one, over a third of the delay.
func (w *world) stopZone(zone string, seconds int) {
	for _, m := range w.all() {
		if m.Zone == zone {
			w.stop(m, seconds+w.random.IntN(delay/3))
		}
	}
}

func (w *world) on(m *machine) bool      { return w.now >= m.downUntil }
func (w *world) healthy(m *machine) bool { return w.on(m) && m.catchUp == 0 && !m.Failing }

func (w *world) count(g *group, is func(*machine) bool) int {
	return len(slices.DeleteFunc(slices.Clone(g.members), func(m *machine) bool { return !is(m) }))
}

// leader needs a healthy majority, or else every member.
func (w *world) leader(g *group) *machine {
	if 2*w.count(g, w.healthy) < len(g.members) && w.count(g, w.on) < len(g.members) {
		return nil
	}
	return slices.MinFunc(g.members, func(a, b *machine) int { return a.catchUp - b.catchUp })
}

func (w *world) view() View {
	v := View{Servers: map[string]Server{}, Paused: w.paused}
	for address, m := range w.machines {
		v.Servers[address] = Server{Manager: m.Manager, Zone: m.Zone, Host: m.Host, Former: m.Former}
		if w.on(m) && w.now >= m.hiddenUntil {
			s := m.Server
			s.Up = true
			v.Servers[address] = s
		}
	}
	for _, g := range w.groups {
		seen := Group{Name: g.name, Managers: g.name == "managers"}
		if leader := w.leader(g); leader != nil && v.Servers[leader.address].Up {
			seen.Leader, seen.ID, seen.Applied = leader.address, g.id, g.applied
		}
		for _, m := range g.members {
			seen.Members = append(seen.Members, Member{Address: m.address, Heard: seen.Leader != "" && w.on(m), Healthy: seen.Leader != "" && w.healthy(m)})
		}
		v.Groups = append(v.Groups, seen)
	}
	return v
}

func (w *world) named(name string) *group {
	return w.groups[slices.IndexFunc(w.groups, func(g *group) bool { return g.name == name })]
}

func (w *world) run(seconds int) {
	for range seconds {
		w.step()
	}
}

func (w *world) step() {
	w.now++
	for _, move := range w.pending {
		w.seat(move)
	}
	w.pending = nil
	for _, g := range w.groups {
		w.replicate(g)
	}
	if w.leader(w.groups[0]) == nil {
		w.changeLeader()
		return
	}
	w.plan = w.healer.Step(clock.Time(0).Add(time.Duration(w.now)*time.Second), w.view())
	for _, move := range w.plan.Moves {
		w.check(move)
	}
	w.pending = w.plan.Moves
	for address, from := range w.plan.Vacate {
		w.vacate(w.machines[address], w.named(from.Name))
	}
}

func (w *world) replicate(g *group) {
	led := w.leader(g) != nil
	if led {
		g.applied++
	}
	for _, m := range g.members {
		m.Former = g.id
		switch {
		case !w.on(m) || m.Failing:
			m.silent++
		case led && m.catchUp > 0:
			m.Holds = g.id
			m.catchUp--
		case led:
			m.Applied, m.silent = g.applied, 0
		}
	}
}

// check holds a move to the package's promises.
func (w *world) check(move Move) {
	g, from, to := w.named(move.Group.Name), w.machines[move.From], w.machines[move.To]
	copies := len(w.plan.Moves)
	for _, other := range w.groups {
		if slices.Contains(other.members, to) {
			w.Fatalf("at %d: %+v takes a member of %s", w.now, move, other.name)
		}
		// The healer cannot know of a copy whose leader is hidden from it.
		if leader := w.leader(other); leader != nil && w.now >= leader.hiddenUntil {
			copies += min(1, w.count(other, func(m *machine) bool { return w.on(m) && m.catchUp > 0 && m.Applied == 0 }))
		}
	}
	switch {
	case w.paused, to.Holds != 0, to.Reserved, !w.on(to), to.Manager != from.Manager:
		w.Fatalf("at %d: %+v must not go to %+v", w.now, move, to)
	case copies > MostCopies:
		w.Fatalf("at %d: %+v makes %d copies", w.now, move, copies)
	case 2*w.count(g, func(m *machine) bool { return m != from && w.healthy(m) }) < len(g.members):
		w.Fatalf("at %d: %+v leaves no healthy majority", w.now, move)
	case move.Dead && (w.on(from) && !from.Failing || from.silent < delay):
		w.Fatalf("at %d: %+v replaces one that was silent for only %d s", w.now, move, from.silent)
	case !move.Dead && w.count(g, w.healthy) < len(g.members):
		w.Fatalf("at %d: %+v takes a live member from a group that is not whole", w.now, move)
	}
}

func (w *world) seat(move Move) {
	g, from, to := w.named(move.Group.Name), w.machines[move.From], w.machines[move.To]
	if w.on(to) && 2*w.count(g, func(m *machine) bool { return m != from && w.healthy(m) }) > len(g.members) {
		g.members[slices.Index(g.members, from)] = to
		to.catchUp, to.silent = copyTime, 0
		w.moves = append(w.moves, move)
	}
}

func (w *world) vacate(m *machine, from *group) {
	seated := slices.ContainsFunc(w.groups, func(g *group) bool { return slices.Contains(g.members, m) })
	if seated || w.paused || w.count(from, w.healthy) < len(from.members) {
		w.Fatalf("at %d: %+v is set aside, and %s may need it", w.now, m, from.name)
	}
	if w.on(m) && w.now >= m.hiddenUntil {
		m.Holds, m.Applied, m.Former = 0, 0, 0
		w.stop(m, 1)
	}
}

func (w *world) wantMoves(n int) {
	w.Helper()
	if len(w.moves) != n {
		w.Fatalf("at %d there have been %d moves, not %d: %+v", w.now, len(w.moves), n, w.moves)
	}
}

// wantMended checks that every group is whole and spread, and that every other machine which runs is a spare.
func (w *world) wantMended() {
	w.Helper()
	v := w.view()
	for _, g := range v.Groups {
		if _, excess := v.Exposure(g.Addresses(), false); !g.whole() || excess > 0 {
			w.Fatalf("at %d: %+v is not mended", w.now, g)
		}
	}
	for address, m := range w.machines {
		if w.on(m) && v.GroupOf(address) == "" && m.Holds != 0 {
			w.Fatalf("at %d: %+v is no spare", w.now, m)
		}
	}
}
