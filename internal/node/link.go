package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"reflect"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/placewell/placewell/internal/base/clock"
	"github.com/placewell/placewell/internal/base/cores"
	"github.com/placewell/placewell/internal/base/sleep"
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/cluster/enrol"
	"github.com/placewell/placewell/internal/cluster/notice"
	"github.com/placewell/placewell/internal/cluster/testimony"
	"github.com/placewell/placewell/internal/manager/finder"
	"github.com/placewell/placewell/internal/node/leasing"
	"github.com/placewell/placewell/internal/node/supervisor"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/transport/pki"
	"github.com/placewell/placewell/internal/transport/rpc"
)

const (
	// statusGap is the least time between statuses, so that a burst of changes makes one.
	statusGap = 20 * time.Millisecond
	// farewellTime is the longest that a stopping node waits for its last status to be taken.
	farewellTime = 3 * time.Second
)

var errLapsed = errors.New("the lease has lapsed, so the node asks for its orders afresh")

var toManager = rpc.Target{Role: pki.Manager, Service: control.FleetService, AnyCluster: true, Patience: rpc.Patience{Suspect: time.Second}}

// followManager stays connected to whichever manager leads, until ctx ends.
func (n *node) followManager(ctx context.Context) {
	managers := finder.Finder{Dialer: n.dialer, Target: toManager, Managers: n.config.Member.Managers, Meet: enrol.HomeOf(n.dialer.Credential).Meet}
	apart := leasing.Apart{Keeper: n.lease, Machine: n.config.Machine.Name, Dial: func(ctx context.Context, address string) (*rpc.Conn, error) {
		return n.dialer.Dial(ctx, address, toManager)
	}}
	// A cause that repeats, such as a name that is taken, is neither logged nor
	// tried again at full speed.
	var last string
	var repeats time.Duration
	managers.Follow(ctx, func(life context.Context, link finder.Link) error {
		n.setPath(link.Via)
		n.link.Store(&link)
		return n.session(life, link, func() {
			apart.Follow(ctx, link.Address)
			slog.Info("linked to the leading manager")
			last = ""
		})
	}, func(err error) {
		if errors.Is(err, pki.ErrRevoked) {
			// The text leaves out which manager said so, or it would not be seen to repeat.
			err = errors.New("this machine has been removed or revoked; " + enrol.RejoinAdvice)
		}
		if repeats++; err.Error() != last {
			last, repeats = err.Error(), 0
			slog.Warn("no link to a leading manager", "cause", err)
		}
		time.Sleep(min(repeats*20*time.Millisecond, time.Second))
	})
}

// setPath notes the manager that carries the next session, or "" if none does.
func (n *node) setPath(via string) {
	n.mu.Lock()
	n.via = via
	n.mu.Unlock()
	subject := notice.Subject{Kind: "leader_unreachable"}
	if via == "" {
		n.notices.Clear(subject)
		return
	}
	slog.Warn("reaching the leading manager through another", "via", via)
	n.notices.Raise(subject, "It has no direct path to the leading manager, and serves on through the manager at "+via+".")
}

// noteReach tells the operator whether the other machines can call this one.
func (n *node) noteReach(problem string) {
	subject := notice.Subject{Kind: "machine_unreachable"}
	if problem == "" {
		slog.Info("the other machines can call this one again")
		n.notices.Clear(subject)
		return
	}
	slog.Warn("the other machines cannot call this one", "cause", problem)
	n.notices.Raise(subject, fmt.Sprintf("Other machines cannot call it, so it gets no work. Check that they can resolve %s, and reach that port and the %d after it.",
		n.config.Machine.Address, supervisor.Ports))
}

