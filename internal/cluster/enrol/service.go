package enrol

import (
	"context"
	"fmt"
	"time"

	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/base/sleep"
	"github.com/placewell/placewell/internal/transport/pki"
	"github.com/placewell/placewell/internal/transport/rpc"
)

const (
	service     = "enrol"
	longestName = 255
)

type request struct {
	Role      pki.Role
	Name      string
	PublicKey []byte
	Token     string
}

// A Joiner describes a valid token, without revealing it.
type Joiner struct {
	Role  pki.Role
	Token pki.Subject
	// Made is zero for a token of v0.7.0 or earlier.
	Made time.Time
}

var sign = rpc.Op[request, []byte](1)

// Serve signs certificates on a manager. A renewal needs neither a leader nor a quorum. A join with a token is refused unless
// learn has just fetched the latest revocations, since an empty or outdated manager cannot tell whether the token or the name was revoked.
func Serve(server *rpc.Server, authority *pki.Authority, learn func(context.Context, Joiner) error) {
	server.Handle(service, []pki.Role{"", pki.Node, pki.Store}, func(_ context.Context, peer rpc.Peer) rpc.Handler {
		mux := rpc.NewMux()
		sign.Handle(mux, func(ctx context.Context, r request) ([]byte, error) {
			if err := permit(authority, peer.Identity, r); err != nil {
				return nil, err
			}
			if peer.Role != "" {
				return authority.Sign(r.Role, r.Name, peer.Generation, r.PublicKey)
			}
			if err := learnSoon(ctx, learn, Joiner{r.Role, pki.TokenSubject(r.Token), pki.TokenMade(r.Token)}); err != nil {
				return nil, outcome.Refused("no leader has accepted the join token, and none does before `placewell bootstrap` or `placewell restore managers`: %v", err)
			}
			revoked := server.Credential.Revocations()
			if revoked.Count(pki.TokenSubject(r.Token)) > 0 {
				return nil, fmt.Errorf("the join token has been revoked; make another with `placewell credential %s`", r.Role)
			}
			return authority.Sign(r.Role, r.Name, revoked.Count(pki.Named(r.Role, r.Name)), r.PublicKey)
		})
		return mux.Serve
	})
}

// learnSoon tries for a little while, so that members join as soon as their cluster is founded.
func learnSoon(ctx context.Context, learn func(context.Context, Joiner) error, joiner Joiner) error {
	ctx, cancel := context.WithTimeout(ctx, catchUpTime)
	defer cancel()
	for {
		if err := learn(ctx, joiner); err == nil || !sleep.For(ctx, catchUpTime/20) {
			return err
		}
	}
}

// permit lets a token holder join, a member renew its own certificate, and a
// node obtain one for its processes.
func permit(authority *pki.Authority, peer pki.Identity, r request) error {
	switch {
	case r.Name == "" || len(r.Name) > longestName:
		return fmt.Errorf("a member's name has 1 to %d bytes", longestName)
	case peer.Role == "" && (r.Role == pki.Node || r.Role == pki.Store):
		return authority.CheckToken(r.Token, r.Role)
	case peer.Name == r.Name && (peer.Role == r.Role || peer.Role == pki.Node && r.Role == pki.Process):
		return nil
	}
	return fmt.Errorf("%s %q may not have a certificate for %s %q", peer.Role, peer.Name, r.Role, r.Name)
}
