package node

import (
	"log/slog"
	"slices"

	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/cluster/notice"
	"github.com/placewell/placewell/internal/transport/route"
)

// apply makes the gateway and the supervisor follow whole orders.
func (n *node) apply(orders control.Orders) {
	n.lease.Notice(orders.Recall)
	orders.Recall = 0 // processes have no use for it, and need not be woken
	n.mu.Lock()
	defer n.mu.Unlock()
	previous := n.orders
	n.orders = orders
	if orders.Stores != nil {
		n.store.SetMap(orders.Stores)
	}
	for _, v := range orders.Versions {
		if v.Release != nil && n.routers[v.Release.Adopts] != nil {
			n.adopt(v.Release)
		}
	}
	for version, router := range n.routers {
		if orders.Find(version).Version == 0 {
			n.gateway.RemoveVersion(version)
			router.Close()
			delete(n.routers, version)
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
	n.supervisor.Apply(orders)
	if len(orders.Managers) > 0 && !slices.Equal(orders.Managers, previous.Managers) {
		if err := n.config.Member.RememberManagers(orders.Managers); err != nil {
			slog.Warn("cannot save the managers' addresses", "cause", err)
		}
	}
}

func (n *node) addVersion(release *control.Release, router *route.Router) {
	n.routers[release.Version] = router
	if err := n.gateway.AddVersion(release, router); err != nil {
		slog.Error("cannot serve a version's routes", "version", release.Version, "cause", err)
	}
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
	n.mu.Lock()
	defer n.mu.Unlock()
	status := control.Status{Machine: n.config.Machine, Versions: n.supervisor.Status(), Leaving: n.leaving.Load(), Via: n.via}
	for _, v := range n.orders.Versions {
		if status.Oldest == 0 || v.Version < status.Oldest {
			status.Oldest = v.Version
		}
	}
	notices := n.notices.List()
	for i := range status.Versions {
		v := &status.Versions[i]
		v.Drained, v.MaxHold = n.gateway.Drained(v.Version), n.gateway.MaxHold(v.Version)
		if router := n.routers[v.Version]; router != nil {
			v.Connected = router.Connected()
			status.Silent = append(status.Silent, router.Silent()...)
		}
		for j := range v.Processes {
			status.Silent = append(status.Silent, v.Processes[j].Silent...)
			notices = append(notices, v.Processes[j].Notices...)
			v.Processes[j].Silent, v.Processes[j].Notices = nil, nil
		}
	}
	status.Notices = notice.Merge(notice.Most, notices)
	slices.Sort(status.Silent)
	status.Silent = slices.Compact(status.Silent)
	return status
}
