package node

import (
	"bytes"
	"log/slog"
	"slices"

	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/cluster/notice"
	"github.com/placewell/placewell/internal/route"
	"github.com/placewell/placewell/internal/store/kv"
)

// apply makes the gateway and the supervisor follow whole orders.
func (n *node) apply(orders control.Orders) {
	n.lease.Notice(orders.Recall)
	orders.Recall = 0 // processes have no use for it, and need not be woken
	if err := n.blocklist.Add(orders.Revoked); err != nil {
		slog.Warn("the revocations hold only until this node restarts", "cause", err)
	}
	orders.Revoked = n.dialer.Credential.Revocations() // a restored leader may know fewer than this node does
	n.mu.Lock()
	defer n.mu.Unlock()
	previous := n.orders
	n.orders = orders
	n.opened = n.opened || !orders.Opening // Modules that come later cost a hop meanwhile, which is no reason to leave the proxies.
	n.gateway.SetEvacuated(orders.Closed || !n.opened)
	n.gateway.WithholdAnswers(orders.LostWrites)
	n.store.SetGenerations(orders.Generations)
	if orders.Stores != nil {
		n.store.SetMap(orders.Stores)
	}
	n.copier.Apply(orders.Copied)
	for _, version := range impostors(previous, orders) {
		n.removeVersion(version)
		n.supervisor.Evict(version)
	}
	for _, v := range orders.Versions {
		if v.Release != nil && n.routers[v.Release.Adopts] != nil {
			n.adopt(v.Release)
		}
	}
	for version := range n.routers {
		if orders.Find(version).Version == 0 {
			n.removeVersion(version)
		}
	}
	for _, v := range orders.Versions {
		if v.Release == nil {
			continue
		}
		router, old := n.routers[v.Version], previous.Find(v.Version)
		if router == nil {
			router = route.New(route.Config{
				Dialer: n.dialer, Version: v.Version, Program: &v.Release.Program, Machine: n.config.Machine.Name, Changed: n.notify,
			})
			old = control.VersionOrders{}
			n.addVersion(v.Release, router)
		}
		if v.Routes != old.Routes || v.Peers != old.Peers {
			router.Update(v.Routes, v.Peers)
		}
		router.Steer(v.Steering)
	}
	n.followMirror(orders)
	n.supervisor.Apply(orders)
	managers := slices.Concat(orders.Managers, orders.SpareManagers)
	if len(managers) > 0 && !slices.Equal(managers, slices.Concat(previous.Managers, previous.SpareManagers)) {
		if err := n.config.Member.RememberManagers(managers); err != nil {
			slog.Warn("cannot save the managers' addresses", "cause", err)
		}
	}
}

// heed follows orders that are only a warning.
func (n *node) heed(lost []kv.ShardID) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.gateway.WithholdAnswers(lost)
}

func (n *node) addVersion(release *control.Release, router *route.Router) {
	n.routers[release.Version] = router
	// No process will ever serve a build that is refused, so the gateway must not hold requests for one, or seem healthy.
	err := release.Program.CheckLibrary()
	if err == nil {
		err = n.gateway.AddVersion(release, router)
	}
	if err != nil {
		slog.Error("cannot serve a version's routes", "version", release.Version, "cause", err)
	}
}

func (n *node) removeVersion(version control.Version) {
	if router := n.routers[version]; router != nil {
		n.gateway.RemoveVersion(version)
		router.Close()
		delete(n.routers, version)
	}
}

// impostors returns the versions that the node runs with another binary or other settings than the orders
// give them. Managers that were bootstrapped again while this node was away may have used a number twice.
func impostors(previous, orders control.Orders) (versions []control.Version) {
	for _, v := range orders.Versions {
		if v.Release == nil {
			continue
		}
		for _, version := range []control.Version{v.Version, v.Release.Adopts} {
			if old := previous.Find(version).Release; old != nil && (old.Binary != v.Release.Binary || !bytes.Equal(old.Config, v.Release.Config)) {
				versions = append(versions, version)
			}
		}
	}
	return versions
}

// adopt gives a rollback the connections of the version that it adopts, whose requests go on over them.
func (n *node) adopt(release *control.Release) {
	router := n.routers[release.Adopts]
	router.SetVersion(release.Version)
	n.addVersion(release, router)
	n.gateway.RemoveVersion(release.Adopts)
	delete(n.routers, release.Adopts)
}

// status joins what the supervisor, the gateway and its routers know.
func (n *node) status() control.Status {
	floor := n.lease.Floor()
	n.mu.Lock()
	defer n.mu.Unlock()
	status := control.Status{Machine: n.config.Machine, Versions: n.supervisor.Status(), Leaving: n.leaving.Load(), Via: n.via}
	status.Unreachable = n.reach.Problem()
	status.Slowed, status.Overloaded = n.supervisor.Room()
	status.Background = n.supervisor.Background()
	status.Stores, status.Floor, status.Orphans = n.store.Map(), floor, n.locks.Orphans()
	for _, v := range n.orders.Versions {
		if status.Oldest == 0 || v.Version < status.Oldest {
			status.Oldest = v.Version
		}
	}
	notices, disconnected := n.notices.List(), false
	for i := range status.Versions {
		v := &status.Versions[i]
		n.noteDrained(v)
		v.MaxHold = n.gateway.MaxHold(v.Version)
		var silent []string
		if router := n.routers[v.Version]; router != nil {
			v.Connected, silent = router.Connected(), router.Silent()
		}
		for j := range v.Processes {
			p := &v.Processes[j]
			silent, notices = slices.Concat(silent, p.Silent), append(notices, p.Notices...)
			// The leader must know whose work keeps failing, which the machine's notices do not say.
			p.Silent, p.Notices = nil, slices.DeleteFunc(slices.Clone(p.Notices), func(n notice.Notice) bool { return !n.CountsFailures() })
		}
		// The peers of a version that takes no requests may be paused or have exited, which says nothing of their machines.
		if stage := n.orders.Find(v.Version).Stage; stage > control.Starting && stage < control.Standby {
			status.Silent = append(status.Silent, silent...)
			disconnected = disconnected || !v.Connected
		}
	}
	n.gateway.SetCutOff(disconnected && status.Unreachable != "")
	status.Notices = notice.Merge(notice.Most, notices)
	slices.Sort(status.Silent)
	status.Silent = slices.Compact(status.Silent)
	return status
}
