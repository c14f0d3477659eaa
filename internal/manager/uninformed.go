package manager

import (
	"context"
	"errors"
	"time"

	"github.com/placewell/placewell/internal/base/fanout"
	"github.com/placewell/placewell/internal/base/sleep"
	"github.com/placewell/placewell/internal/cluster/enrol"
	"github.com/placewell/placewell/internal/manager/records"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/transport/pki"
	"github.com/placewell/placewell/internal/transport/rpc"
)

// Restored managers have forgotten the revocations since their backup. Until the store has told them, they serve no operator
// but the one who restored them, give nodes no orders, and let nobody join. If the store is empty or forgotten, they wait only
// for the nodes that are running. Empty store servers must join before they can show that they are empty, so they wait no longer than that.

// nodesTellWithin is how long the nodes that are running take to find a leader.
const nodesTellWithin = 3 * time.Second

var errUninformed = errors.New("the managers were restored, and the store has yet to tell them what was revoked since their backup; " +
	"until then they accept only the credential that restored them")

func (r *leaderState) uninformed() bool { return *r.restorer.Load() != "" }

// Screen implements pki.Screener.
func (m *manager) Screen(peer pki.Identity) error {
	if r := m.leaderState.Load(); r != nil && peer.Role.Operator() && *r.restorer.Load() != peer.Serial && r.uninformed() {
		return errUninformed
	}
	return nil
}

func (r *leaderState) checkMayJoin(role pki.Role) error {
	if r.uninformed() && (role != pki.Store || time.Since(r.began) < nodesTellWithin) {
		return errUninformed
	}
	return nil
}

// getInformed returns once the log has what the store knows to be revoked, or the term has ended.
func (v *revoker) getInformed() {
	v.Credential.Rescreen()
	for v.uninformed() && sleep.For(v.ctx, spreadEvery/10) {
		topology, err := v.stores.Discover(v.ctx)
		if err != nil || !v.ask(topology) {
			continue
		}
		if err = v.log(); err == nil {
			err = v.commit(records.Restorer.Delete())
		}
		if err == nil {
			v.restorer.Store(new(string))
		} else if sleep.For(v.ctx, spreadEvery) {
			v.Logger.Warn("cannot log what the store knows to be revoked", "cause", err)
		}
		v.changed.Ring()
	}
}

// ask reports whether a shard that has records has told the managers its list, or nobody is left to.
func (v *revoker) ask(topology *kv.Topology) bool {
	var servers []string
	for i, in := range topology.Shards {
		if in.Answered() {
			servers = append(servers, topology.Map.Shards[i]...)
		}
	}
	if servers == nil {
		return topology.Silence() == "" && time.Since(v.began) > nodesTellWithin
	}
	ctx, cancel := context.WithTimeout(v.ctx, spreadFor)
	defer cancel()
	// Each has a new connection, since the pool may remember that it was down. They are sent no list, which a full disk would refuse.
	lists := fanout.Answers(servers, func(address string) (*pki.Revocations, error) {
		return enrol.Exchange.CallOnce(ctx, v.Dialer, address, rpc.Target{Role: pki.Store, Service: enrol.RevocationService, ByName: true}, nil)
	})
	for _, list := range lists {
		v.Credential.Revoke(list)
	}
	return len(lists) > 0
}
