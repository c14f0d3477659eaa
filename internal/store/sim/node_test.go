package sim

import (
	"github.com/placewell/placewell/internal/store/manage"
	"github.com/placewell/placewell/internal/testing/simnet"
	"github.com/placewell/placewell/internal/transport/pki"
)

// newClient returns the client of a machine's node or process, which has no map yet.
func (w *world) newClient(role pki.Role, h *simnet.Host) *manage.Client {
	client := manage.NewClient(w.dialer(role, h), w.random.Uint64())
	w.Cleanup(client.Close)
	return client
}
