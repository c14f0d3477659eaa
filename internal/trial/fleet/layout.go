package fleet

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strconv"

	"github.com/placewell/placewell/internal/trial/fault"
	"github.com/placewell/placewell/internal/trial/local"
	"github.com/placewell/placewell/internal/trial/workload"
)

// The roles of hosts, in the order in which the list of hosts gives them out.
const (
	conductorRole = "conductor"
	managerRole   = "manager"
	storeRole     = "store"
	clientRole    = "client"
	proxyRole     = "proxy"
	nodeRole      = "node"
)

const (
	// conductorPort takes the client hosts, and the port after it takes every host.
	conductorPort = 9411
	// maxSeats keeps the members' ports below those.
	maxSeats = 20
	// firstGroup is the group ID of the first member of a host that has several.
	firstGroup = 61000
)

// Layout gives each host its role. The first conducts, and then come the hosts of the
// managers, of the store, of the clients and of the proxies. The rest run modules.
type Layout struct {
	Hosts []string
	// With no ManagerHosts, the managers run on the first host.
	Managers, ManagerHosts int
	Shards, StoreHosts     int
	ClientHosts            int
	// HAProxy is the path of that program, if the traffic goes through it. It runs on the ProxyHosts, or with none on each client host.
	HAProxy      string
	ProxyHosts   int
	NodesPerHost int
	// Zones is as for fault.ZonesFor. The hosts of each role are divided among them in order.
	Zones int
	// CoresPerNode is 0 for an equal share of the host's.
	CoresPerNode int
	// Fill is a command that each of the store's hosts runs, once the store has all its shards.
	// It is given the flags -credential, -part and -parts.
	Fill string
	// Each member of that kind gets these flags too.
	ManagerFlags, StoreFlags, NodeFlags []string
}

// site is a Layout with every member in its place.
type site struct {
	Layout
	ips     []netip.Addr
	cluster *local.Cluster
	// members holds those of each host.
	members [][]*local.Member
}

func (l *Layout) firstStore() int  { return 1 + l.ManagerHosts }
func (l *Layout) firstClient() int { return l.firstStore() + l.StoreHosts }
func (l *Layout) firstProxy() int  { return l.firstClient() + l.ClientHosts }
func (l *Layout) firstNode() int   { return l.firstProxy() + l.ProxyHosts }
func (l *Layout) machines() int    { return (len(l.Hosts) - l.firstNode()) * l.NodesPerHost }

func (l *Layout) role(host int) string {
	switch {
	case host == 0 && l.ManagerHosts > 0:
		return conductorRole
	case host < l.firstStore():
		return managerRole
	case host < l.firstClient():
		return storeRole
	case host < l.firstProxy():
		return clientRole
	case host < l.firstNode():
		return proxyRole
	}
	return nodeRole
}

func (l *Layout) check() error {
	switch {
	case min(l.Managers, l.Shards, l.ClientHosts, l.NodesPerHost) < 1 || min(l.ManagerHosts, l.ProxyHosts, l.CoresPerNode) < 0:
		return errors.New("--managers, --shards, --client-hosts and --nodes-per-host must be at least 1, and no count may be negative")
	case l.ProxyHosts > 0 && l.HAProxy == "":
		return errors.New("--proxy-hosts needs --haproxy")
	case l.ManagerHosts > l.Managers:
		return fmt.Errorf("%d managers cannot fill %d hosts", l.Managers, l.ManagerHosts)
	case l.StoreHosts < local.ShardReplicas || l.StoreHosts > l.Shards*local.ShardReplicas:
		return fmt.Errorf("--store-hosts must be from %d to %d, the replicas of one shard and of all",
			local.ShardReplicas, l.Shards*local.ShardReplicas)
	case l.machines() < 1:
		return fmt.Errorf("%d hosts leave none to run modules, since the other roles take %d", len(l.Hosts), l.firstNode())
	}
	return nil
}

func (l *Layout) resolve(ctx context.Context) (ips []netip.Addr, err error) {
	for _, name := range l.Hosts {
		found, err := net.DefaultResolver.LookupNetIP(ctx, "ip4", name)
		if err != nil {
			return nil, err
		}
		ip := found[0].Unmap()
		if at := slices.Index(ips, ip); at >= 0 {
			return nil, fmt.Errorf("the hosts %s and %s are both %v", l.Hosts[at], name, ip)
		}
		ips = append(ips, ip)
	}
	return ips, nil
}

