package node

import (
	"errors"
	"net"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/placewell/placewell/internal/base/must"
)

// lateListener fails one Accept as a port that refuses does, but returns only after that refusal is over.
type lateListener struct {
	*net.TCPListener
	port   *Port
	failed bool
}

func (l *lateListener) Accept() (net.Conn, error) {
	if l.failed {
		return nil, net.ErrClosed
	}
	l.failed = true
	l.port.refuse()
	return nil, syscall.EINVAL
}

func TestAPortOutlivesARefusalThatItHearsOfLate(t *testing.T) {
	socket := must.Have(net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)}))(t)
	defer socket.Close()
	synctest.Test(t, func(t *testing.T) {
		port := new(Port)
		port.Listener = &lateListener{TCPListener: socket, port: port}
		if _, err := port.Accept(); !errors.Is(err, net.ErrClosed) {
			t.Errorf("it stopped accepting with %v", err)
		}
	})
}
