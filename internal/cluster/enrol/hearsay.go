package enrol

import (
	"context"
	"errors"
	"sync"

	"github.com/placewell/placewell/internal/transport/pki"
	"github.com/placewell/placewell/internal/transport/rpc"
)

const (
	hearsayService = "hearsay"
	opWarn         = rpc.Op[*pki.Revocations, struct{}](215)
)

// Hearsay is what members told a manager to be revoked, while it had no cluster of its own. The manager refuses those operators
// and tokens until it stops. It passes none of it on, since the members may be a rehearsal's. The zero value is empty.
type Hearsay struct {
	mu      sync.Mutex
	revoked *pki.Revocations
}

// Revocations returns all that has been heard.
func (h *Hearsay) Revocations() *pki.Revocations {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.revoked
}

// Serve answers Warn. It believes only what has the authority's proofs.
func (h *Hearsay) Serve(server *rpc.Server, authority *pki.Authority) {
	mux := rpc.NewMux()
	opWarn.Handle(mux, func(_ context.Context, theirs *pki.Revocations) (none struct{}, _ error) {
		proven := authority.Proven(theirs)
		h.mu.Lock()
		h.revoked = h.revoked.Merge(proven)
		h.mu.Unlock()
		server.Credential.Rescreen()
		return none, nil
	})
	server.Handle(hearsayService, []pki.Role{pki.Manager, pki.Store, pki.Node}, func(context.Context, rpc.Peer) rpc.Handler {
		if server.Credential.Membership().Cluster().ID != 0 {
			return nil
		}
		return mux.Serve
	})
}

// Warn tells a manager that may have lost its disk what the dialer's holder knows to be revoked.
func Warn(ctx context.Context, dialer *rpc.Dialer, address string) error {
	revoked := dialer.Credential.Revocations()
	if revoked == nil {
		return nil
	}
	_, err := callOnce(ctx, dialer, address, hearsayService, opWarn, revoked)
	if _, declined := errors.AsType[*rpc.Error](err); declined { // It has a cluster.
		return nil
	}
	return err
}
