package heal

import (
	"cmp"
	"maps"
	"slices"
)

// View is what the leading manager knows at one moment.
type View struct {
	// Servers holds the managers and store servers by address, in a group or not.
	Servers map[string]Server
	Groups  []Group
	// NodeZones holds the zones of the nodes that are up.
	NodeZones []string
	// Paused forbids every action. The time for which members are silent still counts.
	Paused bool
}

// Server is a manager or a store server.
type Server struct {
	Manager bool
	// Zone is "" if none was declared. Such a server shares a zone with no other.
	Zone string
	Host string
	// Up means that it has just answered the leading manager.
	Up bool
	// Failing means that it answers, and says that its disk does not work. It is treated as silent, and is never a spare.
	Failing bool
	// Full means that its disk is nearly full, or lacks room for a copy. It is no spare meanwhile.
	Full bool
	// Outdated means that it runs an earlier release, which may be unable to read a group's state. It is no spare meanwhile.
	Outdated bool
	// Keeps means that its disk has a state that it set aside.
	Keeps bool
	// Led means that its replica follows a leader, or leads.
	Led bool
	// Reserved means that an operator has told it its group or its database, so it is no spare.
	Reserved bool
	// Holds is the ID of the group whose state it has or is being sent, and Applied how much of that log it has.
	Holds, Applied uint64
	// Fetched rises while it copies a state, which a spare does before it takes the seat of a member that answers.
	Fetched uint64
	// Former is the ID of the group in which it last had a seat, unless it has been a spare since.
	Former uint64
}

// Group is the managers' group or a shard.
type Group struct {
	Name     string
	Managers bool
	// Database means that the members are servers of one PostgreSQL database. One of them is enough, and none is replaced.
	Database bool
	Members  []Member
	// Leader is "" unless a leader has just answered. The rest of the group, and of each member, is that leader's word.
	Leader      string
	ID, Applied uint64
}

// Member is one seat of a group.
type Member struct {
	Address string
	// Trusted means that it is heard, and counts toward a majority. One that is Healthy does too.
	Heard, Trusted, Healthy bool
}

// Addresses returns those of the members.
func (g Group) Addresses() (addresses []string) {
	for _, m := range g.Members {
		addresses = append(addresses, m.Address)
	}
	return addresses
}

// serves reports whether the group has a leader and a majority. That can move a seat even if its disks are too full for a write.
func (g Group) serves() bool {
	counted := 0
	for _, m := range g.Members {
		if m.Trusted || m.Healthy {
			counted++
		}
	}
	return g.Leader != "" && 2*counted > len(g.Members)
}

func (g Group) whole() bool {
	return g.Leader != "" && !slices.ContainsFunc(g.Members, func(m Member) bool { return !m.Healthy })
}

// GroupOf returns the name of the group in which a server has a seat, or "".
func (v View) GroupOf(address string) string {
	for _, g := range v.Groups {
		if slices.ContainsFunc(g.Members, func(m Member) bool { return m.Address == address }) {
			return g.Name
		}
	}
	return ""
}

// Spares returns, in order, the managers or the store servers that are up, empty and free to take any seat.
func (v View) Spares(managers bool) (spares []string) {
	for address, s := range v.Servers {
		if s.Manager == managers && s.Up && !s.Failing && !s.Full && !s.Outdated && !s.Reserved && (s.Holds == 0 || v.onlyGreeted(s)) && v.GroupOf(address) == "" {
			spares = append(spares, address)
		}
	}
	slices.Sort(spares)
	return spares
}

// onlyGreeted reports whether a server has neither a state nor a leader, and has only heard from a stranger,
// such as a server of a removed shard. A group that has no leader has no ID, so the stranger could be of that.
func (v View) onlyGreeted(s Server) bool {
	return s.Applied == 0 && !s.Led && !slices.ContainsFunc(v.Groups, func(g Group) bool { return g.ID == s.Holds || g.Leader == "" && !g.Database })
}

