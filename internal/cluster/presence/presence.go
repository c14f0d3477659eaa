// Package presence keeps the leading manager and every manager and store server known to each other.
//
// The leader polls each server that it knows of. A poll tells the server who the managers are now, and
// its answer tells the leader the server's zone and what its replica holds. A server that nobody
// polls says hello to the managers, which is how they learn of a spare.
package presence

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/placewell/placewell/internal/base/sleep"
	"github.com/placewell/placewell/internal/cluster/enrol"
	"github.com/placewell/placewell/internal/replica"
	"github.com/placewell/placewell/internal/transport/pki"
	"github.com/placewell/placewell/internal/transport/rpc"
)

const (
	// Service is served by managers and store servers.
	Service = "presence"
	// HelloService is served by managers.
	HelloService = "presence-hello"

	// OpPoll is the op of Service.
	OpPoll = rpc.Op[Order, Report](1)
	// OpHello is the op of HelloService. Only the leader answers with more than a Referral.
	OpHello = rpc.Op[Report, Order](1)

	// Every is the time between polls or hellos, and the time that each may take.
	Every = time.Second
	// forgottenAfter is how long a server goes without a poll before it says hello.
	forgottenAfter = 3 * Every
)

// Report is what a server says of itself.
type Report struct {
	Address, Zone string
	// Listed means that it was started with a list of its group's members.
	Listed bool
	// Keeps means that its KeptDir holds a state.
	Keeps bool `cbor:",omitempty"`
	// Replica is nil on PostgreSQL.
	Replica *replica.Status
}

// Order is what the leading manager tells a server. The zero value says nothing.
type Order struct {
	Leader string
	// Cluster is the leader's. A server obeys no other than its own.
	Cluster pki.Cluster `cbor:",omitzero"`
	// Managers lists the members of their group, and then their spares.
	Managers []string
	// Seated means that the server is a member of one of the cluster's groups.
	Seated bool `cbor:",omitempty"`
	// Replaced means that another server has the seat that this one's disk remembers.
	Replaced bool
	Vacate   *Vacate
	// Referral, in the answer of a manager that does not lead, names the one that does. The server may not know of it.
	Referral string `cbor:",omitempty"`
}

// Vacate tells a replaced server to become a spare. The order may be late, so the server
// obeys only if it still holds no other lineage's state, and less of the log than Before.
type Vacate struct{ Lineage, Before uint64 }

// Lineage identifies a replica's group, or is 0 if it has none. A recovery changes it, since
// a disk from before one may hold commits that the group has lost, and must stay in place.
func Lineage(s replica.Status) uint64 {
	if s.Group == 0 {
		return 0
	}
	return s.Group + replica.RecoveryEpoch(s.Term)
}

// ErrReplaced ends a server whose state is to be set aside.
var ErrReplaced = errors.New("this server has been replaced, and its group is whole without it")

// ErrVacated ends a server whose state is to be set aside for a restore. It keeps its place in its shard.
var ErrVacated = errors.New("the store is being restored from a backup")

// Vacate ends the server with ErrVacated.
func (a *Agent) Vacate() { a.Stop(ErrVacated) }

// Agent speaks for one manager or store server. A nil one does nothing.
type Agent struct {
	Member enrol.Member
	Zone   string
	Listed bool
	Dialer *rpc.Dialer
	// Stop ends the server, with the cause ErrReplaced.
	Stop context.CancelCauseFunc

	status func() replica.Status
	home   *enrol.Home
	// refused is the last cluster whose answer to a hello was not obeyed.
	refused atomic.Uint64
	keeps   atomic.Bool
	// patience replaces Every as the time that a hello may take. Only tests set it.
	patience time.Duration

	mu     sync.Mutex
	polled time.Time
	latest Order
}

// Membership returns the server's tie to its cluster, which was set on its credential.
func (a *Agent) Membership() pki.Membership {
	if a == nil || a.home == nil {
		return pki.Visitor(0)
	}
	return a.home
}

