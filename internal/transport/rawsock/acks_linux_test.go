package rawsock

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"syscall"
	"testing"

	"golang.org/x/net/nettest"
	"golang.org/x/sys/unix"
	"pgregory.net/rapid"
)

func sparingPair() (a, b net.Conn, stop func(), err error) {
	if a, b, stop, err = pair("tcp"); err == nil {
		a.(*Conn).SpareAcknowledgements()
		b.(*Conn).SpareAcknowledgements()
	}
	return a, b, stop, err
}

func TestASparingConnIsAConn(t *testing.T) { nettest.TestConn(t, sparingPair) }

func TestEveryByteArrivesOnceAndThenTheEnd(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		a, b, stop, err := sparingPair()
		if err != nil {
			t.Fatal(err)
		}
		defer stop()
		sizes := rapid.OneOf(rapid.IntRange(1, 4), rapid.IntRange(1, 5000))
		var sent, got []byte
		source := rand.NewChaCha8([32]byte{})
		for _, size := range rapid.SliceOfN(sizes, 1, 30).Draw(t, "writes") {
			data := make([]byte, size)
			_, _ = source.Read(data)
			if _, err := a.Write(data); err != nil {
				t.Fatal(err)
			}
			for sent = append(sent, data...); len(got) < len(sent) && rapid.IntRange(0, 5).Draw(t, "reads") > 0; {
				room := make([]byte, sizes.Draw(t, "room"))
				n, err := b.Read(room)
				if got = append(got, room[:n]...); n == 0 || err != nil {
					t.Fatalf("read %d bytes, and %v", n, err)
				}
			}
		}
		a.Close()
		rest, err := io.ReadAll(b)
		if err != nil || !bytes.Equal(append(got, rest...), sent) {
			t.Fatalf("%d bytes were sent and %d read, or others; and %v", len(sent), len(got)+len(rest), err)
		}
	})
}

func TestAHeldByteHidesNoReset(t *testing.T) {
	a, b, stop, err := sparingPair()
	if err != nil {
		t.Fatal(err)
	}
	defer stop()
	room := make([]byte, 100)
	for !b.(*Conn).held {
		_, _ = a.Write([]byte("hello"))
		if n, err := b.Read(room); n != 5 || err != nil {
			t.Fatalf("read %d bytes, and %v", n, err)
		}
	}
	_ = a.(*Conn).socket.(*net.TCPConn).SetLinger(0)
	a.Close()
	if n, err := b.Read(room); n != 0 || !errors.Is(err, syscall.ECONNRESET) {
		t.Errorf("read %d bytes, and %v", n, err)
	}
}

// Calls side by side are two small writes in a row, in each direction.
func TestCallsSideBySideNeedFewBareAcknowledgements(t *testing.T) {
	const rounds = 400
	count := func(open func() (a, b net.Conn, stop func(), err error)) (bare uint32) {
		a, b, stop, err := open()
		if err != nil {
			t.Fatal(err)
		}
		defer stop()
		room := make([]byte, 1000)
		for range rounds {
			for range 2 {
				_, _ = a.Write(room[:100])
				_, _ = io.ReadAtLeast(b, room, 100)
			}
			a, b = b, a
		}
		for _, end := range []net.Conn{a, b} {
			_ = end.(*Conn).raw.Control(func(fd uintptr) {
				info, _ := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO)
				bare += info.Segs_out - info.Data_segs_out
			})
		}
		return bare
	}
	plain := count(func() (a, b net.Conn, stop func(), err error) { return pair("tcp") })
	if sparing := count(sparingPair); sparing > rounds/10 {
		t.Errorf("%d rounds had %d bare acknowledgements, against %d on a plain connection", rounds, sparing, plain)
	}
}
