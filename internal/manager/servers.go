package manager

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/placewell/placewell/internal/base/fanout"
	"github.com/placewell/placewell/internal/base/release"
	"github.com/placewell/placewell/internal/cluster/presence"
	"github.com/placewell/placewell/internal/manager/heal"
	"github.com/placewell/placewell/internal/manager/records"
	"github.com/placewell/placewell/internal/replica"
	"github.com/placewell/placewell/internal/transport/pki"
	"github.com/placewell/placewell/internal/transport/rpc"
)

const serversKey = records.Servers

// helloLasts is how long a hello keeps a server on the list of those to poll.
const helloLasts = 5 * presence.Every

type knownServer = records.Server

// directory is how any manager, leading or not, finds and asks the managers and store servers.
type directory struct {
	managers, stores *rpc.Pool

	mu     sync.Mutex
	hellos map[string]hello
}

type hello struct {
	knownServer
	at time.Time
}

func newDirectory(dialer *rpc.Dialer) *directory {
	pool := func(role pki.Role) *rpc.Pool {
		return rpc.NewPool(dialer, rpc.Target{Role: role, Service: presence.Service, ByName: true})
	}
	return &directory{managers: pool(pki.Manager), stores: pool(pki.Store), hellos: map[string]hello{}}
}

func (d *directory) close() {
	d.managers.Close()
	d.stores.Close()
}

// acceptHello takes a server's word only about itself.
func (m *manager) acceptHello(_ context.Context, peer rpc.Peer) rpc.Handler {
	mux := rpc.NewMux()
	presence.OpHello.Handle(mux, func(_ context.Context, report presence.Report) (presence.Order, error) {
		if report.Address != peer.Name {
			return presence.Order{}, fmt.Errorf("%s cannot speak for %s", peer.Name, report.Address)
		}
		known := knownServer{Manager: peer.Role == pki.Manager, Zone: report.Zone}
		m.directory.mu.Lock()
		last := m.directory.hellos[report.Address]
		m.directory.hellos[report.Address] = hello{known, time.Now()}
		m.directory.mu.Unlock()
		if time.Since(last.at) > helloLasts {
			m.Logger.Info("a server has said hello", "address", report.Address, "zone", report.Zone)
		}
		if r := m.leaderState.Load(); r != nil {
			return r.healer.answerHello(report.Address, describeServer(report.Address, known, &report)), nil
		}
		return presence.Order{Referral: m.knownLeader()}, nil
	})
	return mux.Serve
}

// knownLeader returns the leader that this manager follows or, as a spare, is polled by. It is "" if there is none.
func (m *manager) knownLeader() string {
	own, _ := m.group.Status()
	return cmp.Or(own.Leader, m.Presence.Leader())
}

// greeters returns the servers that have said hello lately.
func (d *directory) greeters() map[string]knownServer {
	d.mu.Lock()
	defer d.mu.Unlock()
	maps.DeleteFunc(d.hellos, func(_ string, h hello) bool { return time.Since(h.at) > helloLasts })
	servers := map[string]knownServer{}
	for address, h := range d.hellos {
		servers[address] = h.knownServer
	}
	return servers
}

// poll gives each server its order, and returns the reports of those that answer to their own address.
func (d *directory) poll(ctx context.Context, servers map[string]knownServer, order func(address string) presence.Order) map[string]*presence.Report {
	ctx, cancel := context.WithTimeout(ctx, presence.Every)
	defer cancel()
	return fanout.Answers(slices.Collect(maps.Keys(servers)), func(address string) (*presence.Report, error) {
		pool := d.stores
		if servers[address].Manager {
			pool = d.managers
		}
		report, err := presence.OpPoll.CallPooled(ctx, pool, address, order(address))
		if err == nil && report.Address != address {
			err = fmt.Errorf("the server there is %s", report.Address)
		}
		return &report, err
	})
}

// describeServer joins what was known of a server to its report, which is nil if it gave none.
func describeServer(address string, known knownServer, report *presence.Report) heal.Server {
	host, _, _ := net.SplitHostPort(address) // An address with no port shares the empty host.
	s := heal.Server{Manager: known.Manager, Zone: known.Zone, Host: host, Former: known.Former}
	if report == nil {
		return s
	}
	s.Up, s.Zone, s.Reserved = true, report.Zone, report.Listed || report.Replica == nil
	if report.Replica != nil {
		s.Holds, s.Applied, s.Failing = presence.Lineage(*report.Replica), report.Replica.Applied, report.Replica.DiskFailing
		s.Led, s.Outdated = report.Replica.Leader != "", report.Replica.Release < release.Current
		s.Fetched, s.Full, s.Keeps = report.Replica.Fetched, report.Replica.Full, report.Keeps
	}
	return s
}

// describeGroup takes a group's members from its leader. Without one it has only the addresses that were listed.
func describeGroup(name string, listed []string, leader replica.Status) heal.Group {
	g := heal.Group{Name: name}
	if !leader.Leading {
		for _, address := range listed {
			g.Members = append(g.Members, heal.Member{Address: address})
		}
		return g
	}
	g.Leader, g.ID, g.Applied = leader.Address, presence.Lineage(leader), leader.Applied
	for _, m := range leader.Members {
		g.Members = append(g.Members, heal.Member{Address: m.Address, Heard: m.Heard, Trusted: m.Trusted, Healthy: m.Heard && m.Trusted && m.Waiting == ""})
	}
	return g
}

// describeShard believes only a leader that seats most of the map's servers, since an address may have gone to another shard.
func describeShard(index int, servers []string, reports map[string]*presence.Report) heal.Group {
	var leader replica.Status
	database := false
	for _, address := range servers {
		switch report := reports[address]; {
		case report == nil:
		case report.Replica == nil:
			database = true
		case report.Replica.Leading && report.Replica.Term > leader.Term:
			strangers := slices.DeleteFunc(slices.Clone(report.Replica.Members), func(m replica.Member) bool { return slices.Contains(servers, m.Address) })
			if 2*len(strangers) < len(servers) {
				leader = *report.Replica
			}
		}
	}
	g := describeGroup(shardName(index), servers, leader)
	g.Database = database
	return g
}

func shardName(index int) string { return fmt.Sprint("shard ", index+1) }
