package auditlog

import (
	"context"
	"errors"
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/transport/pki"
	"github.com/placewell/placewell/internal/transport/rpc"
)

func TestADeedWaitsForItsEntryUnlessTheManagersAreAway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var away atomic.Bool
		var logged atomic.Int32
		w := NewWitness(t.Context(), slog.New(slog.DiscardHandler), func(context.Context, Report) error {
			if time.Sleep(patience / 2); away.Load() {
				return errors.New("no manager leads")
			}
			logged.Add(1)
			return nil
		})
		see := func(role pki.Role, op uint16, wait time.Duration, entries int32) {
			t.Helper()
			began := time.Now()
			must.Pass(t, w.See(t.Context(), rpc.OperatorCall{Peer: rpc.Peer{Identity: pki.Identity{Role: role}}, Service: kv.Service, Op: op}))
			if time.Since(began) != wait || logged.Load() != entries {
				t.Errorf("op %d ran after %v, with %d entries", op, time.Since(began), logged.Load())
			}
		}
		see(pki.Admin, uint16(kv.OpDescribe), 0, 0)
		see(pki.Viewer, kv.OpGet, 0, 0)
		see(pki.Admin, kv.OpGet, patience/2, 1)
		see(pki.Admin, kv.OpGet|kv.FromFollower, 0, 1)
		time.Sleep(again)
		see(pki.Admin, kv.OpGet, patience/2, 2)
		see(pki.Admin, 9999, patience/2, 3)

		away.Store(true)
		see(pki.Admin, kv.OpSwap, patience, 3)
		time.Sleep(time.Hour)
		see(pki.Admin, kv.OpSwap, 0, 3)
		away.Store(false)
		time.Sleep(2 * sendTimeout)
		see(pki.Admin, uint16(kv.OpDescribe), 0, 4)
	})
}
