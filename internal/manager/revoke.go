package manager

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/placewell/placewell/internal/base/sleep"
	"github.com/placewell/placewell/internal/cluster/enrol"
	"github.com/placewell/placewell/internal/manager/admin"
	"github.com/placewell/placewell/internal/transport/pki"
	"github.com/placewell/placewell/internal/transport/rpc"
)

const (
	// spreadEvery is how often the leader exchanges lists with every manager and store, and spreadFor how long each has to answer.
	spreadEvery, spreadFor = time.Second, 2 * time.Second
	// maxRevoked bounds the list, which is logged and sent whole.
	maxRevoked = 20_000
)

// The revoker logs revocations, and takes them to every manager and store. Nodes get them with their orders.
// It also logs what those members know and the log does not, so that restoring an old backup undoes no revocation.
type revoker struct {
	*leaderState
	managers, storeServers *rpc.Pool
	// logging is held from reading the log's list until its successor has been logged.
	logging sleep.Mutex
	// heardEveryServer is set once no server of the store can know more than these restored managers.
	heardEveryServer atomic.Bool
}

func newRevoker(r *leaderState) *revoker {
	pool := func(role pki.Role) *rpc.Pool {
		return rpc.NewPool(r.Dialer, rpc.Target{Role: role, Service: enrol.RevocationService, ByName: true})
	}
	return &revoker{leaderState: r, managers: pool(pki.Manager), storeServers: pool(pki.Store), logging: sleep.NewMutex()}
}

// loggedRevocations leaves out those of a backup that was taken under other credentials.
func (m *manager) loggedRevocations() (*pki.Revocations, error) {
	logged, err := admin.RevokedKey.Get(m.group.State())
	return m.Authority.Own(logged), err
}

// enforceLogged makes this manager enforce what its copy of the log has revoked.
func (m *manager) enforceLogged() error {
	logged, err := m.loggedRevocations()
	m.Credential.Revoke(logged)
	return err
}

// learnGeneration takes in what a certificate proves: that its name has been revoked as often as its
// generation says. Restored managers may have forgotten that, and their next revocation would then end
// nothing. A node's own list is believed only with proofs, since one node could otherwise shut out every member.
func (m *manager) learnGeneration(id pki.Identity) {
	m.Credential.Revoke(&pki.Revocations{Counts: map[pki.Subject]uint64{pki.Named(id.Role, id.Name): id.Generation}})
}

func (v *revoker) run() {
	defer v.managers.Close()
	defer v.storeServers.Close()
	var informing sync.WaitGroup
	defer informing.Wait()
	informing.Go(v.getInformed)
	var logged *pki.Revocations
	for v.ctx.Err() == nil {
		v.spread(v.ctx)
		if known := v.Credential.Revocations(); known != logged {
			if err := v.log(); err == nil {
				logged = known
			} else if v.ctx.Err() == nil {
				v.Logger.Warn("cannot log the revocations", "cause", err)
			}
		}
		if err := v.logSightings(); err != nil && v.ctx.Err() == nil {
			v.Logger.Warn("cannot log the names in use", "cause", err)
		}
		sleep.For(v.ctx, spreadEvery)
	}
}

// log records all that this manager knows to be revoked, and the subjects too. It then enforces the result.
func (v *revoker) log(subjects ...pki.Subject) error {
	v.logging.Lock()
	defer v.logging.Unlock()
	logged, err := v.loggedRevocations()
	if err != nil {
		return err
	}
	next := logged.Merge(v.Credential.Revocations())
	next = v.Authority.Prove(next.Merge(next.Raised(subjects...)))
	if len(subjects) > 0 && len(next.Counts) > maxRevoked {
		return fmt.Errorf("a cluster can hold at most %d revocations", maxRevoked)
	}
	if next != logged {
		if err := v.commit(admin.RevokedKey.Set(next)); err != nil {
			return err
		}
	}
	v.Credential.Revoke(next)
	v.changed.Ring()
	return nil
}

// spread exchanges lists with every manager, this one included, and every store. It returns those that did not confirm.
func (v *revoker) spread(ctx context.Context) (missed []string) {
	ctx, cancel := context.WithTimeout(ctx, spreadFor)
	defer cancel()
	var mu sync.Mutex
	var calls sync.WaitGroup
	exchange := func(pool *rpc.Pool, addresses []string) {
		for _, address := range addresses {
			calls.Go(func() {
				if err := v.exchange(ctx, pool, address); err != nil {
					mu.Lock()
					defer mu.Unlock()
					missed = append(missed, fmt.Sprintf("%s (%v)", address, err))
				}
			})
		}
	}
	// A server with no seat still answers operators.
	addresses := map[bool][]string{true: v.members(), false: v.stores.Servers()}
	for address, s := range v.healer.round.Load().view.Servers {
		dismissed := !s.Manager && v.Credential.Revocations().Count(pki.Named(pki.Store, address)) > 0 && (!s.Up || s.Former != 0)
		if !dismissed && !slices.Contains(addresses[s.Manager], address) {
			addresses[s.Manager] = append(slices.Clip(addresses[s.Manager]), address)
		}
	}
	exchange(v.managers, addresses[true])
	exchange(v.storeServers, addresses[false])
	calls.Wait()
	slices.Sort(missed)
	return missed
}

func (v *revoker) exchange(ctx context.Context, pool *rpc.Pool, address string) error {
	if address == v.Address {
		return v.blocklist.Add(nil)
	}
	theirs, err := enrol.Exchange.CallPooled(ctx, pool, address, v.Credential.Revocations())
	v.Credential.Revoke(theirs)
	return err
}

// revoke answers admin.OpRevoke.
func (r *leaderState) revoke(ctx context.Context, subjects []pki.Subject) (admin.Revoked, error) {
	if role := operatorOf(ctx).Role; role == pki.Scaler && len(subjects) > 0 {
		return admin.Revoked{}, admin.Denial(role)
	}
	for _, address := range r.stores.Servers() {
		if slices.Contains(subjects, pki.Named(pki.Store, address)) {
			return admin.Revoked{}, fmt.Errorf("%s still serves a shard; first give its seat to another with `placewell replace`", address)
		}
	}
	if err := r.revoker.log(subjects...); err != nil {
		return admin.Revoked{}, err
	}
	unseen, err := r.unseen(subjects)
	return admin.Revoked{Missed: r.revoker.spread(ctx), Unnamed: enrol.HasUnnamedAdmins(r.Credential), Unseen: unseen}, err
}
