package gateway

import (
	"context"
	"net/http"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/cluster/lease"
	"github.com/placewell/placewell/internal/route"
	"github.com/placewell/placewell/internal/testing/bubble"
	"github.com/placewell/placewell/internal/transport/rpc"
)

func TestAGatewayThatIsBehindAtACutHoldsItsRequests(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t, echo)
		r.SetRights(lease.Rights{Until: forever, Newer: lease.Window{Version: 2, Until: forever}})
		held := r.start("/only")
		time.Sleep(longestHold - time.Second)
		r.add(2, echo)
		r.expect(<-held, http.StatusOK, "done", VersionHeader, "2")
	})
}

// awaitingRouter has each call wait for a replica that is on its way.
type awaitingRouter struct{ Router }

func (r awaitingRouter) Do(ctx context.Context, target route.Target, send func(rpc.Coalescing, bool) error) error {
	const wait = 10 * time.Second
	time.Sleep(wait)
	*target.Awaited += wait
	return r.Router.Do(ctx, target, send)
}

func TestAWaitForAReplicaIsNotTakenForAQueue(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t, echo)
		r.versions[1].router = awaitingRouter{r.versions[1].router}
		r.expect(r.post("/only", ""), http.StatusOK, "done")
		if got := r.TakeQueueing(); got.Requests != 1 || got.Queued != 0 {
			t.Errorf("the queueing is %+v", got)
		}
	})
}
