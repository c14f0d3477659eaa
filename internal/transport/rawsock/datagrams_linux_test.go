package rawsock

import (
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/placewell/placewell/internal/base/must"
)

func TestDatagramsThatAreWrittenTogetherArriveApart(t *testing.T) {
	for name, prepare := range map[string]func(*Datagrams) error{
		"with offload": func(*Datagrams) error { return nil },
		"on a kernel without it": func(d *Datagrams) error {
			d.segments = false
			return nil
		},
		// Linux refuses to segment for a socket that sends no checksums.
		"when it is refused": func(d *Datagrams) error { return unix.SetsockoptInt(int(d.fd), unix.SOL_SOCKET, unix.SO_NO_CHECK, 1) },
	} {
		t.Run(name, func(t *testing.T) {
			loopback := &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)}
			sender, receiver := must.Get(ListenDatagrams(loopback)), must.Get(net.ListenUDP("udp", loopback))
			defer sender.Close()
			defer receiver.Close()
			if err := prepare(sender); err != nil {
				t.Fatal(err)
			}
			write := sender.Writer(receiver.LocalAddr().(*net.UDPAddr).AddrPort())
			write([]byte("onetwo3"), 3)
			write([]byte("end"), 3)
			_ = receiver.SetReadDeadline(time.Now().Add(time.Minute))
			room := make([]byte, 16)
			for _, want := range []string{"one", "two", "3", "end"} {
				if n, err := receiver.Read(room); string(room[:n]) != want {
					t.Fatalf("got %q and %v, want %q", room[:n], err, want)
				}
			}
		})
	}
}