// Replaced returns the group that has given a server's seat to another, and whether the server's state can be set aside.
// It can once the group is whole without it, unless its disk is failing. A state that is further on than the group's
// is not called replaced, since the view may be out of date. A silent server is judged by its last seat.
func (v View) Replaced(address string, s Server) (from *Group, vacate bool) {
	id := s.Holds
	if id == 0 && (s.Reserved || !s.Up) {
		id = s.Former
	}
	at := slices.IndexFunc(v.Groups, func(g Group) bool { return g.Leader != "" && g.ID == id && s.Applied < g.Applied })
	// A server that has a leader, and was never seen in the group, may be a later member than the view's.
	if at < 0 || s.Led && s.Former != id || v.Paused || v.GroupOf(address) != "" {
		return nil, false
	}
	return &v.Groups[at], v.Groups[at].whole() && !s.Failing
}

// zonesUp returns the zones in which a server or a node is up.
func (v View) zonesUp() map[string]bool {
	up := map[string]bool{}
	for _, zone := range v.NodeZones {
		up[zone] = true
	}
	for _, s := range v.Servers {
		if s.Up {
			up[s.Zone] = true
		}
	}
	delete(up, "")
	return up
}

// Zoned reports whether three zones are up. With fewer, no group can survive the loss of each.
func (v View) Zoned() bool { return len(v.zonesUp()) >= 3 }

// Exposure returns the zone with most of a group's members, and how many of those must
// leave it before the group would survive that zone's loss.
func (v View) Exposure(members []string, database bool) (zone string, excess int) {
	count := map[string]int{}
	for _, address := range members {
		count[v.Servers[address].Zone]++
	}
	delete(count, "")
	dispensable := len(members) / 2
	if database {
		dispensable = len(members) - 1
	}
	for _, name := range slices.Sorted(maps.Keys(count)) {
		if count[name]-dispensable > excess {
			zone, excess = name, count[name]-dispensable
		}
	}
	return zone, excess
}

// FatalZone returns a zone without which the group's live members would be too few to serve, and how many members are
// not live now. Unlike Exposure, which counts seats, it is a forecast. The zone is "" if the group would survive the loss of any.
func (v View) FatalZone(g Group) (zone string, down int) {
	live := map[string]int{}
	for _, m := range g.Members {
		s := v.Servers[m.Address]
		if counts := g.Database || m.Trusted || m.Healthy; counts && s.Up && !s.Failing {
			live[s.Zone]++
		} else {
			down++
		}
	}
	fewest := len(g.Members)/2 + 1
	if g.Database {
		fewest = 1
	}
	for _, name := range slices.Sorted(maps.Keys(v.zonesUp())) {
		if left := len(g.Members) - down - live[name]; left < fewest {
			zone, fewest = name, left
		}
	}
	return zone, down
}

// choose returns the spare that shares a zone, and then a host, with the fewest of the
// members. Among equals it takes the first. It returns "" if there is no spare.
func (v View) choose(spares, members []string) string {
	if len(spares) == 0 {
		return ""
	}
	zones, hosts := map[string]int{}, map[string]int{}
	for _, address := range members {
		zones[v.Servers[address].Zone]++
		hosts[v.Servers[address].Host]++
	}
	delete(zones, "")
	return slices.MinFunc(spares, func(a, b string) int {
		x, y := v.Servers[a], v.Servers[b]
		return cmp.Or(zones[x.Zone]-zones[y.Zone], hosts[x.Host]-hosts[y.Host])
	})
}

// ShardSize is the number of replicas in a shard that is formed from spares.
const ShardSize = 3

// NewShard returns spares for one more shard, or nil if there are too few, or one zone's loss would stop it.
func (v View) NewShard() (members []string) {
	spares := slices.DeleteFunc(v.Spares(false), func(address string) bool { return v.Servers[address].Holds != 0 }) // Only a leader can claim those.
	// The zones with most spares give first, so that as many shards as possible can follow.
	inZone := map[string]int{}
	for _, address := range spares {
		inZone[v.Servers[address].Zone]++
	}
	slices.SortStableFunc(spares, func(a, b string) int { return inZone[v.Servers[b].Zone] - inZone[v.Servers[a].Zone] })
	for len(members) < ShardSize && len(spares) > 0 {
		next := v.choose(spares, members)
		members, spares = append(members, next), without(spares, next)
	}
	if _, excess := v.Exposure(members, false); len(members) < ShardSize || excess > 0 && v.Zoned() {
		return nil
	}
	return members
}

func without(addresses []string, address string) []string {
	return slices.DeleteFunc(slices.Clone(addresses), func(a string) bool { return a == address })
}
