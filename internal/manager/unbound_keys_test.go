package manager

import (
	"log/slog"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/base/release"
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/manager/admin"
	"github.com/placewell/placewell/internal/manager/fleet"
	"github.com/placewell/placewell/internal/manager/records"
	"github.com/placewell/placewell/internal/manager/rollout"
	"github.com/placewell/placewell/internal/replica"
	"github.com/placewell/placewell/internal/transport/pki"
	"github.com/placewell/placewell/internal/transport/rpc"
)

// leaderOver returns the leader of a log that has the given writes. Version 2 serves, and names callers by another header than version 1.
func leaderOver(t *testing.T, writes ...records.Write) *leaderState {
	listener := must.Have(net.Listen("tcp", "127.0.0.1:0"))(t)
	address := listener.Addr().String()
	credential := must.Get(must.Get(pki.NewAuthority()).Issue(pki.Manager, "test"))
	dialer, server := &rpc.Dialer{Credential: credential}, &rpc.Server{Credential: credential}
	group := must.Have(replica.Open(replica.Config{
		Dir: t.TempDir(), Address: address, Members: []string{address}, Role: pki.Manager,
		Dialer: dialer, Server: server, Logger: slog.New(slog.DiscardHandler),
	}, records.Machine{}))(t)
	t.Cleanup(func() { group.Close() })
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(func() { server.Close() })
	must.Pass(t, replica.Bootstrap(t.Context(), dialer, pki.Manager, []string{address}))
	must.Eventually(t, "the log takes the writes", func() bool {
		status, _ := group.Status()
		return records.Commit(t.Context(), group, status.Term, records.Previous, writes...) == nil
	})
	state := &rollout.State{Last: 2, Earlier: []rollout.Build{{Origin: 1, Binary: "a"}}}
	state.Serving = rollout.Running{Version: 2, Build: rollout.Build{Origin: 2, Binary: "b"}}
	r := &leaderState{manager: &manager{group: group}, driver: rollout.NewDriver(1, state, nil), fleet: fleet.New(time.Second, nil, func() {})}
	r.releases = map[control.Version]*control.Release{
		1: {Binary: "a", Program: control.Program{Release: release.Previous}},
		2: {Binary: "b", Program: control.Program{Release: release.Previous, CallerHeader: "X-Tenant"}},
	}
	return r
}

func TestManagersOfV06SayWhetherGatewaysOfV05MayStillHaveServed(t *testing.T) {
	t.Parallel()
	managersLeft, seen := managersLeftV05Key.Set(true), unboundKeysKey.Set(time.Now().Add(-24*time.Hour))
	for name, c := range map[string]struct {
		writes []records.Write
		may    bool
	}{
		"v0.7.0 has dated its keys":       {[]records.Write{seen, datedByV07Key.Set(true)}, false},
		"it never ran":                    {[]records.Write{managersLeft}, false},
		"a manager still ran it":          {nil, true},
		"a gateway may still have run it": {[]records.Write{managersLeft, seen}, true},
		"every gateway had left it":       {[]records.Write{managersLeft, seen, gatewaysLeftV05Key.Set(true)}, false},
	} {
		if may, err := leaderOver(t, c.writes...).mayHaveHadV05(); may != c.may || err != nil {
			t.Errorf("%s: got %v, %v", name, may, err)
		}
	}
}

func TestARollbackAcrossAChangeOfCallerHeaderWaitsForUnboundKeys(t *testing.T) {
	t.Parallel()
	r := leaderOver(t, unboundKeysKey.Set(time.Now()))
	r.raised.Store(true)
	for header, changes := range map[string]bool{"": true, "X-User": true, "x-tenant": false} {
		r.releases[1].Program.CallerHeader = header
		_, err := r.aim(rollout.Request{Rollback: true}, admin.Deploy{ID: "back", AllowBreaking: true})
		if changes != (err != nil) || changes && !strings.Contains(err.Error(), "changes CallerHeader") {
			t.Errorf("back to %q: %v", header, err)
		}
	}
}
