package rawsock

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"testing"
	"time"

	"golang.org/x/net/nettest"
)

func pair(network string) (a, b net.Conn, stop func(), err error) {
	address := map[string]string{"tcp": "127.0.0.1:0", "unix": fmt.Sprintf("@placewell-test-%x", rand.Uint64())}[network]
	listener, err := net.Listen(network, address)
	if err != nil {
		return nil, nil, nil, err
	}
	defer listener.Close()
	if a, err = net.Dial(network, listener.Addr().String()); err != nil {
		return nil, nil, nil, err
	}
	a = Wrap(a)
	b, err = Listener{listener}.Accept()
	return a, b, func() { a.Close(); b.Close() }, err
}

func TestItIsAConn(t *testing.T) {
	for _, network := range []string{"tcp", "unix"} {
		t.Run(network, func(t *testing.T) {
			nettest.TestConn(t, func() (a, b net.Conn, stop func(), err error) { return pair(network) })
		})
	}
}

func eachPair(t *testing.T, test func(t *testing.T, a *Conn, b net.Conn)) {
	for _, network := range []string{"tcp", "unix"} {
		t.Run(network, func(t *testing.T) {
			a, b, stop, err := pair(network)
			if err != nil {
				t.Fatal(err)
			}
			defer stop()
			test(t, a.(*Conn), b)
		})
	}
}

func TestTryWriteStopsAtAFullSocketAndWriteGoesOn(t *testing.T) {
	eachPair(t, func(t *testing.T, a *Conn, b net.Conn) {
		huge := make([]byte, 64<<20)
		n := a.TryWrite(huge)
		if n == 0 || n == len(huge) {
			t.Errorf("it wrote %d of %d bytes that nobody reads", n, len(huge))
		}
		go func() {
			_, _ = a.Write(huge[n:]) // the reader counts what arrives
			_ = a.CloseWrite()
		}()
		if got, err := io.Copy(io.Discard, b); got != int64(len(huge)) || err != nil {
			t.Errorf("read %d bytes, and %v", got, err)
		}
	})
}

func TestAPeerThatClosesEndsAStuckWrite(t *testing.T) {
	eachPair(t, func(t *testing.T, a *Conn, b net.Conn) {
		time.AfterFunc(10*time.Millisecond, func() { b.Close() })
		if _, err := a.Write(make([]byte, 64<<20)); err == nil {
			t.Error("all was written")
		}
		a.Close()
		if _, err := a.Read(make([]byte, 1)); !errors.Is(err, net.ErrClosed) {
			t.Errorf("a read after Close: %v", err)
		}
	})
}

func TestTryWriteAfterCloseReachesNoOtherSocket(t *testing.T) {
	eachPair(t, func(t *testing.T, a *Conn, _ net.Conn) {
		a.Close()
		_, _, stop, err := pair("tcp") // which takes the descriptors that are free
		if err != nil {
			t.Fatal(err)
		}
		defer stop()
		if n := a.TryWrite([]byte("late")); n != 0 || a.direct.fd != -1 {
			t.Errorf("it wrote %d bytes to descriptor %d", n, a.direct.fd)
		}
	})
}
