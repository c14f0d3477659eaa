package fault

import (
	"net"
	"net/netip"
	"runtime"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/trial/local"
	"github.com/placewell/placewell/internal/trial/workload"
)

var near, far = netip.MustParseAddr("127.9.0.1"), netip.MustParseAddr("127.9.0.2")

func TestAOneWayCutDropsOnlyThatWay(t *testing.T) {
	if !inside(t, Namespace()) {
		return
	}
	network := must.Have(OpenNetwork())(t)
	for _, way := range []string{workload.In, workload.Out} {
		heal := must.Have(network.drop(loss{targets: []netip.Addr{near}, peers: []netip.Addr{far}, way: way, percent: 100}))(t)
		expect(t, far, near, way != workload.In)
		expect(t, near, far, way != workload.Out)
		must.Pass(t, heal())
	}
}

// socket listens at that address, as a process of that group would.
func socket(t *testing.T, ip netip.Addr, port uint16, group int) *net.UDPConn {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	before := must.Have(unix.SetfsgidRetGid(group))(t)
	defer func() { must.Pass(t, unix.Setfsgid(before)) }()
	c := must.Have(net.ListenUDP("udp", net.UDPAddrFromAddrPort(netip.AddrPortFrom(ip, port))))(t)
	t.Cleanup(func() { c.Close() })
	return c
}

// arrive counts how many of n packets do. Loopback delivers each before its write returns.
func arrive(from, to *net.UDPConn, n int) (count int) {
	for range n {
		_, _ = from.WriteTo([]byte{1}, to.LocalAddr()) // a drop on the way out is an error
		if to.SetReadDeadline(time.Now().Add(20*time.Millisecond)) == nil {
			if _, err := to.Read(make([]byte, 1)); err == nil {
				count++
			}
		}
	}
	return count
}

func TestALossDropsItsShareEachWay(t *testing.T) {
	if !inside(t, Namespace()) {
		return
	}
	must.Have(must.Have(OpenNetwork())(t).drop(loss{targets: []netip.Addr{near}, anyone: true, percent: 2}))(t)
	a, b := socket(t, near, 0, 0), socket(t, far, 0, 0)
	// Of 3,000, 60 are lost on average, with a deviation of 8.
	for _, got := range []int{arrive(a, b, 3000), arrive(b, a, 3000)} {
		if lost := 3000 - got; lost < 15 || lost > 120 {
			t.Errorf("%d of 3,000 were lost", lost)
		}
	}
}

func TestACutSparesTheOtherMembersOfAHost(t *testing.T) {
	if !inside(t, &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET}) { // only root has a second group
		return
	}
	network := must.Have(OpenNetwork())(t)
	m := local.Assemble("", "").MemberAt("node", "m", near, 0)
	m.Group, m.Ports = 7, local.SeatPorts(0)
	peer, neighbour := socket(t, far, 7400, 0), socket(t, near, local.SeatPorts(1)[0], 8)
	listener, gateway, dialled := socket(t, near, 7401, 7), socket(t, near, 7480, 7), socket(t, near, 40000, 7)
	both := func(what string, c *net.UDPConn, want int) {
		t.Helper()
		if out, in := arrive(c, peer, 3), arrive(peer, c, 3); min(out, 1) != want || min(in, 1) != want {
			t.Errorf("%s: %d packets left and %d arrived", what, out, in)
		}
	}
	heal := must.Have(network.drop(loss{sharers: []*local.Member{m}, peers: []netip.Addr{near, far}, percent: 100}))(t)
	if arrive(peer, listener, 1)+arrive(neighbour, listener, 1) > 0 {
		t.Error("a port that had yet to send was reached")
	}
	both("its own port", listener, 0)
	both("a port that it dialled from", dialled, 0)
	both("its gateway", gateway, 1)
	both("its neighbour", neighbour, 1)
	dialled.Close()
	both("its neighbour, at a port that it had", socket(t, near, 40000, 8), 1)
	must.Pass(t, heal())
	both("once healed", listener, 1)
}
