package auditlog

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/testing/bubble"
	"github.com/placewell/placewell/internal/transport/pki"
	"github.com/placewell/placewell/internal/transport/rpc"
)

func TestADeedWaitsForItsEntryUnlessTheManagersAreAway(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var away atomic.Bool
		var logged atomic.Int32
		w := must.Get(NewWitness(t.Context(), slog.New(slog.DiscardHandler), t.TempDir(), func(context.Context, Report) error {
			if time.Sleep(patience / 2); away.Load() {
				return errors.New("no manager leads")
			}
			logged.Add(1)
			return nil
		}))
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

func adminCall(op uint16) rpc.OperatorCall {
	return rpc.OperatorCall{Peer: rpc.Peer{Identity: pki.Identity{Role: pki.Admin}}, Service: kv.Service, Op: op}
}

func nobodyLeads(context.Context, Report) error { return errors.New("no manager leads") }

func TestUnloggedDeedsOutlastRestartsAndATornLine(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		dir := t.TempDir()
		run := func(send func(context.Context, Report) error, ops ...uint16) {
			life, stop := context.WithCancel(t.Context())
			defer stop()
			w := must.Have(NewWitness(life, slog.New(slog.DiscardHandler), dir, send))(t)
			for _, op := range ops {
				must.Pass(t, w.See(life, adminCall(op)))
			}
			synctest.Wait()
		}
		must.Pass(t, os.WriteFile(filepath.Join(dir, "unaudited"), []byte(`{"Te`), 0o600))
		run(nobodyLeads, kv.OpGet)
		run(nobodyLeads, kv.OpSwap)
		var logged []string
		for range 2 {
			run(func(_ context.Context, r Report) error { logged = append(logged, r.Text); return nil })
		}
		if !slices.Equal(logged, []string{"read records", "write records"}) {
			t.Errorf("the managers got %q", logged)
		}
	})
}

func TestADeedThatCanBeNeitherLoggedNorKeptIsRefused(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		dir := filepath.Join(t.TempDir(), "absent")
		w := must.Have(NewWitness(t.Context(), slog.New(slog.DiscardHandler), dir, nobodyLeads))(t)
		for range 2 {
			if err := w.See(t.Context(), adminCall(kv.OpGet)); !errors.Is(err, outcome.ErrRefused) {
				t.Errorf("got %v", err)
			}
		}
		must.Pass(t, os.Mkdir(dir, 0o700))
		must.Pass(t, w.See(t.Context(), adminCall(kv.OpGet)))
	})
}
