// Package leads decides which replica leads each embedded shard. A leader takes several times
// a follower's CPU, and every operation waits for it, so the leads belong on the hosts that have
// the most to spare. The package is pure: it is handed the time and readings, and returns moves.
//
// There is one measure, a server's load, in which 1 is a host with nothing to spare. A slow
// link adds to it. There is one rule: a lead moves when its new server, once it leads,
// would still have a clearly lower load than the old one has now, and that is high or shared with other leads.
//
// Two things keep leads from going back and forth. A load is the median of recent readings, so
// a burst moves nothing. And a host that has given up a lead is remembered to have the load that
// it had then, so a wrong prediction is not repeated. Neither holds a lead on a host that a hypervisor
// has just begun to starve.
package leads

import (
	"cmp"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/placewell/placewell/internal/base/clock"
	"github.com/placewell/placewell/internal/store/manage"
)

const (
	// A plain fault is acted on after shortWindow, and a difference that noise hides after longWindow.
	shortWindow, longWindow = 3500 * time.Millisecond, 12 * time.Second
	// margin is by how much a move must lower the load. A host that lost a lead within longestMemory
	// must also lower it by returnShare, since the readings of busy hosts vary by more than margin.
	margin, returnShare = 0.15, 0.35
	// A lead that has its host to itself stays while its load is under easyLoad. On real hosts, such moves made no commit quicker.
	easyLoad = 0.7
	// leastCost is the share of an average host that a lead is taken to need, however little it
	// uses. So leads are spread before the traffic comes.
	leastCost = 0.25
	// mostSideLoad bounds the load that is taken to follow a lead beside its own CPU, as a multiple of that.
	mostSideLoad = 1.5
	// mostExcess bounds, as a share of an average host, the load that is put down to leading because most
	// leaders have it. So leads still leave when most of them are on hosts that are plainly slow.
	mostExcess = 0.4
	// stallWeight counts time in which a server cannot run as worse than time in which it works.
	stallWeight = 2
	// A lost lead is remembered for firstMemory. Each loss after that makes that memoryGrowth
	// times as long, up to longestMemory, so a fault that comes and goes causes ever fewer moves.
	firstMemory, longestMemory = time.Minute, time.Hour
	memoryGrowth               = 4
	// A shard needs more hosts once its leader has had a load of shortLoad for shortFor,
	// unless it is idle. That is to use under idleCores for all of shortWindow. A starved server uses
	// little too, so the time in which it is stalled does not count, up to a share of mostStalled.
	shortLoad   = 0.75
	shortFor    = 15 * time.Second
	idleCores   = 0.05
	mostStalled = 0.7
)

// A Move hands a shard's lead to another of its servers.
type Move struct {
	Shard    int
	From, To string
	// Before is the load of From, and After the load that To is expected to have.
	Before, After float64
}

// A Balancer keeps what it has seen of each server. The zero value is ready.
type Balancer struct {
	// Unfit holds the servers that should lead only if no other can, whatever their load. It may be changed between steps.
	Unfit map[string]bool

	servers map[string]*server // by address
	hosts   map[string]*host   // by name
	leaders map[int]*server    // the last that each shard was seen to have

	leastSideCores float64 // of the last forecast
}

type server struct {
	address      string
	host         *host
	unfit        bool
	usage        manage.Usage // the latest; zero if it did not answer
	readings     []reading    // of the last longWindow
	watchedSince clock.Time
	workedAt     clock.Time // of its last reading that was not idle
	shortSince   clock.Time // zero unless it leads and is short of CPU
	slowSince    clock.Time // zero unless its link is slow

	// heir is set while it is handing over, and leavingAt is then the load that it had.
	heir      *server
	leavingAt float64
}

// A host is the servers whose addresses differ only in their ports.
type host struct {
	// lostAt is its load when it lost a lead, at the time lost. That counts for memory.
	lostAt float64
	lost   clock.Time
	memory time.Duration
}

type reading struct {
	at   clock.Time
	load float64
}

// Step takes the usage of each server that answered, by address, and returns the moves to make
// now. It should be called about once a second. A move that fails needs no report.
func (b *Balancer) Step(now clock.Time, shards [][]string, usage map[string]manage.Usage) (moves []Move) {
	groups := b.observe(now, shards, usage)
	f := newForecast(now, groups, b.leastSideCores)
	b.leastSideCores = f.leastSideCores
	for {
		move, found := f.bestMove()
		if !found {
			break
		}
		from, to := b.servers[move.From], b.servers[move.To]
		f.apply(move.Shard, from, to)
		from.heir, from.leavingAt = to, move.Before
		moves = append(moves, move)
	}
	for _, move := range moves {
		b.startAfresh(now, b.servers[move.From], b.servers[move.To])
	}
	return moves
}

// Short lists the shards whose leaders have long been short of CPU, with no move to help them.
func (b *Balancer) Short(now clock.Time) (shards []int) {
	for shard, leader := range b.leaders {
		if leader.shortSince != 0 && now.Sub(leader.shortSince) >= shortFor {
			shards = append(shards, shard)
		}
	}
	slices.Sort(shards)
	return shards
}

