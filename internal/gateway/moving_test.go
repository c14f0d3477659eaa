package gateway

import (
	"context"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/sleep"
	"github.com/placewell/placewell/internal/route"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/testing/bubble"
	"github.com/placewell/placewell/internal/transport/rpc"
)

// movingRouter has no replica until it arrives.
type movingRouter struct {
	Router
	arrives time.Time
}

func (r movingRouter) Do(ctx context.Context, target route.Target, send func(rpc.Coalescing, bool) error) error {
	if wait := time.Until(r.arrives); wait > 0 && (target.Hurried || !sleep.For(ctx, wait)) {
		return route.ErrAwaited
	}
	return r.Router.Do(ctx, target, send)
}

func TestAWaitForAMovingModuleCostsAKeyedTransactionNothing(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newAtomicRig(t, booked)
		for _, e := range r.versions[1].entries {
			e.Timeout = time.Minute
		}
		r.versions[1].router = movingRouter{r.versions[1].router, time.Now().Add(2 * kv.MaxTxnTime)}
		r.mustBook("k", "booked")

		r.versions[1].router = movingRouter{nil, time.Now().Add(time.Hour)}
		r.mustBook("k", "booked") // A replay needs no replica.
	})
}
