package quiet

import (
	"net"
	"testing"

	"golang.org/x/net/nettest"
)

func pair() (a, b net.Conn, stop func(), err error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, nil, nil, err
	}
	defer listener.Close()
	if a, err = net.Dial("tcp", listener.Addr().String()); err != nil {
		return nil, nil, nil, err
	}
	b, err = Listener{listener}.Accept()
	return Wrap(a), b, func() { a.Close(); b.Close() }, err
}

func TestItIsAConn(t *testing.T) { nettest.TestConn(t, pair) }

func TestTryWriteStopsAtAFullSocket(t *testing.T) {
	a, _, stop, err := pair()
	if err != nil {
		t.Fatal(err)
	}
	defer stop()
	huge := make([]byte, 64<<20)
	if n := a.(*Conn).TryWrite(huge); n == 0 || n == len(huge) {
		t.Errorf("it wrote %d of %d bytes that nobody reads", n, len(huge))
	}
}
