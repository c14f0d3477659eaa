package fleet

import (
	"time"

	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/cluster/control"
)

// linkGrace is how long a node may renew its lease without a word on a link. A rollout waits for the
// status of every node that has a lease, so one that cannot send any must lose it in the end.
const linkGrace = 10 * time.Second

// HearApart notes a renewal that has come outside any link, and returns what the node last said of its machine.
// The node's work then counts against replica limits for another lease, but it is up only if it has a link.
func (f *Fleet) HearApart(name string, incarnation control.Incarnation) (control.Machine, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	n, now := f.nodes[name], time.Now()
	if n == nil || n.Machine.Incarnation != incarnation || now.Sub(n.linked) > linkGrace {
		return control.Machine{}, outcome.Refused("this leader has had no recent session with that run of %q", name)
	}
	n.heard, n.probed = now, time.Time{}
	f.setUp(n, n.link != nil, now)
	return n.Machine, nil
}
