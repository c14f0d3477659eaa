package manager

import (
	"context"
	"errors"

	"github.com/placewell/placewell/internal/cluster/enrol"
	"github.com/placewell/placewell/internal/transport/pki"
	"github.com/placewell/placewell/internal/transport/rpc"
)

// latestService gives a manager the revocations of a leader that has just proved that it leads.
const latestService = "latest revocations"

var opLatestRevocations = rpc.Op[enrol.Joiner, *pki.Revocations](215)

func (m *manager) serveLatestRevocations(server *rpc.Server) {
	mux := rpc.NewMux()
	command(m, mux, opLatestRevocations, func(r *leaderState, _ context.Context, joiner enrol.Joiner) (*pki.Revocations, error) {
		return r.Credential.Revocations(), r.checkMayJoin(joiner)
	})
	server.Handle(latestService, []pki.Role{pki.Manager}, mux.Accept)
}

// learnRevocations fails unless this manager now knows of every revocation that has been confirmed.
func (m *manager) learnRevocations(ctx context.Context, joiner enrol.Joiner) error {
	if m.hearsay.Revocations().Count(joiner.Token) > 0 {
		return errors.New("a member knows that the token has been revoked")
	}
	if leader := m.knownLeader(); leader != "" && leader != m.Address {
		latest, err := opLatestRevocations.CallOnce(ctx, m.Dialer, leader, rpc.Target{Role: pki.Manager, Service: latestService}, joiner)
		m.Credential.Revoke(latest)
		return err
	}
	r, err := m.leading()
	if err == nil {
		err = r.checkMayJoin(joiner)
	}
	if err != nil {
		return err
	}
	return r.confirm(ctx)
}
