package fault

import (
	"fmt"
	"net/netip"
	"os"
	"strings"
	"sync/atomic"
	"syscall"

	"github.com/google/nftables"
	"golang.org/x/sys/unix"

	"github.com/placewell/placewell/internal/trial/workload"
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

// Network is the packet filter of a process that was started with Namespace, or of a trial's own host.
type Network struct {
	// prefix starts the name of each of its tables.
	prefix string
	// spared, unless it is 0, is the first of two ports whose packets are never dropped.
	spared uint16
	cuts   atomic.Int64
}

// HostNetwork takes over the filter for the host with that address, and removes what an
// earlier trial there left. The spared port and the next are the trial's own.
func HostNetwork(ip netip.Addr, spared uint16) (*Network, error) {
	n := &Network{prefix: "placewell-trial-" + ip.String() + "-", spared: spared}
	return n, n.Close()
}

// Close heals every cut.
func (n *Network) Close() error {
	conn, err := nftables.New()
	if err != nil {
		return err
	}
	tables, err := conn.ListTablesOfFamily(nftables.TableFamilyIPv4)
	if err != nil {
		return fmt.Errorf("reading the packet filter (partitions need root, and a kernel with nf_tables): %w", err)
	}
	for _, table := range tables {
		if strings.HasPrefix(table.Name, n.prefix) {
			conn.DelTable(table)
		}
	}
	return flush(conn)
}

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
	n := &Network{prefix: "cut"}
	heal, err := n.Cut(nil, nil)
	if err != nil {
		return nil, err
	}
	return n, heal()
}

// Cut silently drops every packet between a target and a peer other than itself.
func (n *Network) Cut(targets, peers []netip.Addr) (heal func() error, err error) {
	return n.drop(loss{targets: targets, peers: peers, way: workload.Both, percent: 100})
}

func flush(conn *nftables.Conn) error {
	if err := conn.Flush(); err != nil {
		return fmt.Errorf("changing the packet filter (partitions need a kernel with nf_tables): %w", err)
	}
	return nil
}
