package rawsock

import (
	"net"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/placewell/placewell/internal/base/must"
)

func TestHeedLossReplacesBBR(t *testing.T) {
	listener := must.Have(net.Listen("tcp", "127.0.0.1:0"))(t)
	defer listener.Close()
	conn := Wrap(must.Have(net.Dial("tcp", listener.Addr().String()))(t)).(*Conn)
	defer conn.Close()
	var name string
	var err error
	must.Pass(t, conn.raw.Control(func(fd uintptr) { err = unix.SetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "bbr") }))
	if err != nil {
		t.Skip("this kernel does not offer BBR: ", err)
	}
	conn.HeedLoss()
	must.Pass(t, conn.raw.Control(func(fd uintptr) { name, err = unix.GetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION) }))
	if name != "reno" {
		t.Errorf("the connection runs %q: %v", name, err)
	}
}
