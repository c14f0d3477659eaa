package gateway

import (
	"context"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/route"
	"github.com/placewell/placewell/internal/testing/bubble"
	"github.com/placewell/placewell/internal/transport/rpc"
)

// absent is a router whose module may have no replica. A call then waits for one, for 3 s.
type absent struct {
	Router
	down *atomic.Bool
}

func (r absent) Do(ctx context.Context, target route.Target, send func(rpc.Coalescing, bool) error) error {
	for giveUp := time.Now().Add(3 * time.Second); r.down.Load(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(giveUp) {
			return outcome.Refused("the module has no reachable replica")
		}
	}
	return r.Router.Do(ctx, target, send)
}

func TestAnEntryModulesOutageIsNoOverload(t *testing.T) {
	var refused atomic.Int32
	bubble.Test(t, func(t *testing.T) {
		const every, from, until = 25 * time.Millisecond, 20 * time.Second, 40 * time.Second
		r := newRig(t, func(http.ResponseWriter, *http.Request) { time.Sleep(2 * time.Second) })
		var down atomic.Bool
		r.versions[1].router = absent{r.versions[1].router, &down}
		var requests sync.WaitGroup
		for at := time.Duration(0); at < 2*until; at += every {
			down.Store(at >= from && at < until)
			requests.Go(func() {
				if r.post("/only", "").Code != http.StatusOK && at >= until {
					refused.Add(1)
				}
			})
			time.Sleep(every)
		}
		requests.Wait()
	})
	if n := refused.Load(); n > 0 {
		t.Errorf("%d requests were refused that came after the module was back", n)
	}
}
