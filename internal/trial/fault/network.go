package fault

import (
	"fmt"
	"net/netip"
	"os"
	"slices"
	"sync/atomic"
	"syscall"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
	"golang.org/x/sys/unix"
)

// Namespace returns the attributes that start a process in a user and a network
// namespace of its own. There it may filter packets without being root, and can
// disturb no other traffic.
func Namespace() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{
		Cloneflags:  syscall.CLONE_NEWUSER | syscall.CLONE_NEWNET,
		UidMappings: []syscall.SysProcIDMap{{HostID: os.Getuid(), Size: 1}},
		GidMappings: []syscall.SysProcIDMap{{HostID: os.Getgid(), Size: 1}},
		Pdeathsig:   syscall.SIGKILL,
	}
}

// Network is the loopback network of a process that was started with Namespace.
type Network struct{ cuts atomic.Int64 }

// OpenNetwork brings loopback up. It refuses a network in which that is up
// already, since such a network may be shared with others.
func OpenNetwork() (*Network, error) {
	fd, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	defer unix.Close(fd)
	lo, err := unix.NewIfreq("lo")
	if err != nil {
		return nil, err
	}
	if err := unix.IoctlIfreq(fd, unix.SIOCGIFFLAGS, lo); err != nil {
		return nil, fmt.Errorf("reading loopback's flags: %w", err)
	}
	if lo.Uint16()&unix.IFF_UP != 0 {
		return nil, fmt.Errorf("partitions need a new network namespace, but loopback is already up")
	}
	lo.SetUint16(lo.Uint16() | unix.IFF_UP)
	if err := unix.IoctlIfreq(fd, unix.SIOCSIFFLAGS, lo); err != nil {
		return nil, fmt.Errorf("bringing loopback up: %w", err)
	}
	// An empty cut shows now, not in mid-run, whether the kernel can filter.
	n := new(Network)
	heal, err := n.Cut(nil, nil)
	if err != nil {
		return nil, err
	}
	return n, heal()
}

// The offsets of the addresses in an IPv4 header.
const (
	source      = 12
	destination = 16
)

// Cut silently drops every packet between a target and a peer other than itself.
// Packets are dropped as they arrive, because a drop on the way out would give
// the sender an error.
func (n *Network) Cut(targets, peers []netip.Addr) (heal func() error, err error) {
	conn, err := nftables.New()
	if err != nil {
		return nil, err
	}
	table := conn.AddTable(&nftables.Table{Family: nftables.TableFamilyIPv4, Name: fmt.Sprintf("cut%d", n.cuts.Add(1))})
	chain := conn.AddChain(&nftables.Chain{
		Name: "input", Table: table, Type: nftables.ChainTypeFilter,
		Hooknum: nftables.ChainHookInput, Priority: nftables.ChainPriorityFilter,
	})
	set := &nftables.Set{Table: table, Name: "peers", KeyType: nftables.TypeIPAddr}
	if err := conn.AddSet(set, nil); err != nil {
		return nil, err
	}
	// One batch must fit a netlink socket's buffer, so a large cut takes several.
	for some := range slices.Chunk(peers, 1000) {
		var elements []nftables.SetElement
		for _, peer := range some {
			elements = append(elements, nftables.SetElement{Key: peer.AsSlice()})
		}
		if err := conn.SetAddElements(set, elements); err != nil {
			return nil, err
		}
	}
	for some := range slices.Chunk(targets, 20) {
		for _, target := range some {
			conn.AddRule(&nftables.Rule{Table: table, Chain: chain, Exprs: drop(target, source, destination, set)})
			conn.AddRule(&nftables.Rule{Table: table, Chain: chain, Exprs: drop(target, destination, source, set)})
		}
		if err := flush(conn); err != nil {
			return nil, err
		}
	}
	return func() error {
		conn.DelTable(table)
		return flush(conn)
	}, flush(conn)
}

// drop matches packets with the target at one end and another member of peers at the other.
func drop(target netip.Addr, end, otherEnd uint32, peers *nftables.Set) []expr.Any {
	return []expr.Any{
		&expr.Payload{DestRegister: 1, Base: expr.PayloadBaseNetworkHeader, Offset: end, Len: 4},
		&expr.Cmp{Op: expr.CmpOpEq, Register: 1, Data: target.AsSlice()},
		&expr.Payload{DestRegister: 1, Base: expr.PayloadBaseNetworkHeader, Offset: otherEnd, Len: 4},
		&expr.Cmp{Op: expr.CmpOpNeq, Register: 1, Data: target.AsSlice()},
		&expr.Lookup{SourceRegister: 1, SetName: peers.Name, SetID: peers.ID},
		&expr.Verdict{Kind: expr.VerdictDrop},
	}
}

func flush(conn *nftables.Conn) error {
	if err := conn.Flush(); err != nil {
		return fmt.Errorf("changing the packet filter (partitions need a kernel with nf_tables): %w", err)
	}
	return nil
}
