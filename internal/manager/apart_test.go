package manager_test

import (
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/cluster/lease"
	"github.com/placewell/placewell/internal/manager/admin"
	"github.com/placewell/placewell/internal/manager/finder"
	"github.com/placewell/placewell/internal/node/leasing"
	"github.com/placewell/placewell/internal/transport/pki"
	"github.com/placewell/placewell/internal/transport/rpc"
)

var fleetTarget = rpc.Target{Role: pki.Manager, Service: control.FleetService}

// renewApart starts a puppet that renews apart under that name. Its sessions fail once the context in sessions has ended.
func (c *cluster) renewApart(name string, sessions *atomic.Pointer[context.Context], dials *atomic.Int64) *puppet {
	p := newPuppet("n0", c.memory).withKeeper()
	apart := leasing.Apart{Keeper: p.keeper, Machine: name, Dial: func(ctx context.Context, address string) (*rpc.Conn, error) {
		dials.Add(1)
		return c.nodeDialer.Dial(ctx, address, fleetTarget)
	}}
	managers := finder.Finder{Dialer: c.nodeDialer, Target: fleetTarget, Managers: func() []string { return c.addresses }}
	c.start(func(life context.Context) {
		managers.Follow(life, func(ctx context.Context, link finder.Link) error {
			allowed := *sessions.Load()
			if allowed.Err() != nil {
				time.Sleep(100 * time.Millisecond)
				return errors.New("the status cannot be sent")
			}
			ctx, cancel := context.WithCancel(ctx)
			defer cancel()
			defer context.AfterFunc(allowed, cancel)()
			apart.Follow(life, link.Address)
			return p.follow(ctx, link)
		}, func(error) {})
	})
	c.eventually("it has a lease", p.keeper.Live)
	return p
}

func TestALeaseOutlastsItsSessionButNotForGood(t *testing.T) {
	simulate(t, func(t *testing.T) {
		c := startCluster(t, 3, 0, lease.DefaultLength)
		var sessions atomic.Pointer[context.Context]
		allowed, forbid := context.WithCancel(t.Context())
		sessions.Store(&allowed)
		p := c.renewApart("n0", &sessions, new(atomic.Int64))
		time.Sleep(5 * time.Second)

		forbid()
		time.Sleep(lease.DefaultLength + 3*time.Second)
		p.with(func() {
			if p.slack <= 0 {
				t.Errorf("the lease lapsed for %v", -p.slack)
			}
		})
		if !p.keeper.Live() {
			t.Error("the lease ended with the session")
		}
		if c.status().Machines[0].State != admin.MachineSilent {
			t.Error("a machine that can take no orders counts as up")
		}
		c.eventually("the lease ends", func() bool { return !p.keeper.Live() })

		again := t.Context()
		sessions.Store(&again)
		c.eventually("a new session brings it back", p.keeper.Live)
	})
}

// A manager of v0.9.0 refuses every renewal apart, as this one does those of an unknown name.
func TestTheSessionRenewsIfTheLeaderRefusesToApart(t *testing.T) {
	simulate(t, func(t *testing.T) {
		c := startCluster(t, 3, 0, lease.DefaultLength)
		var sessions atomic.Pointer[context.Context]
		var dials atomic.Int64
		always := t.Context()
		sessions.Store(&always)
		p := c.renewApart("unknown", &sessions, &dials)
		time.Sleep(3 * lease.DefaultLength)
		p.with(func() {
			if p.slack < lease.DefaultLength/2 || dials.Load() != 1 {
				t.Errorf("the lease had only %v left, and the leader was dialled %d times", p.slack, dials.Load())
			}
		})

		conn := must(c.nodeDialer.Dial(t.Context(), c.status().Leader, fleetTarget))(t)
		defer conn.Close()
		namesake := lease.NamedRequest{Machine: "n0", Request: lease.Request{Holder: p.machine.Incarnation + 1}}
		if _, err := lease.RenewApart.Call(t.Context(), conn, namesake); err == nil || !strings.Contains(err.Error(), "no recent session") {
			t.Errorf("another run of the machine was told %v", err)
		}
	})
}
