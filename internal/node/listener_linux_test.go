package node

import (
	"errors"
	"net"
	"testing"

	"github.com/placewell/placewell/internal/base/must"
)

func TestALeavingPortIgnoresNewConnections(t *testing.T) {
	listener := must.Have(ListenForClients(t.Context(), "127.0.0.1:0"))(t)
	defer listener.Close()
	must.Pass(t, ignoreNewConnections(listener))
	_, err := net.DialTimeout("tcp", listener.Addr().String(), transit)
	if failure, ok := errors.AsType[net.Error](err); !ok || !failure.Timeout() {
		t.Errorf("a new connection got %v, and should have heard nothing", err)
	}
}
