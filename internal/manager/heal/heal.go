// Package heal decides when a spare takes a seat in the managers' group or in a shard, and when a
// server that has lost its seat becomes a spare again. It has no clock or socket.
//
// It keeps four promises.
//
//   - A member is replaced as dead only after it has been silent, both to its group's leader and to
//     the managers, or has had a failing disk or been stuck, for the whole delay. Only time in which its group serves counts.
//   - A group changes one seat at a time. A live member is moved only out of a group that
//     has been whole for the delay, so no move leaves a group without a healthy majority.
//   - At most MostCopies groups receive a copy at once.
//   - A state is set aside only if its group is whole without it, and further on.
//
// A Healer holds nothing that a new leader needs. That one starts every delay again.
package heal

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/placewell/placewell/internal/base/clock"
)

const (
	// DefaultDelay outlasts a reboot, and leaves two of five minutes for a change of leader.
	DefaultDelay = 3 * time.Minute
	// ZoneFactor multiplies the delay for a zone that is silent as a whole. That is more
	// often a partition than a loss, and mending it takes a copy of every shard, and later another.
	ZoneFactor = 3
	// MostCopies is how many groups may be receiving a copy when another is started, that one included.
	MostCopies = 2
	// MoveTime is how long a Move may take to give the seat to its spare. After that another may be started.
	MoveTime = 15 * time.Second
	// A member that needs to catch up counts as silent once it has made no progress for the delay, and at least for stuckAfter.
	stuckAfter = 15 * time.Second
	// longestStep bounds the silence that one step can add. A manager that was paused has seen nothing meanwhile.
	longestStep = 3 * time.Second
	// preferred is a time before any at which a spare was tried.
	preferred clock.Time = -1
)

// Move gives the seat of From to the spare To.
type Move struct {
	Group    Group
	From, To string
	// Dead is false if From is alive, and leaves a zone that has too many of the members.
	Dead bool
	// Resumed means that To has begun its copy under an earlier Move.
	Resumed bool
}

// Plan is what to do now.
type Plan struct {
	Moves []Move
	// Vacate lists the servers that are to become spares, with the group that has replaced each. It includes
	// silent ones, so that the first poll to reach one makes it a spare. Each server checks its own state first.
	Vacate map[string]Group
	// Down lists the members that are silent.
	Down []Down
	// Unused lists the servers that are of no use until an operator acts.
	Unused []string
}

// Down is a silent member.
type Down struct {
	Group   Group
	Address string
	For     time.Duration
	// Delay is how long it must be silent before it is replaced.
	Delay    time.Duration
	Obstacle Obstacle
	// Stuck means that it answers, but cannot catch up.
	Stuck bool
}

// Obstacle is what keeps a member from being replaced, however long it is silent.
type Obstacle int

// The obstacles.
const (
	None Obstacle = iota
	NoMajority
	NoSpare
	Paused
)

// Healer makes the decisions of one leading manager.
type Healer struct {
	// Delay is how long a member must be silent before it is replaced.
	Delay time.Duration

	last      clock.Time
	members   map[string]absence
	zonesDown map[string]bool
	// wholeFor and spareFor say for how long each group has been whole, and each spare has been one.
	wholeFor, spareFor map[string]time.Duration
	unusedFor          map[string]time.Duration
	// started holds each group's last move, until the seat has moved or MoveTime has passed.
	started map[string]started
	// tried is when each spare was last chosen, so that one which cannot take a seat does not hide the others.
	tried map[string]clock.Time
	// replaced holds the servers that could have become spares at the last step.
	replaced map[string]bool
}

type absence struct {
	// unbroken is the length of the present silence. Counted adds up those since the
	// member was last healthy, so that one which keeps crashing as it starts is replaced too.
	unbroken, counted time.Duration
	// unseen is for how long no leader has spoken for the member.
	unseen time.Duration
	// idle is for how long it has needed to catch up, while progress has stood still.
	idle     time.Duration
	progress uint64
	stuck    bool
}

