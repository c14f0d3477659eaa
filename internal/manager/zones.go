package manager

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/base/release"
	"github.com/placewell/placewell/internal/cluster/notice"
	"github.com/placewell/placewell/internal/cluster/presence"
	"github.com/placewell/placewell/internal/manager/admin"
	"github.com/placewell/placewell/internal/manager/heal"
	"github.com/placewell/placewell/internal/store/kv"
)

// downAfter is how long a member is silent before a notice names it. A restart takes less.
const downAfter = 10 * time.Second

// healingNotices names the silent members, and the groups that one zone's loss would stop. They
// are kept off the leader's board, where those of one lost zone would leave room for nothing else.
func healingNotices(view heal.View, plan heal.Plan, before []notice.Notice) (notices []notice.Notice) {
	raise := func(kind, about, text string) {
		n := notice.Notice{Subject: notice.Subject{Kind: kind, Machine: about}, Text: text, Since: time.Now()}
		if at := slices.IndexFunc(before, func(old notice.Notice) bool { return old.Subject == n.Subject }); at >= 0 {
			n.Since = before[at].Since
		}
		notices = append(notices, n)
	}
	for _, d := range plan.Down {
		if d.For >= min(downAfter, d.Delay/2) {
			raise("member_down", d.Address, fmt.Sprintf("this member of %s %s; %s", groupName(d.Group), faultOf(d, view.Servers[d.Address]), advise(d, view)))
		}
	}
	for _, address := range plan.Unused {
		raise("server_unused", address, "this server has no seat and is no spare, since "+whyUnused(view, address))
	}
	for _, address := range slices.Sorted(maps.Keys(view.Servers)) {
		if view.Servers[address].Keeps {
			raise("state_set_aside", address, "this server keeps a former state in `"+presence.KeptDir+"` in its --dir; delete that once you are sure that nothing was lost")
		}
	}
	for _, g := range view.Groups {
		if zone, excess := view.Exposure(g.Addresses(), g.Database); excess > 0 && view.Zoned() {
			advice := "start a spare in a zone where it has fewer members, and one moves there"
			if g.Database || len(g.Members) == 1 {
				advice = "it needs servers in other zones, and no spare can mend that"
			}
			raise("zone_would_stop_group", g.Name, fmt.Sprintf("the loss of zone %s would stop %s; %s", zone, groupName(g), advice))
		}
	}
	return notices
}

func faultOf(d heal.Down, s heal.Server) string {
	switch {
	case s.Failing:
		return "has a failing disk"
	case !d.Stuck:
		return "does not answer"
	case s.Full:
		return "has no room to catch up"
	case s.Holds != d.Group.ID && s.Applied > 0:
		return "holds another group's state, and catches up only if it is started empty"
	}
	return "answers, but does not catch up"
}

// whyUnused gives the cause and its cure.
func whyUnused(view heal.View, address string) string {
	s := view.Servers[address]
	switch from, _ := view.Replaced(address, s); {
	case s.Failing:
		return "its disk fails; give it another"
	case s.Full:
		return "its disk lacks room; make some"
	case from != nil:
		return "it keeps its state until every member of " + groupName(*from) + " is healthy; see to those"
	case s.Applied > 0 && slices.ContainsFunc(view.Groups, func(g heal.Group) bool { return g.Leader == "" && !g.Database }):
		return "it holds a state that may be the latest of a shard that does not answer; keep it until every shard does"
	case s.Applied > 0:
		return "it holds a state that the cluster does not use; if that is not needed, stop every server that has it, and start them empty"
	case s.Reserved:
		return "it was told its group or database; give it a seat with `placewell shard add` or `replace`, or start it as a spare"
	case s.Outdated:
		return "it runs " + release.Previous.String() + "; upgrade it"
	}
	return "a server with an old disk keeps calling it; stop that one"
}

func groupName(g heal.Group) string {
	if g.Managers {
		return "the managers"
	}
	return g.Name
}

// ledFromOutOfReach reports whether most of a group's members follow a leader that has not answered.
func ledFromOutOfReach(g heal.Group, view heal.View) bool {
	led := slices.DeleteFunc(g.Addresses(), func(address string) bool { return !view.Servers[address].Up || !view.Servers[address].Led })
	return g.Leader == "" && 2*len(led) > len(g.Members)
}

func advise(d heal.Down, view heal.View) string {
	switch {
	case d.Group.Database:
		return "start it again, or start another on the same database and run `placewell replace`"
	case d.Obstacle == heal.NoMajority && ledFromOutOfReach(d.Group, view):
		return "most of its group follow a leader that the leading manager cannot reach, so check the network between those two"
	case d.Obstacle == heal.NoMajority:
		missing := slices.DeleteFunc(d.Group.Addresses(), func(address string) bool { return address != d.Address && view.Servers[address].Up })
		return "no spare can help a group that does not serve, so " + admin.AdviseWithoutMajority(missing, nil, len(d.Group.Members))
	case d.Obstacle == heal.Paused:
		return "start it again or run `placewell replace`, since healing waits until every member is upgraded"
	case d.Obstacle == heal.NoSpare:
		return "start it again, or start a spare, which takes its seat"
	}
	return fmt.Sprintf("a spare takes its seat once it has been down for %v", d.Delay)
}

