package supervisor

import (
	"fmt"
	"net"
	"testing"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/cluster/control"
)

func TestAProcessIsAdvertisedAfterTheAdvertisedPort(t *testing.T) {
	own := must.Have(net.Listen("tcp", "127.0.0.1:0"))(t)
	defer own.Close()
	s := &Supervisor{config: Config{Machine: control.Machine{Address: "published:17420"}, Listen: own.Addr().String()}}
	for range 2 {
		listener, advertised, err := s.ListenForPeers()
		must.Pass(t, err)
		defer listener.Close()
		offset := listener.Addr().(*net.TCPAddr).Port - own.Addr().(*net.TCPAddr).Port
		if want := fmt.Sprint("published:", 17420+offset); advertised != want || offset < 1 {
			t.Errorf("the port %d after the node's is advertised as %s", offset, advertised)
		}
	}
}
