package manager

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/placewell/placewell/internal/base/fanout"
	"github.com/placewell/placewell/internal/base/sleep"
	"github.com/placewell/placewell/internal/cluster/enrol"
	"github.com/placewell/placewell/internal/manager/records"
	"github.com/placewell/placewell/internal/store/manage"
	"github.com/placewell/placewell/internal/transport/pki"
	"github.com/placewell/placewell/internal/transport/rpc"
)

// Restored managers have forgotten the revocations since their backup. Until the store has told them, they serve no operator
// but the one who restored them, give nodes no orders, and let nobody join. If the store is empty or forgotten, they wait only
// for the nodes that are running. Empty store servers must join before their shard can show that it is empty. So they may once every
// server of the store has given its list or shown that it has none, and at any time with a token that is too new for the store to know of.

// nodesTellWithin is how long the nodes that are running take to find a leader.
const nodesTellWithin = 3 * time.Second

var errUninformed = errors.New("the managers were restored, and the store has yet to tell them what was revoked since their backup; " +
	"until then they accept only the credential that restored them")

func (r *leaderState) uninformed() bool { return *r.restorer.Load() != "" }

// Screen implements pki.Screener.
func (m *manager) Screen(peer pki.Identity) error {
	if !peer.Role.Operator() {
		return nil
	}
	if err := m.hearsay.Revocations().Check(peer); err != nil {
		return err
	}
	if restorer := m.restoredBy(); restorer != "" && restorer != peer.Serial {
		return errUninformed
	}
	return nil
}

// restoredBy returns the value of records.Restorer.
func (m *manager) restoredBy() string {
	if r := m.leaderState.Load(); r != nil {
		return *r.restorer.Load()
	}
	restorer, _ := records.Restorer.Get(m.group.State()) // An operator must be able to see that the state is unreadable.
	return restorer
}

func (r *leaderState) checkMayJoin(joiner enrol.Joiner) error {
	switch {
	case !r.uninformed():
		return nil
	case joiner.Role != pki.Store:
		return errUninformed
	case r.revoker.heardEveryServer.Load(), joiner.Made.After(r.began):
		return nil
	}
	return fmt.Errorf("%w; start a server at each of the store's addresses, or make this one a new token with `placewell credential store`", errUninformed)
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
func (v *revoker) ask(topology *manage.Topology) bool {
	var servers []string
	for i, in := range topology.Shards {
		if in.Answered() {
			servers = append(servers, topology.Map.Shards[i]...)
		}
	}
	if servers == nil {
		if time.Since(v.began) <= nodesTellWithin {
			return false
		}
		if all := v.stores.Servers(); !v.heardEveryServer.Load() {
			told, blank := v.collect(all)
			v.heardEveryServer.Store(told+blank == len(all))
		}
		return topology.Silence() == ""
	}
	told, _ := v.collect(servers)
	return told > 0
}

// collect takes in the lists of store servers. It counts those that gave one, and those that have never joined.
func (v *revoker) collect(servers []string) (told, blank int) {
	ctx, cancel := context.WithTimeout(v.ctx, spreadFor)
	defer cancel()
	// Each has a new connection, since the pool may remember that it was down. They are sent no list, which a full disk would refuse.
	lists, errs := fanout.All(servers, func(address string) (*pki.Revocations, error) {
		return enrol.Exchange.CallOnce(ctx, v.Dialer, address, rpc.Target{Role: pki.Store, Service: enrol.RevocationService, ByName: true}, nil)
	})
	for i, err := range errs {
		if err == nil {
			v.Credential.Revoke(lists[i])
			told++
		} else if errors.Is(err, rpc.ErrBlank) {
			blank++
		}
	}
	return told, blank
}