// servers lists the managers and store servers for a status.
func (h *healer) servers() (servers []admin.Server) {
	view, shards := h.round.Load().view, cmp.Or(h.stores.Map(), &kv.Map{}).Shards
	spares := slices.Concat(view.Spares(true), view.Spares(false))
	for _, address := range slices.Sorted(maps.Keys(view.Servers)) {
		known := view.Servers[address]
		s := admin.Server{Address: address, Role: "store", Zone: known.Zone, Group: view.GroupOf(address), State: admin.ServerUnused}
		if known.Manager {
			s.Role = "manager"
		}
		// The map may have gained a shard since the last poll.
		if i := slices.IndexFunc(shards, func(members []string) bool { return slices.Contains(members, address) }); i >= 0 {
			s.Group = shardName(i)
		}
		switch {
		case !known.Up:
			s.State = admin.ServerSilent
		case s.Group != "":
			s.State = admin.ServerMember
		case slices.Contains(spares, address):
			s.State = admin.ServerSpare
		}
		servers = append(servers, s)
	}
	return servers
}

// checkZones answers admin.OpCheckZones. It needs no leader, since it comes before a bootstrap.
func (m *manager) checkZones(ctx context.Context, p admin.Proposal) (none struct{}, _ error) {
	view, asked := heal.View{Servers: map[string]heal.Server{}}, m.directory.greeters()
	if r := m.leaderState.Load(); r != nil {
		known := r.healer.round.Load().view
		view.NodeZones = known.NodeZones
		maps.Copy(view.Servers, known.Servers)
	}
	for _, address := range p.Members {
		asked[address] = knownServer{Manager: p.Managers}
	}
	database := false
	for address, report := range m.directory.poll(ctx, asked, func(string) presence.Order { return presence.Order{} }) {
		view.Servers[address] = describeServer(address, asked[address], report)
		database = database || report.Replica == nil && slices.Contains(p.Members, address)
	}
	if !view.Zoned() {
		return none, nil
	}
	for _, address := range p.Members {
		if !view.Servers[address].Up && !slices.Contains(p.Present, address) {
			return none, outcome.Refused("%s must be running and known by that address, and does not say which zone it is in", address)
		}
	}
	// A group that is exposed already can still be repaired.
	_, before := view.Exposure(p.Present, database)
	if zone, excess := view.Exposure(p.Members, database); excess > before {
		return none, fmt.Errorf("the loss of zone %s would stop a group of %s; choose servers in other zones", zone, strings.Join(p.Members, ","))
	}
	return none, nil
}

// checkNewShard refuses servers that one zone's loss would stop, or that are being seated elsewhere. The caller holds stores.Editing.
func (r *leaderState) checkNewShard(ctx context.Context, servers []string) error {
	for _, address := range servers {
		if _, taken := r.healer.taken.Load(address); taken || r.healer.heldFor(address) != "" {
			return outcome.Refused("the spare %s is being given a seat in another shard", address)
		}
	}
	_, err := r.checkZones(ctx, admin.Proposal{Members: servers})
	return err
}

// formShards answers admin.OpFormShards. It starts to add at most one shard.
func (r *leaderState) formShards(ctx context.Context, want int) (admin.Forming, error) {
	if want < 1 || want > kv.MaxShards {
		return admin.Forming{}, fmt.Errorf("a store has 1 to %d shards, not %d", kv.MaxShards, want)
	}
	// Two commands at once must not both add the last shard.
	r.healer.forming.Lock()
	defer r.healer.forming.Unlock()
	topology, err := r.stores.Discover(ctx)
	if err != nil {
		return admin.Forming{}, err
	}
	var shards [][]string
	if topology.Map != nil {
		shards = topology.Map.Shards
	}
	round, have := r.healer.round.Load(), len(topology.Map.Present())
	switch {
	case topology.Fault() != "":
		return admin.Forming{}, errors.New(topology.Fault())
	case have > 0 && topology.Map.Adding(len(shards)-1):
		return admin.Forming{Shards: have - 1, Waiting: filling(len(shards), shards[len(shards)-1])}, nil
	case have > 0 && topology.Map.Moving:
		return admin.Forming{}, errors.New(topology.Map.Change())
	case have >= want:
		return admin.Forming{Shards: have}, nil
	case round.number < firstRounds || len(round.view.Groups) != 1+have:
		return admin.Forming{Shards: have, Waiting: "the managers are finding the spares"}, nil
	}
	for address, s := range round.view.Servers {
		if have == 0 && !s.Manager && s.Applied > 0 {
			return admin.Forming{}, fmt.Errorf("%s holds a shard that the managers do not know; to use its store, run `placewell shard add` "+
				"with that shard's addresses, and otherwise stop it or start it empty", address)
		}
	}
	servers := round.view.NewShard()
	if servers == nil {
		return admin.Forming{Shards: have, Waiting: fmt.Sprintf("shard %d needs %d spare store servers, in different zones if there are three; the spares are %v",
			len(shards)+1, heal.ShardSize, round.view.Spares(false))}, nil
	}
	_, err = r.stores.Add(ctx, servers)
	return admin.Forming{Shards: have, Waiting: filling(len(shards)+1, servers)}, err
}

func filling(number int, servers []string) string {
	return fmt.Sprintf("shard %d (%s) is getting its share of the data", number, strings.Join(servers, ","))
}

// firstRounds is how many polls it takes a leader to hear from every server that runs, including one that was polled until just now.
const firstRounds = 5
