package node

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"reflect"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/placewell/placewell/internal/admin"
	"github.com/placewell/placewell/internal/control"
	"github.com/placewell/placewell/internal/pki"
	"github.com/placewell/placewell/internal/rpc"
)

const (
	// statusGap is the least time between statuses, so that a burst of changes makes one.
	statusGap = 20 * time.Millisecond
	// searchTime is how long the node looks for a leader before it logs why it has none.
	searchTime = 10 * time.Second
)

var toManager = rpc.Target{Role: pki.Manager, Service: control.FleetService, Patience: rpc.Patience{Suspect: time.Second}}

// followManager stays connected to whichever manager leads, until ctx ends.
func (n *node) followManager(ctx context.Context) {
	var leader string
	for ctx.Err() == nil {
		search, cancel := context.WithTimeout(ctx, searchTime)
		conn, address, err := admin.DialLeader(search, n.dialer, toManager, n.config.Member.Managers(), leader)
		cancel()
		if err == nil {
			err = n.session(ctx, conn, address)
			next, _ := errors.AsType[successor](err)
			leader = cmp.Or(string(next), address)
		}
		if ctx.Err() == nil {
			slog.Warn("no link to a leading manager", "cause", err)
			time.Sleep(rand.N(50 * time.Millisecond))
		}
	}
}

// session runs the link over one connection, until any call on it fails.
func (n *node) session(ctx context.Context, conn *rpc.Conn, leader string) error {
	defer conn.Close()
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return n.awaitSuccessor(ctx, conn, leader) })
	group.Go(func() error {
		status := n.status()
		if _, err := control.TellStatus.Call(ctx, conn, status); err != nil {
			return err
		}
		n.connected.Store(true)
		defer n.connected.Store(false)
		group.Go(func() error { return n.lease.renew(ctx, conn, group) })
		group.Go(func() error { return n.watchOrders(ctx, conn) })
		group.Go(func() error { return n.report(ctx, conn) })
		return n.tellChanges(ctx, conn, status)
	})
	return group.Wait()
}

// successor is the address of a manager that has taken over from a silent one.
type successor string

func (s successor) Error() string { return "the leader is now " + string(s) }

// awaitSuccessor looks for another leader whenever this one is silent. It keeps
// the connection meanwhile, since a leader that is only busy would be finished
// off by a whole fleet reconnecting.
func (n *node) awaitSuccessor(ctx context.Context, conn *rpc.Conn, leader string) error {
	for {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(toManager.Patience.Suspect / 4):
		}
		if conn.Responsive() {
			continue
		}
		others := slices.DeleteFunc(n.config.Member.Managers(), func(address string) bool { return address == leader })
		search, cancel := context.WithTimeout(ctx, searchTime)
		found, address, err := admin.DialLeader(search, n.dialer, toManager, others, "")
		cancel()
		if err == nil {
			found.Close()
			if address != leader {
				return successor(address)
			}
		}
	}
}

func (n *node) watchOrders(ctx context.Context, conn *rpc.Conn) error {
	for have := (control.Orders{}); ; {
		orders, err := control.WatchOrders.Call(ctx, conn, have.Sequence)
		if err != nil {
			return err
		}
		have = orders.Over(have)
		n.apply(have)
	}
}

func (n *node) tellChanges(ctx context.Context, conn *rpc.Conn, told control.Status) error {
	for {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-n.changed:
		}
		if status := n.status(); !reflect.DeepEqual(status, told) {
			if _, err := control.TellStatus.Call(ctx, conn, status); err != nil {
				return err
			}
			told = status
			time.Sleep(statusGap)
		}
	}
}

func (n *node) report(ctx context.Context, conn *rpc.Conn) error {
	since, used := time.Now(), n.cpu()
	// The first wait is random, so that a fleet that reconnects together reports apart.
	for part := 0.5 + rand.Float64(); ; part = 1 {
		n.mu.Lock()
		every := cmp.Or(n.orders.ReportEvery, time.Second)
		n.mu.Unlock()
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(time.Duration(part * float64(every))):
		}
		now, cpu := time.Now(), n.cpu()
		report := control.Report{Elapsed: now.Sub(since), CPU: cpu - used, Profiles: append(n.supervisor.TakeProfiles(), n.gateway.TakeProfiles()...)}
		since, used = now, cpu
		if _, err := control.SendReport.Call(ctx, conn, report); err != nil {
			return err
		}
		n.notify() // a link that nobody uses changes state unnoticed
	}
}
