package manager

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/placewell/placewell/internal/base/clock"
	"github.com/placewell/placewell/internal/base/release"
	"github.com/placewell/placewell/internal/base/sleep"
	"github.com/placewell/placewell/internal/cluster/notice"
	"github.com/placewell/placewell/internal/cluster/presence"
	"github.com/placewell/placewell/internal/manager/fleet"
	"github.com/placewell/placewell/internal/manager/heal"
	"github.com/placewell/placewell/internal/replica"
	"github.com/placewell/placewell/internal/transport/pki"
)

// forgetAfter is how long a silent server that has no seat stays listed.
const forgetAfter = 24 * time.Hour

// The healer polls the managers and store servers, and carries out what package heal decides.
type healer struct {
	*leaderState
	// round is the outcome of the latest poll. It is never nil, and is not changed once it is stored.
	round atomic.Pointer[healingRound]
	// taken holds the spares that the healer is seating, and held has a hold for each that an operator is.
	// An address is added only under stores.Editing, so no new shard has it too.
	taken, held sync.Map
	// forming is held from counting the shards until one more has been logged.
	forming sleep.Mutex

	// Only run uses these.
	decider       heal.Healer
	known, logged map[string]knownServer
	lastUp        map[string]time.Time
}

type healingRound struct {
	number  int
	view    heal.View
	vacate  map[string]heal.Group
	notices []notice.Notice
}

func newHealer(r *leaderState, logged map[string]knownServer) *healer {
	h := &healer{leaderState: r, forming: sleep.NewMutex(), logged: logged, known: map[string]knownServer{}, lastUp: map[string]time.Time{}}
	h.decider.Delay = cmp.Or(r.HealAfter, heal.DefaultDelay)
	maps.Copy(h.known, logged)
	h.round.Store(&healingRound{view: h.look(nil)})
	return h
}

func (h *healer) run() {
	for next := time.Now(); sleep.For(h.ctx, time.Until(next)); {
		next = time.Now().Add(presence.Every)
		h.step()
	}
}

func (h *healer) step() {
	last := h.round.Load()
	for address, greeter := range h.directory.greeters() {
		greeter.Former = h.known[address].Former
		h.known[address] = greeter
	}
	plain := h.order(last.view)
	view := h.look(h.directory.poll(h.ctx, h.known, func(address string) presence.Order {
		order := plain
		order.Seated = last.view.GroupOf(address) != ""
		if from, vacate := last.vacate[address]; vacate {
			order.Vacate = &presence.Vacate{Lineage: from.ID, Before: from.Applied}
		}
		return order
	}))
	view.Paused = h.awaitsUpgrade(view)
	if h.confirm(h.ctx) != nil {
		return // A manager that is cut off must not take that for the silence of others.
	}
	plan := h.decider.Step(clock.Now(), view)
	h.round.Store(&healingRound{last.number + 1, view, plan.Vacate, healingNotices(view, plan, last.notices)})
	h.remember(view)
	h.leaveDrainedZone(view)
	for _, move := range plan.Moves {
		h.jobs.Go(func() { h.move(move) })
	}
}

// look builds a view from a poll's reports. Members that were not known are polled from the next round on.
func (h *healer) look(reports map[string]*presence.Report) heal.View {
	own, _ := h.group.Status()
	managers := describeGroup("managers", h.members(), own)
	managers.Managers = true
	view := heal.View{Servers: map[string]heal.Server{}, Groups: []heal.Group{managers}, Paused: true}
	if shards := h.stores.Map(); shards != nil {
		for _, i := range shards.Present() {
			view.Groups = append(view.Groups, describeShard(i, shards.Shards[i], reports))
		}
	}
	for _, g := range view.Groups {
		for _, m := range g.Members {
			known := h.known[m.Address]
			known.Manager, known.Former = g.Managers, cmp.Or(g.ID, known.Former)
			h.known[m.Address] = known
		}
	}
	for address, known := range h.known {
		server := describeServer(address, known, reports[address])
		server.Reserved = server.Reserved || h.heldFor(address) != ""
		view.Servers[address] = server
	}
	for _, n := range h.fleet.Snapshot().Nodes {
		if n.Up && !slices.Contains(view.NodeZones, n.Machine.Zone) {
			view.NodeZones = append(view.NodeZones, n.Machine.Zone)
		}
	}
	return view
}

