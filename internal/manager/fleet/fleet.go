// Package fleet is a leader's picture of the nodes: what each last said, whether
// it should be given work, and the orders that it has yet to collect. All of it
// is soft state. A message from one node costs the same in a fleet of any size;
// work on the whole fleet is done on snapshots, as often as its user can afford.
package fleet

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/placewell/placewell/internal/cluster/control"
)

const (
	// answerTime is how long a node that others call silent has to answer. Callers avoid it meanwhile. A busy machine can
	// take over a second, and giving its work to others would then overload them too.
	answerTime = 2 * time.Second
	tick       = 50 * time.Millisecond
	// forgetAfter is how long a machine that is down stays in snapshots.
	forgetAfter = time.Hour
	// MaxMachines bounds the fleet, machines that are down included.
	MaxMachines = 20_000
)

// Node is one machine in a Snapshot.
type Node struct {
	// Status is the last that it sent. It holds only the name if none has come.
	*control.Status
	// Up says that it is connected and answers.
	Up bool
	// Shunned says that it gets no work, because it is unreachable and another node is not.
	Shunned bool
	// CPU is the share of its cores that it last reported in use, and Loss the share of its packets lost.
	CPU, Loss float64
	// UpSince is when it last came up.
	UpSince time.Time
	// Unheard is how long ago it last sent anything, when the Snapshot was taken.
	Unheard time.Duration

	link *Link
	// packets holds fading sums of its reports' datagrams and segments.
	packets [2]control.Packets
	// busy and stolen are fading sums of its reports' seconds.
	busy, stolen float64
}

// Find returns the node's status for a version, or the zero value.
func (n Node) Find(v control.Version) control.VersionStatus {
	for _, each := range n.Versions {
		if each.Version == v {
			return each
		}
	}
	return control.VersionStatus{}
}

// Of is Find for a release. A node that has yet to hear of a rollback lists its
// processes under the version that it adopts.
func (n Node) Of(release *control.Release) control.VersionStatus {
	if status := n.Find(release.Version); status.Version != 0 || n.Oldest > release.Adopts {
		return status
	}
	return n.Find(release.Adopts)
}

// Snapshot is the fleet at one moment. It is shared, and must not be changed.
type Snapshot struct {
	// Nodes is in order of name.
	Nodes []Node
	// Partial says that many machines are missing and are likely to be back
	// soon, as after an election. Acting on it would tear down a healthy cluster.
	Partial bool
	// At is when it was taken.
	At time.Time
}

// Fleet is safe for concurrent use.
type Fleet struct {
	lease   time.Duration
	changed func()
	// turn holds the one encoder. When every node has new orders, they queue here,
	// and not in the scheduler ahead of lease renewals and the log's heartbeats.
	turn chan *encoder

	mu     sync.Mutex
	nodes  map[string]*node
	sorted []*node // nil after a node is added or removed
	// partialSince is zero unless the picture is partial. Its nodes are awaited.
	partialSince, lastReturn time.Time
}

type node struct {
	Node
	// heard is when it last sent anything, and probed when it was asked to.
	heard, probed time.Time
	// linked is when it last sent anything on a link.
	linked time.Time
	// missed is when it went down, until a partial picture has waited for it.
	missed time.Time
	// holder is the node that last had the name, under this leader or an earlier one.
	holder control.Machine
}

// New returns the fleet of a new leader, which expects the named machines to
// connect. It calls changed, which must not block, when a snapshot would differ.
func New(lease time.Duration, expected []string, changed func()) *Fleet {
	f := &Fleet{lease: lease, changed: changed, nodes: map[string]*node{}, turn: make(chan *encoder, 1)}
	f.turn <- &encoder{}
	now := time.Now()
	for _, name := range expected {
		status := &control.Status{Machine: control.Machine{Name: name}}
		f.nodes[name] = &node{Node: Node{Status: status}, heard: now, missed: now}
		f.partialSince = now
	}
	return f
}

// Reserve keeps the name of an expected machine for the node that had it under the last leader.
func (f *Fleet) Reserve(holder control.Machine) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if n := f.nodes[holder.Name]; n != nil {
		n.holder = holder
	}
}

// Snapshot returns the present picture.
func (f *Fleet) Snapshot() Snapshot {
	f.mu.Lock()
	defer f.mu.Unlock()
	now := time.Now()
	f.assess(now)
	s := Snapshot{Nodes: make([]Node, len(f.sorted)), Partial: !f.partialSince.IsZero(), At: now}
	for i, n := range f.sorted {
		s.Nodes[i] = n.Node
		s.Nodes[i].Unheard = now.Sub(n.heard)
	}
	shunUnreachable(s.Nodes)
	return s
}

// Forget drops the named machines, unless they are up. One that returns must connect again.
func (f *Fleet) Forget(names []string) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, name := range names {
		if n := f.nodes[name]; n != nil && !n.Up {
			if n.link != nil {
				n.link.signal()
			}
			n.link, f.sorted = nil, nil
			delete(f.nodes, name)
		}
	}
}

// Run notices silence until ctx ends.
func (f *Fleet) Run(ctx context.Context) {
	ticker := time.NewTicker(tick)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
			f.mu.Lock()
			f.assess(time.Now())
			f.mu.Unlock()
		}
	}
}

func (f *Fleet) inOrder() []*node {
	if f.sorted == nil {
		f.sorted = slices.SortedFunc(maps.Values(f.nodes), byName)
	}
	return f.sorted
}

func byName(a, b *node) int { return cmp.Compare(a.Machine.Name, b.Machine.Name) }

// assess marks silent nodes down, sends orders that have waited, and decides whether the picture is partial.
func (f *Fleet) assess(now time.Time) {
	up, missing := 0, 0
	f.sorted = slices.DeleteFunc(f.inOrder(), func(n *node) bool {
		// A node renews four times a lease. One that misses a renewal loses its
		// work well before it loses its lease.
		quiet := now.Sub(n.heard)
		if quiet > f.lease*2/5 || !n.probed.IsZero() && now.Sub(n.probed) > answerTime {
			f.setUp(n, false, now)
		}
		if n.link != nil {
			n.link.sendDue(now)
		}
		switch {
		case n.Up:
			up++
		case n.link == nil && quiet > forgetAfter:
			delete(f.nodes, n.Machine.Name)
			return true
		case !n.missed.IsZero() && (!f.partialSince.IsZero() || now.Sub(n.missed) < f.lease/5):
			missing++
		}
		return false
	})

	waited := now.Sub(f.partialSince)
	switch {
	case f.partialSince.IsZero():
		// Most machines at once is more likely this manager's fault than theirs.
		if missing > up {
			f.partialSince = now
		}
	case missing > 0 && up == 0:
		f.partialSince = now // the wait is counted from the first return
	case missing == 0 || waited > 2*f.lease || waited > f.lease*3/10 && now.Sub(f.lastReturn) > f.lease/10:
		f.partialSince = time.Time{}
		for _, n := range f.sorted {
			n.missed = time.Time{}
		}
		f.changed()
	}
}

func (f *Fleet) setUp(n *node, up bool, now time.Time) {
	if n.Up == up {
		return
	}
	n.Up, n.missed = up, time.Time{}
	if up {
		f.lastReturn, n.UpSince = now, now
	} else if !n.Leaving {
		n.missed = now
	}
	f.changed()
}