// watchProgress finds a member that answers but will never count: it has no room for a copy, is given none, or holds another group's state.
func (a *absence) watchProgress(g Group, m Member, s Server, elapsed time.Duration) {
	foreign := !m.Heard && s.Holds != 0 && s.Holds != g.ID
	stalled := m.Heard && !m.Trusted && !m.Healthy && s.Applied+s.Fetched == a.progress
	a.progress = s.Applied + s.Fetched
	switch {
	case !s.Up || g.Leader != "" && !foreign && !stalled:
		a.idle = 0
	case g.serves():
		a.idle += elapsed
	}
}

type started struct {
	to      string
	at      clock.Time
	fetched uint64 // the spare's Server.Fetched then
}

// Step takes the latest view. It is to be called about once a second.
func (h *Healer) Step(now clock.Time, v View) Plan {
	if h.started == nil {
		h.last, h.started, h.tried = now, map[string]started{}, map[string]clock.Time{}
	}
	elapsed := min(now.Sub(h.last), longestStep)
	h.last = now
	h.countSilence(v, elapsed)
	h.countCalm(v, elapsed)
	for _, s := range h.started {
		if v.Servers[s.to].Fetched > s.fetched {
			h.tried[s.to] = preferred // It is copying the state, so the next Move should go on with it.
		}
	}
	maps.DeleteFunc(h.started, func(group string, s started) bool { return v.GroupOf(s.to) == group || now.Sub(s.at) > MoveTime })
	maps.DeleteFunc(h.tried, func(address string, _ clock.Time) bool { return !v.Servers[address].Up })
	return Plan{Moves: h.moves(now, v), Vacate: h.vacating(v), Down: h.down(v), Unused: h.unused(v, elapsed)}
}

func (h *Healer) countSilence(v View, elapsed time.Duration) {
	zonesUp, inZone := v.zonesUp(), map[string]int{}
	members := map[string]absence{}
	for _, g := range v.Groups {
		for _, m := range g.Members {
			a, server := h.members[m.Address], v.Servers[m.Address]
			inZone[server.Zone]++
			a.unseen += elapsed
			if g.Leader != "" {
				a.unseen = 0
			}
			// A member may have been healthy while the managers could not see its group for longer than an election.
			// A zone's machines return one by one, so the first gives the others the whole delay.
			if m.Healthy || a.unseen > longestStep || h.zonesDown[server.Zone] && zonesUp[server.Zone] {
				a.counted = 0
			}
			a.watchProgress(g, m, server, elapsed)
			a.stuck = a.idle > max(h.Delay, stuckAfter)
			if (m.Heard || server.Up) && !server.Failing && !a.stuck {
				a.unbroken = 0
			} else {
				a.unbroken += elapsed
				if g.serves() {
					a.counted += elapsed
				}
			}
			members[m.Address] = a
		}
	}
	h.members, h.zonesDown = members, map[string]bool{}
	for zone, n := range inZone {
		h.zonesDown[zone] = zone != "" && n > 1 && !zonesUp[zone]
	}
}

func (h *Healer) countCalm(v View, elapsed time.Duration) {
	wholeFor, spareFor := map[string]time.Duration{}, map[string]time.Duration{}
	for _, g := range v.Groups {
		if g.whole() {
			wholeFor[g.Name] = h.wholeFor[g.Name] + elapsed
		}
	}
	for _, address := range slices.Concat(v.Spares(true), v.Spares(false)) {
		spareFor[address] = h.spareFor[address] + elapsed
	}
	h.wholeFor, h.spareFor = wholeFor, spareFor
}

func (h *Healer) delay(v View, address string) time.Duration {
	if h.zonesDown[v.Servers[address].Zone] {
		return ZoneFactor * h.Delay
	}
	return h.Delay
}

// copying reports whether a group has a move under way, or a member that has yet to be given a state.
func (h *Healer) copying(v View, g Group) bool {
	_, moving := h.started[g.Name]
	return moving || slices.ContainsFunc(g.Members, func(m Member) bool {
		server := v.Servers[m.Address]
		return m.Heard && !m.Healthy && server.Applied == 0 && !server.Failing && !h.members[m.Address].stuck
	})
}

