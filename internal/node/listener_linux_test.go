package node

import (
	"errors"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
)

// ignores reports whether a new connection to the port hears nothing. One that is made is accepted.
func ignores(t *testing.T, port *Port) bool {
	conn, err := net.DialTimeout("tcp", port.Addr().String(), transit)
	if failure, ok := errors.AsType[net.Error](err); ok && failure.Timeout() {
		return true
	}
	must.Pass(t, err)
	must.Have(port.Accept())(t).Close()
	conn.Close()
	return false
}

// answersAtOnce reports whether a connection's first packet was answered. It goes by no clock, since the test may be stalled.
func answersAtOnce(t *testing.T, port *Port) bool {
	conn := must.Have(net.Dial("tcp", port.Addr().String()))(t)
	defer conn.Close()
	repeats := infoOf(conn).Total_retrans
	must.Have(port.Accept())(t).Close()
	return repeats == 0
}

func TestALeavingPortIgnoresNewConnections(t *testing.T) {
	port := must.Have(ListenForClients(t.Context(), "127.0.0.1:0"))(t)
	defer port.Close()
	port.leave()
	port.throttle(0.9)
	port.throttle(0)
	if !ignores(t, port) {
		t.Error("a new connection was answered")
	}
}

func TestABusyPortIgnoresMostNewConnectionsUntilItCatchesUp(t *testing.T) {
	port := must.Have(ListenForClients(t.Context(), "127.0.0.1:0"))(t)
	defer port.Close()
	port.throttle(0.9)
	var made atomic.Int32
	var dials sync.WaitGroup
	for range 300 {
		dials.Go(func() {
			if conn, err := net.DialTimeout("tcp", port.Addr().String(), 900*time.Millisecond); err == nil {
				made.Add(1)
				conn.Close()
			}
		})
	}
	dials.Wait()
	if n := made.Load(); n == 0 || n > 100 {
		t.Errorf("%d connections of 300 were answered", n)
	}
	if n := port.takeIgnored(); n < 200 {
		t.Errorf("it counts %d as ignored", n)
	}
	port.throttle(0)
	for range 20 {
		if !answersAtOnce(t, port) {
			t.Fatal("it ignores connections after the machine has caught up")
		}
	}
}

func TestAPortTimesEachHandshake(t *testing.T) {
	port := must.Have(ListenForClients(t.Context(), "127.0.0.1:0"))(t)
	defer port.Close()
	var noted []time.Duration
	port.noteHandshake = func(late time.Duration) { noted = append(noted, late) }
	if !answersAtOnce(t, port) || len(noted) != 1 || noted[0] != 0 {
		t.Errorf("a client's first handshake was noted as %v", noted)
	}
}

func TestAClientIsLateOnlyByItsOwnQuickestHandshake(t *testing.T) {
	port := must.Have(ListenForClients(t.Context(), "127.0.0.1:0"))(t)
	defer port.Close()
	const ms = time.Millisecond
	near, far, start := netip.MustParseAddr("192.0.2.1"), netip.MustParseAddr("2001:db8::1"), time.Now()
	for i, step := range []struct {
		client         netip.Addr
		at, took, late time.Duration
	}{
		{near, 0, 3 * ms, 0},
		{near, 0, ms, 0},
		{near, 0, 31 * ms, 30 * ms},
		{far, 0, 300 * ms, 0},
		{far, time.Second, 302 * ms, 2 * ms},
		{far, 2 * roundTripLife, 400 * ms, 0},
	} {
		if late := port.lateness(roundTrip{step.client, step.took, start.Add(step.at)}); late != step.late {
			t.Errorf("handshake %d is %v late, want %v", i, late, step.late)
		}
	}
}
