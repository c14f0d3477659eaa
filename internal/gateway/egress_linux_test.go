package gateway

import (
	"net"
	"testing"

	"github.com/placewell/placewell/internal/base/must"
)

func TestTheKernelTellsWhatHasBeenAcknowledged(t *testing.T) {
	listener := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	socket := must.Get(net.Dial("tcp", listener.Addr().String())).(*net.TCPConn)
	before, _ := stateOf(socket)
	must.Get(socket.Write([]byte("12345")))
	must.Eventually(t, "five more bytes are acknowledged", func() bool {
		state, open := stateOf(socket)
		return open && state.acknowledged == before.acknowledged+5
	})
	socket.Close()
	if _, open := stateOf(socket); open {
		t.Error("a closed socket is open")
	}
}