// session runs the link over one connection, until any call on it fails.
func (n *node) session(ctx context.Context, link finder.Link, accepted func()) error {
	conn := link.Leader
	ctx, end := context.WithCancelCause(ctx)
	defer end(nil)
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		memory := openMemory(n.config.Member)
		if err := memory.remind(ctx, conn, n.store.Map(), n.dialer.Credential.Revocations()); err != nil {
			return err
		}
		status := n.status()
		if err := n.tell(ctx, conn, status); err != nil {
			return err
		}
		accepted()
		n.standing.beginSession(clock.Now(), func() { end(errLapsed) })
		n.connected.Store(true)
		defer n.connected.Store(false)
		group.Go(func() error { return n.lease.Renew(ctx, conn, link.Followers, group) })
		group.Go(func() error { return n.watchOrders(ctx, conn, memory) })
		group.Go(func() error { return n.report(ctx, conn) })
		go n.tellMirrored(ctx, conn)
		go testimony.Give(ctx, conn, n.testify)
		group.Go(func() error {
			n.reach.Run(ctx, func(ctx context.Context) ([]control.Contact, error) {
				return control.Witnesses.Call(ctx, conn, control.None{})
			})
			return nil
		})
		return n.tellChanges(ctx, conn, status)
	})
	err := group.Wait()
	if errors.Is(context.Cause(ctx), errLapsed) {
		return errLapsed
	}
	return err
}

func (n *node) watchOrders(ctx context.Context, conn *rpc.Conn, memory *memory) error {
	for have := (control.Orders{}); ; {
		orders, err := control.NextOrders(ctx, conn, have)
		if err != nil {
			return err
		}
		if have = orders; have.Warning {
			n.heed(have.LostWrites)
			continue
		}
		n.apply(have)
		enrol.HomeOf(n.dialer.Credential).NoteManagers(have.Managers)
		n.standing.noteOrders()
		if err := memory.note(ctx, conn, n.store.Map()); err != nil {
			return err
		}
	}
}

// testify returns the commits that the gateway and the processes have been told of.
func (n *node) testify(ctx context.Context) (kv.Testimonies, error) {
	all := n.store.Testimonies()
	return all, n.supervisor.Witnesses.Hear(ctx, all)
}

func (n *node) tell(ctx context.Context, conn *rpc.Conn, status control.Status) error {
	_, err := control.TellStatus.Call(ctx, conn, status)
	n.saidFarewell.Store(err == nil && status.Leaving && status.Empty())
	return err
}

// awaitFarewell gives the leader time to hear that every process has exited.
// Without that word it keeps the machine listed, as one that may still run them.
func (n *node) awaitFarewell() {
	for began := time.Now(); !n.saidFarewell.Load() && n.connected.Load() && time.Since(began) < farewellTime; {
		time.Sleep(statusGap)
	}
}

func (n *node) tellChanges(ctx context.Context, conn *rpc.Conn, told control.Status) error {
	for {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-n.changed:
		}
		status := n.status()
		if told.Background = status.Background; !reflect.DeepEqual(status, told) {
			if err := n.tell(ctx, conn, status); err != nil {
				return err
			}
			told = status
			time.Sleep(statusGap)
		}
	}
}

func (n *node) report(ctx context.Context, conn *rpc.Conn) error {
	since, used, counted := time.Now(), n.supervisor.CPU(), countSegments()
	ownBefore, ticksBefore := n.supervisor.OwnCPU(), cores.Read()
	// The first wait is random, so that a fleet that reconnects together reports apart.
	for part := 0.5 + rand.Float64(); ; part = 1 {
		n.mu.Lock()
		every := cmp.Or(n.orders.ReportEvery, time.Second)
		n.mu.Unlock()
		if !sleep.For(ctx, time.Duration(part*float64(every))) {
			return ctx.Err()
		}
		now, cpu, count := time.Now(), n.supervisor.CPU(), countSegments()
		own, ticks := n.supervisor.OwnCPU(), cores.Read()
		report := control.Report{
			Elapsed: now.Sub(since), CPU: cpu - used, Loss: count.lossSince(counted),
			Datagrams: count.datagrams.since(counted.datagrams), Segments: count.tcp.since(counted.tcp),
			OwnCPU: max(own-ownBefore, 0), Busy: float32(1 - ticks.IdleSince(ticksBefore)), NoStore: n.store.Unreachable(),
			Usage: n.supervisor.Usage(), Profiles: append(n.supervisor.TakeProfiles(), n.gateway.TakeProfiles()...),
		}
		report.Stolen = float32(ticks.StolenSince(ticksBefore))
		turnedAway := n.gateway.TurnedAway()
		report.TurnedAway = turnedAway - n.turnedAway.Swap(turnedAway)
		since, used, counted = now, cpu, count
		ownBefore, ticksBefore = own, ticks
		if _, err := control.SendReport.Call(ctx, conn, report); err != nil {
			return err
		}
		n.notify() // a link that nobody uses changes state unnoticed
	}
}