// moves replaces the dead first, in the order of the groups. It spreads a group over the zones only while nothing else is copied.
func (h *Healer) moves(now clock.Time, v View) (moves []Move) {
	if v.Paused {
		return nil
	}
	idle := slices.DeleteFunc(slices.Clone(v.Groups), func(g Group) bool { return h.copying(v, g) })
	copies := len(v.Groups) - len(idle)
	start := func(limit int, propose func(View, Group) Move) {
		for _, g := range idle {
			if copies >= limit || !g.serves() {
				continue
			}
			if move := propose(v, g); move.To != "" {
				move.Resumed = h.tried[move.To] == preferred
				moves = append(moves, move)
				h.started[g.Name], h.tried[move.To] = started{move.To, now, v.Servers[move.To].Fetched}, now
				copies++
			}
		}
	}
	start(MostCopies, h.replaceDead)
	start(1, h.spread)
	return moves
}

// spares returns those that a group may take, with the ones that were tried lately last.
func (h *Healer) spares(v View, g Group) []string {
	spares := v.Spares(g.Managers)
	for _, s := range h.started {
		spares = without(spares, s.to)
	}
	slices.SortStableFunc(spares, func(a, b string) int { return cmp.Compare(h.tried[a], h.tried[b]) })
	return spares
}

// replaceDead takes a spare from any zone, since a whole group that one zone could stop is safer than one that a single server could.
func (h *Healer) replaceDead(v View, g Group) Move {
	for _, m := range g.Members {
		if a := h.members[m.Address]; a.unbroken > 0 && a.counted >= h.delay(v, m.Address) {
			return Move{Group: g, From: m.Address, To: v.choose(h.spares(v, g), without(g.Addresses(), m.Address)), Dead: true}
		}
	}
	return Move{}
}

// spread moves a follower out of the zone whose loss would stop the group. Each move lowers that zone's excess, so they end.
func (h *Healer) spread(v View, g Group) Move {
	zone, excess := v.Exposure(g.Addresses(), false)
	at := slices.IndexFunc(g.Members, func(m Member) bool { return v.Servers[m.Address].Zone == zone && m.Address != g.Leader })
	if excess == 0 || at < 0 || !v.Zoned() || h.wholeFor[g.Name] < h.Delay {
		return Move{}
	}
	from := g.Members[at].Address
	staying := without(g.Addresses(), from)
	// A spare with no zone may be in the crowded one, and one that has just returned may leave again.
	to := v.choose(slices.DeleteFunc(h.spares(v, g), func(a string) bool { return v.Servers[a].Zone == "" || h.spareFor[a] < h.Delay }), staying)
	if _, left := v.Exposure(append(staying, to), false); left >= excess {
		return Move{}
	}
	return Move{Group: g, From: from, To: to}
}

// vacating needs two views in a row. In one, a spare may have answered just after it took a seat, and the group's leader just before.
func (h *Healer) vacating(v View) map[string]Group {
	vacate, replaced := map[string]Group{}, map[string]bool{}
	for address, s := range v.Servers {
		if from, safe := v.Replaced(address, s); safe {
			replaced[address] = true
			if h.replaced[address] {
				vacate[address] = *from
			}
		}
	}
	h.replaced = replaced
	return vacate
}

func (h *Healer) down(v View) (down []Down) {
	for _, g := range v.Groups {
		for _, m := range g.Members {
			a := h.members[m.Address]
			d := Down{Group: g, Address: m.Address, For: a.unbroken, Delay: h.delay(v, m.Address), Stuck: a.stuck}
			switch {
			case d.For == 0:
				continue
			case v.Paused:
				d.Obstacle = Paused
			case !g.serves():
				d.Obstacle = NoMajority
			case len(v.Spares(g.Managers)) == 0:
				d.Obstacle = NoSpare
			}
			down = append(down, d)
		}
	}
	return down
}