// awaitsUpgrade reports whether some member that answers runs an earlier release.
func (h *healer) awaitsUpgrade(view heal.View) bool {
	ctx, cancel := context.WithTimeout(h.ctx, presence.Every/4)
	defer cancel()
	up := slices.DeleteFunc(h.stores.Servers(), func(address string) bool { return !view.Servers[address].Up })
	earlier := h.stores.Releases(ctx, up)
	maps.DeleteFunc(earlier, func(_ string, runs release.Number) bool { return runs >= release.Current })
	return !h.upgraded() || len(earlier) > 0 ||
		slices.ContainsFunc(h.fleet.Snapshot().Nodes, func(n fleet.Node) bool { return n.Up && n.Machine.Release < release.Current })
}

// remember logs the servers, if they have changed.
func (h *healer) remember(view heal.View) {
	for address, s := range view.Servers {
		seated := view.GroupOf(address) != ""
		if s.Up || seated || h.lastUp[address].IsZero() {
			h.lastUp[address] = time.Now()
		}
		if s.Up && !seated && !s.Reserved && s.Holds == 0 {
			s.Former = 0
		}
		h.known[address] = knownServer{Manager: s.Manager, Zone: s.Zone, Former: s.Former}
		if time.Since(h.lastUp[address]) > forgetAfter {
			delete(h.known, address)
			delete(h.lastUp, address)
		}
	}
	if !maps.Equal(h.known, h.logged) && h.commit(serversKey.Set(h.known).Repair()) == nil {
		h.logged = maps.Clone(h.known)
	}
}

// order returns what every server is told.
func (h *healer) order(view heal.View) presence.Order {
	return presence.Order{Leader: h.Address, Cluster: h.Cluster(), Managers: slices.Concat(view.Groups[0].Addresses(), view.Spares(true))}
}

// answerHello tells a server that starts with a state whether it has been replaced.
func (h *healer) answerHello(address string, s heal.Server) presence.Order {
	view := h.round.Load().view
	order := h.order(view)
	if from, vacate := view.Replaced(address, s); from != nil && s.Applied > 0 {
		order.Replaced = true
		if vacate {
			order.Vacate = &presence.Vacate{Lineage: from.ID, Before: from.Applied}
		}
	}
	return order
}

// move gives a seat to a spare, as `placewell replace` does. Once the seat has moved, the copy goes on by itself, and the shard map follows the shard.
func (h *healer) move(move heal.Move) {
	// It ends before the next move can be decided, so that one which resumes a long copy does not find its spare taken.
	ctx, cancel := context.WithTimeout(h.ctx, heal.MoveTime-presence.Every/2)
	defer cancel()
	h.stores.Editing.Lock()
	_, taken := h.taken.LoadOrStore(move.To, true)
	spokenFor := slices.Contains(h.stores.Servers(), move.To) || h.heldFor(move.To) != ""
	h.stores.Editing.Unlock()
	if taken {
		return
	}
	defer h.taken.Delete(move.To)
	if spokenFor {
		return
	}
	kind, why := "member_moved", "so that the loss of one zone cannot stop it"
	if move.Dead {
		kind, why = "member_replaced", "which is dead"
	}
	text := fmt.Sprintf("%s: %s takes the seat of %s, %s", move.Group.Name, move.To, move.From, why)
	group := replica.Operator{Dialer: h.Dialer, Role: pki.Store, Members: move.Group.Addresses()}
	if move.Group.Managers {
		group.Role = pki.Manager
		text += "; list it in the credential files from which you set up new machines"
	}
	if !move.Resumed {
		h.Logger.Warn(text)
		h.notices.Record(notice.Subject{Kind: kind}, text)
	}
	if err := group.Replace(ctx, move.From, move.To); err != nil {
		h.Logger.Info("a spare has yet to catch up, or to get its seat", "spare", move.To, "cause", err)
	}
}