// place lays out every member, as the host with that index sees them.
func (l *Layout) place(c *local.Cluster, ips []netip.Addr, here int, w *workload.Workload) (*site, error) {
	s := &site{Layout: *l, ips: ips, cluster: c, members: make([][]*local.Member, len(ips))}
	s.Zones = fault.ZonesFor(w, l.Zones)
	add := func(host int, role, name string, flags []string) *local.Member {
		m := c.MemberAt(role, name, ips[host], len(s.members[host]))
		m.AddFlags(flags...)
		m.PutInZone(s.zoneOf(host), s.Zones)
		m.Remote, s.members[host] = host != here, append(s.members[host], m)
		return m
	}
	for i := range l.Managers {
		host := 0
		if l.ManagerHosts > 0 {
			host = 1 + i%l.ManagerHosts
		}
		c.Managers = append(c.Managers, add(host, managerRole, fmt.Sprint("manager", i+1), l.ManagerFlags))
	}
	for i := range l.Shards {
		var shard []*local.Member
		for j := range local.ShardReplicas {
			host := l.firstStore() + (i+j*(l.StoreHosts/local.ShardReplicas))%l.StoreHosts
			shard = append(shard, add(host, storeRole, fmt.Sprintf("store%d%c", i+1, 'a'+j), l.StoreFlags))
		}
		for _, m := range shard {
			m.AddFlags("--replicas", local.Addresses(shard))
		}
		c.Shards = append(c.Shards, shard)
	}
	flags := slices.Concat([]string{"--module-memory-mib", strconv.FormatFloat(w.Machine.ModuleMemoryMiB, 'f', -1, 64)}, s.trustProxies(), l.NodeFlags)
	for i := range l.machines() {
		host := l.firstNode() + i/l.NodesPerHost
		c.Machines = append(c.Machines, add(host, nodeRole, fmt.Sprintf("machine%d%c", host, 'a'+i%l.NodesPerHost), flags))
	}
	return s, errors.Join(s.tellApart(w), s.fits(w))
}

// zoneOf returns the number of the zone of a host that runs members.
func (s *site) zoneOf(host int) int {
	first, count := s.firstNode(), len(s.Hosts)-s.firstNode()
	switch s.role(host) {
	case managerRole:
		first, count = 1, max(s.ManagerHosts, 1)
	case storeRole:
		first, count = s.firstStore(), s.StoreHosts
	}
	return max(host-first, 0) * s.Zones / count
}

// tellApart gives the members that share a host what distinguishes their packets.
func (s *site) tellApart(w *workload.Workload) error {
	for host, members := range s.members {
		if len(members) > maxSeats {
			return fmt.Errorf("%s would run %d members, but there are ports for only %d", s.Hosts[host], len(members), maxSeats)
		}
		// The operator's commands come from the first host, so a member there never has the address to itself.
		if len(members) < 2 && host > 0 {
			continue
		}
		for seat, m := range members {
			if m.Ports = local.SeatPorts(seat); w.DropsPackets() {
				m.Group = uint32(firstGroup + seat)
			}
		}
	}
	return nil
}

func (s *site) fits(w *workload.Workload) error {
	for _, e := range w.Events {
		// The far side of a cut is known only by its address.
		if e.Do == workload.Partition && e.From == workload.Leader && s.ManagerHosts < s.Managers {
			return fmt.Errorf("the partition from the leader at %vs needs a host for each manager", e.AtS)
		}
	}
	if s.Zones > 0 && (min(s.ManagerHosts, len(s.Hosts)-s.firstNode()) < s.Zones || s.StoreHosts%s.Zones != 0) {
		return fmt.Errorf("each of %d zones needs a host for managers, one for modules, and an equal share of the --store-hosts", s.Zones)
	}
	return fault.Fits(w, local.Options{Managers: s.Managers, Machines: s.machines(), Zones: s.Zones})
}

// pin gives each of a host's nodes cores of its own.
func (s *site) pin(host int, cores []int) error {
	if s.role(host) != nodeRole {
		return nil
	}
	each := s.CoresPerNode
	if each == 0 {
		each = max(1, len(cores)/s.NodesPerHost)
	}
	if each*s.NodesPerHost > len(cores) {
		return fmt.Errorf("%d nodes need %d cores, and this host has %d", s.NodesPerHost, each*s.NodesPerHost, len(cores))
	}
	for seat, m := range s.members[host] {
		m.Cores = cores[seat*each : (seat+1)*each]
	}
	return nil
}