// observe records the readings, and returns each shard's servers. It forgets all others.
func (b *Balancer) observe(now clock.Time, shards [][]string, usage map[string]manage.Usage) [][]*server {
	known := *b
	*b = Balancer{known.Unfit, map[string]*server{}, map[string]*host{}, map[int]*server{}, known.leastSideCores}
	groups := make([][]*server, len(shards))
	for shard, addresses := range shards {
		best := bestRoundTrip(addresses, usage)
		for _, address := range addresses {
			name := strings.TrimRight(address, "0123456789") // without the port
			b.hosts[name] = cmp.Or(b.hosts[name], known.hosts[name], new(host))
			s := cmp.Or(known.servers[address], &server{address: address, host: b.hosts[name]})
			s.unfit = b.Unfit[address]
			s.record(now, usage[address], linkLoad(usage[address], best))
			b.servers[address], groups[shard] = s, append(groups[shard], s)
		}
	}
	for shard, group := range groups {
		former, leader := known.leaders[shard], leaderOf(group)
		if !slices.Contains(group, former) {
			former = nil
		}
		if former != nil && leader != nil && former != leader {
			former.remember(now)
			b.startAfresh(now, former, leader)
		}
		if latest := cmp.Or(leader, former); latest != nil {
			b.leaders[shard] = latest
		}
	}
	return groups
}

// leaderOf returns the server that leads, or nil if none does or several claim to.
func leaderOf(group []*server) (leader *server) {
	for _, s := range group {
		if s.usage.Leading && leader != nil {
			return nil
		}
		if s.usage.Leading {
			leader = s
		}
	}
	return leader
}

// startAfresh drops the readings of two servers' hosts, whose load a move changes.
func (b *Balancer) startAfresh(now clock.Time, from, to *server) {
	for _, s := range b.servers {
		if s.host == from.host || s.host == to.host {
			s.readings, s.watchedSince = nil, now
		}
	}
}

func (s *server) record(now clock.Time, usage manage.Usage, linkLoad float64) {
	if s.usage.Cores == 0 {
		s.readings, s.watchedSince = nil, now
	}
	s.usage = usage
	s.readings = slices.DeleteFunc(s.readings, func(r reading) bool { return now.Sub(r.at) > longWindow })
	s.readings = append(s.readings, reading{now, usage.Busy + stallWeight*usage.Stalled + linkLoad})
	if s.slowSince = cmp.Or(s.slowSince, now); linkLoad == 0 {
		s.slowSince = 0
	}
	if usage.Own >= idleCores*(1-min(usage.Stalled, mostStalled)) {
		s.workedAt = now
	}
	lowest, highest := s.extremes(now)
	switch {
	case !usage.Leading || now.Sub(s.workedAt) > shortWindow || highest < shortLoad:
		s.shortSince = 0
	case lowest >= shortLoad && s.shortSince == 0:
		s.shortSince = now
	}
	if s.heir != nil && usage.Leading && s.watchedFor(now, shortWindow) {
		// The hand-over failed. Each try holds writes back for a moment, so it is not soon repeated,
		// unless this server is starved. It is then the likely cause, and staying costs more.
		if s.leavingAt < 1 || usage.Stalled < stalledShare/2 {
			s.heir.remember(now)
		}
		s.heir = nil
	}
}

// watchedFor reports whether the server has answered for all of a window, in which no lead came
// to its host or left it.
func (s *server) watchedFor(now clock.Time, window time.Duration) bool {
	return s.usage.Cores > 0 && now.Sub(s.watchedSince) >= window
}

// extremes returns the lowest and the highest load of the last shortWindow.
func (s *server) extremes(now clock.Time) (lowest, highest float64) {
	lowest = math.Inf(1)
	for _, r := range s.readings {
		if now.Sub(r.at) <= shortWindow {
			lowest, highest = min(lowest, r.load), max(highest, r.load)
		}
	}
	return lowest, highest
}

// median returns the median load of the last longWindow, but kept within the extremes. So it
// follows a change as soon as that has lasted for shortWindow.
func (s *server) median(now clock.Time) float64 {
	sorted := slices.SortedFunc(slices.Values(s.readings), func(a, b reading) int { return cmp.Compare(a.load, b.load) })
	lowest, highest := s.extremes(now)
	return min(max(sorted[len(sorted)/2].load, lowest), highest)
}

// suddenlyStarved reports whether a leader that has long had room is now stalled for much of its time. That is not the
// lead's doing, so it will not follow the lead. A few seconds of it would delay more requests than many moves do.
func (s *server) suddenlyStarved(now clock.Time) bool {
	return s.usage.Stalled >= stalledShare && s.watchedFor(now, longWindow) && s.median(now) < 1
}

// remember notes that the server lost a lead, or failed to take one. If nobody had asked it to
// leave, its host has a fault that the load may not show, such as a slow disk or a broken link.
// That host then gets no lead while this is remembered.
func (s *server) remember(now clock.Time) {
	h, load := s.host, math.Inf(1)
	if s.heir != nil {
		s.heir, load = nil, s.leavingAt
	}
	if s.unfit {
		return // The reason is known, and so will its end be.
	}
	if now.Sub(h.lost) > h.memory+longestMemory {
		h.memory = 0
	}
	if h.remembered(now) == 0 {
		h.lost, h.lostAt, h.memory = now, 0, min(max(memoryGrowth*h.memory, firstMemory), longestMemory)
	}
	h.lostAt = max(h.lostAt, load)
}

// remembered returns the load that the host is known to have with one more lead, or 0.
func (h *host) remembered(now clock.Time) float64 {
	if now.Sub(h.lost) >= h.memory {
		return 0
	}
	return h.lostAt
}
