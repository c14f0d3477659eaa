package node

import (
	"errors"
	"net"
	"syscall"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/gateway/overload"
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

func TestALeavingPortIgnoresNewConnections(t *testing.T) {
	port := must.Have(ListenForClients(t.Context(), "127.0.0.1:0"))(t)
	defer port.Close()
	port.leave()
	port.throttle(overload.Accept)
	if !ignores(t, port) {
		t.Error("a new connection was answered")
	}
}

func TestABusyPortIgnoresNewConnectionsUntilItCatchesUp(t *testing.T) {
	port := must.Have(ListenForClients(t.Context(), "127.0.0.1:0"))(t)
	defer port.Close()
	port.throttle(overload.Ignore)
	if !ignores(t, port) {
		t.Error("a new connection was answered")
	}
	port.throttle(overload.Accept)
	if ignores(t, port) {
		t.Error("it ignores connections after the machine has caught up")
	}
}

func TestAPortRefusesARushAndThenListensAgain(t *testing.T) {
	free := must.Have(net.Listen("tcp", "127.0.0.1:0"))(t)
	address := free.Addr().String()
	free.Close()
	port := must.Have(ListenForClients(t.Context(), address))(t)
	defer port.Close()
	accepted := make(chan error, 1)
	go func() {
		conn, err := port.Accept()
		if err == nil {
			conn.Close()
		}
		accepted <- err
	}()
	dial := func() error {
		conn, err := net.DialTimeout("tcp", address, time.Millisecond)
		if err == nil {
			conn.Close()
		}
		return err
	}
	must.Eventually(t, "a rush is refused", func() bool {
		port.throttle(overload.Refuse)
		for range rushCount {
			if errors.Is(dial(), syscall.ECONNREFUSED) {
				return true
			}
		}
		return false
	})
	port.throttle(overload.Accept)
	must.Eventually(t, "it listens again", func() bool { return dial() == nil })
	must.Pass(t, <-accepted)
}

func TestNobodyTakesAPortWhileItRefuses(t *testing.T) {
	free := must.Have(net.Listen("tcp", "127.0.0.1:0"))(t)
	address := free.Addr().String()
	free.Close()
	port := must.Have(ListenForClients(t.Context(), address))(t)
	defer port.Close()
	defer must.Have(net.Dial("tcp", address))(t).Close()
	defer must.Have(port.Accept())(t).Close()

	must.Pass(t, setPortState(port.Listener, overload.Refuse))
	if other, err := net.Listen("tcp", address); err == nil {
		other.Close()
		t.Error("another listener took the port")
	}
	must.Pass(t, setPortState(port.Listener, overload.Accept))
	if ignores(t, port) {
		t.Error("it does not listen again")
	}
}