// Start answers polls and says hello until ctx ends. Status is nil on PostgreSQL.
//
// Call it before the server accepts connections. It does not return while the leading manager says that
// the server was replaced, so that the former members of a group cannot return together and elect a leader.
// If no manager leads, or none answers soon, the server starts.
func (a *Agent) Start(ctx context.Context, server *rpc.Server, status func() replica.Status) {
	if a == nil {
		return
	}
	a.status = status
	a.home = enrol.HomeOf(a.Dialer.Credential)
	if a.home != nil {
		a.home.Ask = func() { a.hello(ctx) }
	}
	mux := rpc.NewMux()
	OpPoll.Handle(mux, func(_ context.Context, order Order) (Report, error) {
		return a.report(), a.accept(order)
	})
	server.Handle(Service, []pki.Role{pki.Manager}, mux.Accept)
	for status != nil && status().Applied > 0 && a.hello(ctx).Replaced && sleep.For(ctx, Every) {
		slog.Warn("this server has been replaced; it becomes a spare once its group is whole")
	}
	if status != nil {
		go a.watchKept(ctx)
	}
	go func() {
		for ctx.Err() == nil {
			if a.Leader() == "" {
				a.hello(ctx)
			}
			sleep.For(ctx, Every)
		}
	}()
}

// Leader returns the manager that polls this server, or "" if none has lately.
func (a *Agent) Leader() string {
	if a == nil {
		return ""
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if time.Since(a.polled) > forgottenAfter {
		return ""
	}
	return a.latest.Leader
}

func (a *Agent) report() Report {
	r := Report{Address: a.Member.Name, Zone: a.Zone, Listed: a.Listed, Keeps: a.keeps.Load()}
	if a.status != nil {
		r.Replica = new(a.status())
	}
	return r
}

// accept obeys an order, unless it comes from another cluster.
func (a *Agent) accept(order Order) error {
	if a.home != nil && order.Leader != "" {
		if err := a.home.Hear(order.Cluster); err != nil {
			return err
		}
		if order.Seated {
			a.settle(order)
		}
	}
	a.obey(order)
	return nil
}

// settle has a server that is in no cluster join that of an order.
func (a *Agent) settle(order Order) {
	if order.Leader != "" && a.home.Tie().ID == 0 {
		_ = a.home.Meet(order.Cluster, true) // It refuses only if the server has just joined another.
	}
}

func (a *Agent) obey(order Order) {
	if order.Leader == "" {
		return
	}
	if vacate := order.Vacate; vacate != nil && a.status != nil {
		if s := a.status(); (Lineage(s) == vacate.Lineage || s.Group == 0 && a.Listed) && s.Applied < vacate.Before {
			a.Stop(ErrReplaced)
		}
	}
	a.mu.Lock()
	changed := !slices.Equal(order.Managers, a.latest.Managers)
	a.polled, a.latest = time.Now(), order
	a.mu.Unlock()
	if changed {
		if err := a.Member.RememberManagers(order.Managers); err != nil {
			slog.Warn("cannot save the managers' addresses", "cause", err)
		}
	}
}

// hello tells every manager of this server, and obeys and returns the leader's answer.
func (a *Agent) hello(ctx context.Context) Order {
	managers, report := a.Member.Managers(), a.report()
	if a.home != nil {
		managers = a.home.Candidates()
	}
	answers := make(chan Order, len(managers))
	for _, address := range managers {
		go func() {
			order, err := a.greet(ctx, address, report) // Another may answer.
			if err == nil && order.Leader == "" && order.Referral == "" {
				_ = enrol.Warn(ctx, a.Dialer, address) // The next hello tries again.
			}
			if order.Referral != "" && !slices.Contains(managers, order.Referral) {
				order, _ = a.greet(ctx, order.Referral, report)
			}
			if a.home != nil && slices.Contains(a.home.Listed(), address) {
				a.settle(order)
			}
			answers <- order
		}()
	}
	for range managers {
		order := <-answers
		if order.Leader == "" {
			continue
		}
		err := a.accept(order)
		if err == nil {
			return order
		}
		if a.refused.Swap(order.Cluster.ID) != order.Cluster.ID {
			slog.Warn("this server does not follow the managers that answered it", "cause", err)
		}
	}
	return Order{}
}

func (a *Agent) greet(ctx context.Context, address string, report Report) (Order, error) {
	ctx, cancel := context.WithTimeout(ctx, cmp.Or(a.patience, Every))
	defer cancel()
	return OpHello.CallOnce(ctx, a.Dialer, address, rpc.Target{Role: pki.Manager, Service: HelloService, AnyCluster: true}, report)
}
