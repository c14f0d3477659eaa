package supervisor

import (
	"context"
	"log/slog"
	"net"
	"reflect"
	"slices"
	"sync"
	"time"

	"github.com/placewell/placewell/internal/base/sleep"
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/cluster/failure"
	"github.com/placewell/placewell/internal/transport/rpc"
)

// A process asks for more orders as soon as it has the last, and gets some with
// each lease. One that does not ask is stalled, and so is given no work. In the
// end it is killed.
const (
	stalledAfter = 5 * time.Second
	killedAfter  = time.Minute
)

// channel is the node's end of the control socket of one process.
type channel struct {
	server  *rpc.Server
	process *process
	version func() control.Version
	changed func()
	dismiss func() // as a witness

	mu           sync.Mutex
	orders, sent control.ProcessOrders
	fresh        sleep.Bell // rings when orders change
	told         control.ProcessStatus
	stalled      bool
	heard        context.CancelFunc // ends awaitWatch, which runs while no watch is waiting
	// unreported has the modules that the process has been told to open, and has not spoken of since. It may open one at any moment.
	unreported []int
}

func (s *Supervisor) openChannel(conn net.Conn, p *process, version func() control.Version) *channel {
	c := &channel{server: &rpc.Server{Patient: true}, version: version, process: p, changed: s.config.Changed}
	c.awaitWatch()
	mux := rpc.NewMux()
	control.StartProcess.Handle(mux, func(context.Context, control.None) (control.Setup, error) {
		return control.Setup{Machine: s.config.Machine.Name, Incarnation: p.incarnation, DialFrom: s.config.Dialer.From}, nil
	})
	control.WatchProcess.Handle(mux, c.watch)
	control.TellProcess.Handle(mux, func(_ context.Context, status control.ProcessStatus) (control.None, error) {
		status.Clip()
		awaited := false
		c.set(func() {
			c.told, awaited = status, c.orders.LeasedUntil == 0 || len(c.orders.Yield) > 0
			c.unreported = slices.DeleteFunc(c.unreported, func(module int) bool { return slices.Contains(withdrawn(status).Busy, module) })
		})
		if awaited {
			s.change(func() {}) // It may have ended a doubt, or made way for its successor.
		}
		return control.None{}, nil
	})
	control.SendProfile.Handle(mux, func(_ context.Context, profile control.Profile) (control.None, error) {
		s.addProfile(version(), profile)
		return control.None{}, nil
	})
	control.ResizeHeap.Handle(mux, func(ctx context.Context, bytes int64) (control.None, error) {
		s.resizeHeap(ctx, p, bytes)
		return control.None{}, nil
	})
	control.Admit.Handle(mux, s.admit)
	control.TellOperatorCall.Handle(mux, func(ctx context.Context, call rpc.OperatorCall) (control.None, error) {
		return control.None{}, s.config.Witness(ctx, call)
	})
	// Before its cut a process has answered no request, and the throttle may leave it no time to testify.
	c.dismiss = s.Witnesses.Seat(mux, func() bool {
		number := version()
		s.mu.Lock()
		defer s.mu.Unlock()
		return s.versions[number] != nil && s.awaitsCut(s.versions[number])
	})
	failure.Send.Handle(mux, func(_ context.Context, records []failure.Record) (struct{}, error) {
		for _, r := range records {
			s.config.Logs.Failures.Add(r)
		}
		return struct{}{}, nil
	})
	c.server.Handle(control.NodeService, nil, mux.Accept)
	go c.server.ServeConn(conn)
	return c
}

// awaitWatch counts the process's silence from now. A pause of the node is no part of it.
func (c *channel) awaitWatch() {
	silent, heard := context.WithCancel(context.Background())
	c.heard = heard
	go func() {
		if !sleep.Awake(silent, stalledAfter) {
			return
		}
		c.set(func() { c.stalled = c.stalled || silent.Err() == nil })
		if sleep.Awake(silent, killedAfter-stalledAfter) {
			slog.Error("killing a process that has stopped answering", "version", c.version(), "pid", c.process.cmd.Process.Pid)
			c.process.kill()
		}
	}()
}

func (c *channel) set(edit func()) {
	c.mu.Lock()
	edit()
	c.mu.Unlock()
	c.changed()
}

// order replaces the process's orders, and wakes its watch if they differ.
func (c *channel) order(orders control.ProcessOrders) {
	c.mu.Lock()
	defer c.mu.Unlock()
	orders.Sequence = c.orders.Sequence
	if reflect.DeepEqual(orders, c.orders) {
		return
	}
	if stage := orders.Versions[0].Stage; orders.Sequence == 0 || stage != c.orders.Versions[0].Stage {
		c.process.setExpendable(stage == control.Starting || stage == control.Standby)
	}
	orders.Sequence++
	c.orders = orders
	c.fresh.Ring()
}

func (c *channel) watch(ctx context.Context, have uint64) (control.ProcessOrders, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.heard()
	if c.stalled {
		c.stalled = false
		c.changed()
	}
	for c.orders.Sequence <= have {
		fresh := c.fresh.Next()
		c.mu.Unlock()
		select {
		case <-fresh:
		case <-ctx.Done():
		}
		c.mu.Lock()
		if ctx.Err() != nil {
			return control.ProcessOrders{}, ctx.Err()
		}
	}
	c.awaitWatch()
	reply := c.orders
	if have == c.sent.Sequence {
		reply.Orders = reply.Since(c.sent.Orders)
	}
	for _, module := range modulesIn(c.orders) {
		if !slices.Contains(modulesIn(c.sent), module) {
			c.unreported = append(c.unreported, module)
		}
	}
	c.sent = c.orders
	return reply, nil
}

func modulesIn(orders control.ProcessOrders) []int {
	if len(orders.Versions) == 0 || len(orders.Versions[0].Slots) == 0 {
		return nil
	}
	return orders.Versions[0].Slots[0].Modules
}

// holds reports whether one of the chosen modules may be open in the process, opening or closing.
func (c *channel) holds(chosen func(module int) bool) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.ContainsFunc(c.unreported, chosen) || slices.ContainsFunc(withdrawn(c.told).Busy, chosen)
}

// reported returns what the process last said of itself.
func (c *channel) reported() control.ProcessStatus {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.stalled {
		return withdrawn(c.told)
	}
	return c.told
}

// withdrawn returns the status of a process whose modules still hold their memory, but take no calls.
func withdrawn(status control.ProcessStatus) control.ProcessStatus {
	status.Busy = slices.Clone(status.Busy)
	for _, running := range status.Running {
		status.Busy = append(status.Busy, running.Module)
	}
	status.Running = nil
	return status
}

func (c *channel) close() {
	c.server.Close()
	c.dismiss()
	c.mu.Lock()
	defer c.mu.Unlock()
	c.heard()
}
