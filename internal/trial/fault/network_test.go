package fault

import (
	"errors"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/testing/need"
	"github.com/placewell/placewell/internal/trial/local"
)

const insideEnv = "FAULT_TEST_INSIDE"

// inside runs the test again in a namespace, and reports whether this is that run.
func inside(t *testing.T, namespace *syscall.SysProcAttr) bool {
	if os.Getenv(insideEnv) != "" {
		return true
	}
	cmd := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
	cmd.Env, cmd.Stdout, cmd.Stderr, cmd.SysProcAttr = append(os.Environ(), insideEnv+"=1"), os.Stderr, os.Stderr, namespace
	if err := local.Spawn(cmd); err != nil {
		need.Missing(t, "this system gives no such namespace:", err)
	}
	if err := cmd.Wait(); err != nil {
		t.Fatal(err)
	}
	return false
}

func TestCutDropsSilentlyBothWays(t *testing.T) {
	if !inside(t, Namespace()) {
		return
	}
	network, err := OpenNetwork()
	if err != nil {
		t.Fatal(err)
	}
	if _, err := OpenNetwork(); err == nil {
		t.Error("took over a network that was already up")
	}
	var hosts []netip.Addr
	for a := netip.MustParseAddr("127.9.0.1"); len(hosts) < 1500; a = a.Next() {
		hosts = append(hosts, a)
	}
	target, peer, other, client := hosts[99], hosts[1499], hosts[1498], netip.MustParseAddr("127.0.0.1")
	heal, err := network.Cut(hosts[:100], hosts)
	if err != nil {
		t.Fatal(err)
	}
	expect(t, target, peer, false)
	expect(t, peer, target, false)
	expect(t, target, hosts[0], false)
	expect(t, target, target, true)
	expect(t, client, target, true)
	expect(t, peer, other, true)
	if err := heal(); err != nil {
		t.Fatal(err)
	}
	expect(t, target, peer, true)
}

func expect(t *testing.T, from, to netip.Addr, arrives bool) {
	t.Helper()
	listen := func(a netip.Addr) *net.UDPConn {
		c, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(netip.AddrPortFrom(a, 0)))
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { c.Close() })
		return c
	}
	sender, receiver := listen(from), listen(to)
	_, err := sender.WriteTo([]byte{1}, receiver.LocalAddr())
	wait := map[bool]time.Duration{true: time.Minute, false: 100 * time.Millisecond}[arrives]
	if err := errors.Join(err, receiver.SetDeadline(time.Now().Add(wait))); err != nil {
		t.Fatal(err)
	}
	if _, err := receiver.Read(make([]byte, 1)); arrives != (err == nil) {
		t.Errorf("%v to %v: want arrival %v, got %v", from, to, arrives, err)
	}
}
