package replica

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/testing/bubble"
	"github.com/placewell/placewell/internal/transport/pki"
	"github.com/placewell/placewell/internal/transport/rpc"
)

// usualAskLimit is taken before the other tests raise askLimit.
var usualAskLimit = askLimit

// It is not parallel, since it lowers askLimit again.
func TestAnOperatorSoonGivesUpOnMembersThatHang(t *testing.T) {
	defer func(raised time.Duration) { askLimit = raised }(askLimit)
	askLimit = usualAskLimit
	credential := must.Get(must.Get(pki.NewAuthority()).Issue(pki.Store, "test"))
	bubble.Test(t, func(t *testing.T) {
		hang := func(ctx context.Context, _, _ string) (net.Conn, error) {
			<-ctx.Done()
			return nil, ctx.Err()
		}
		o := Operator{Dialer: &rpc.Dialer{Credential: credential, Network: hang}, Role: pki.Store, Members: []string{"a:1", "b:1", "c:1"}}
		began := time.Now()
		statuses := o.Statuses(t.Context())
		if took := time.Since(began); took != 2*time.Second || len(statuses) != 3 || !statuses[0].Unreachable {
			t.Errorf("after %v: %+v", took, statuses)
		}
	})
}
