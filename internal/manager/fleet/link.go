package fleet

import (
	"context"
	"fmt"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/base/sleep"
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/cluster/lease"
)

// maxName is the length of the longest machine name.
const maxName = 253

// Link is one session of a node. The Fleet's lock guards it.
type Link struct {
	fleet  *Fleet
	node   *node // nil until the first status
	closed bool
	// wanted is the latest orders, and sent those that Watch last returned.
	wanted, sent control.Orders
	// deferred holds later orders, if any, which wait until due. Ordered is when wanted last changed.
	deferred     *control.Orders
	due, ordered time.Time
	wake         chan struct{}
}

// Connect returns the link for a new session.
func (f *Fleet) Connect() *Link { return &Link{fleet: f, wake: make(chan struct{}, 1)} }

// Close says that the session has ended.
func (l *Link) Close() {
	l.fleet.mu.Lock()
	defer l.fleet.mu.Unlock()
	if l.current() {
		l.node.link = nil
		l.fleet.setUp(l.node, false, time.Now())
	}
	l.closed = true
}

// Tell takes the node's status.
func (l *Link) Tell(status *control.Status) error {
	f, now := l.fleet, time.Now()
	f.mu.Lock()
	defer f.mu.Unlock()
	if l.node == nil && !l.closed {
		if err := l.claim(status.Machine, now); err != nil {
			return err
		}
	}
	if !l.current() {
		return ErrReplaced
	}
	if name := l.node.Machine.Name; name != status.Machine.Name {
		return fmt.Errorf("machine %q cannot change its name on one connection", name)
	}
	l.node.Status = status
	l.hear(now)
	f.suspect(status.Silent, now)
	for _, v := range status.Versions {
		for _, p := range v.Processes {
			f.suspect(p.Silent, now)
		}
	}
	f.changed()
	return nil
}

// ErrReplaced refuses a call on a link whose node has connected again.
var ErrReplaced = outcome.Refused("this connection has been replaced by a newer one")

// claim makes l the link of the named machine, unless another node may still work under that name.
func (l *Link) claim(machine control.Machine, now time.Time) error {
	f := l.fleet
	n := f.nodes[machine.Name]
	switch {
	case machine.Name == "" || len(machine.Name) > maxName:
		return fmt.Errorf("a machine's name must have 1 to %d bytes", maxName)
	case n == nil && len(f.nodes) >= MaxMachines:
		return fmt.Errorf("the cluster has %d machines, which is the limit", MaxMachines)
	case n == nil:
		n = &node{Node: Node{Status: &control.Status{Machine: machine}}}
		f.nodes[machine.Name], f.sorted = n, nil
	case n.keptFrom(machine, now.Add(-lease.Stretch(f.lease))):
		f.suspect([]string{machine.Name}, now)
		return outcome.Refused("another node, at %s, is named %q", n.holder.Address, machine.Name)
	case n.link != nil:
		n.link.signal()
	}
	l.node, n.link, n.holder = n, l, machine
	return nil
}

// keptFrom reports whether the name's holder is another node, which may still have a lease. One that was last
// heard before expired has none. The planner counts replicas by name, so two must never work under one.
func (n *node) keptFrom(claimant control.Machine, expired time.Time) bool {
	holder := n.holder
	if holder.Incarnation == 0 || holder.Incarnation == claimant.Incarnation || n.heard.Before(expired) {
		return false
	}
	// Only one node at a time can listen on an address of one kernel.
	restarted := holder.Address == claimant.Address && (holder.Boot == "" || claimant.Boot == "" || holder.Boot == claimant.Boot)
	stopped := n.Leaving && n.Empty()
	return n.link != nil || !restarted && !stopped
}

// suspect asks nodes to show that they are alive, by sending their orders again:
// a node answers that with its next Watch.
func (f *Fleet) suspect(names []string, now time.Time) {
	for _, name := range names {
		n := f.nodes[name]
		if n != nil && n.Up && n.probed.IsZero() && n.link.wanted.Sequence != 0 && now.Sub(n.heard) > tick {
			n.probed = now
			n.link.wanted.Sequence++
			n.link.signal()
		}
	}
}

// Hear notes that the node has sent something, and returns what it last said of
// itself, which is nothing before its first status.
func (l *Link) Hear() control.Machine {
	l.fleet.mu.Lock()
	defer l.fleet.mu.Unlock()
	if !l.current() {
		return control.Machine{}
	}
	l.hear(time.Now())
	return l.node.Machine
}

// Measure notes the CPU and the loss in a report.
func (l *Link) Measure(report control.Report) {
	l.fleet.mu.Lock()
	defer l.fleet.mu.Unlock()
	if l.current() && report.Elapsed > 0 && l.node.Machine.Cores > 0 {
		l.node.CPU = report.CPU.Seconds() / report.Elapsed.Seconds() / l.node.Machine.Cores
		l.node.Loss = float64(report.Loss)
		l.node.notePackets(report)
		l.node.noteSteal(report)
	}
}

// Watch waits for orders later than those with the sequence last, and returns
// them encoded, without the parts that the node has. One call may wait at a time.
func (l *Link) Watch(ctx context.Context, last uint64) (cbor.RawMessage, error) {
	l.Hear()
	for ctx.Err() == nil {
		news, err := l.news(last)
		if err != nil {
			return nil, err
		}
		wake, turn := l.wake, l.fleet.turn
		if news {
			wake = nil
		} else {
			turn = nil
		}
		select {
		case e := <-turn:
			orders, err := e.encode(l.collect(last))
			turn <- e
			return orders, err
		case <-wake:
		case <-ctx.Done():
		}
	}
	return nil, outcome.Refused("no new orders: %w", context.Cause(ctx))
}

func (l *Link) news(last uint64) (bool, error) {
	l.fleet.mu.Lock()
	defer l.fleet.mu.Unlock()
	if l.node != nil && !l.current() {
		return false, ErrReplaced
	}
	return l.wanted.Sequence > last, nil
}

// collect returns the orders to send, and those against which they may be patched.
func (l *Link) collect(last uint64) (orders, base control.Orders) {
	l.fleet.mu.Lock()
	defer l.fleet.mu.Unlock()
	if last != l.sent.Sequence {
		l.sent = control.Orders{} // the last reply was lost
	}
	orders, base = l.wanted.Since(l.sent), l.sent
	l.sent = l.wanted
	return orders, base
}

func (l *Link) current() bool { return l.node != nil && l.node.link == l }

func (l *Link) hear(now time.Time) {
	l.node.heard, l.node.linked, l.node.probed = now, now, time.Time{}
	l.fleet.setUp(l.node, true, now)
}

func (l *Link) signal() {
	sleep.Wake(l.wake)
}
