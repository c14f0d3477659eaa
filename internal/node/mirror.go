package node

import (
	"cmp"
	"context"
	"time"

	"github.com/placewell/placewell/internal/base/sleep"
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/transport/rpc"
)

// talliesPerReport is how much more often than its report a node sends what copies have shown, for which a cut waits.
const talliesPerReport = 5

// followMirror passes on the orders for copies, if there are any. The caller holds mu.
func (n *node) followMirror(orders control.Orders) {
	for _, v := range orders.Versions {
		if v.Mirror != nil {
			n.mirror.Follow(v.Version, v.Mirror)
			n.mirrorOrdered.Ring()
			return
		}
	}
	n.mirror.Follow(0, nil)
}

// tellMirrored sends the tally for as long as copies are ordered.
func (n *node) tellMirrored(ctx context.Context, conn *rpc.Conn) {
	for ctx.Err() == nil {
		news := n.mirrorOrdered.Next()
		tally, ordered := n.mirror.Tally()
		if !ordered {
			sleep.AtMost(ctx, time.Hour, news)
			continue
		}
		_, _ = control.TellMirrored.Call(ctx, conn, tally) // The next one has all that this had.
		n.mu.Lock()
		every := cmp.Or(n.orders.ReportEvery, time.Second)
		n.mu.Unlock()
		sleep.For(ctx, every/talliesPerReport)
	}
}
