package manager

import (
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/manager/admin"
	"github.com/placewell/placewell/internal/manager/fleet"
	"github.com/placewell/placewell/internal/manager/records"
	"github.com/placewell/placewell/internal/manager/rollout"
	"github.com/placewell/placewell/internal/replica"
	"github.com/placewell/placewell/internal/transport/pki"
	"github.com/placewell/placewell/internal/transport/rpc"
)

// Only managers of v0.5.0 can have kept such builds while its gateways serve, so the test makes their state itself.
func TestARollbackAcrossAChangeOfCallerHeaderWaitsForTheUpgrade(t *testing.T) {
	const address = "127.0.0.1:1" // Nothing dials a lone member.
	credential := must.Get(must.Get(pki.NewAuthority()).Issue(pki.Manager, "test"))
	group := must.Have(replica.Open(replica.Config{
		Dir: t.TempDir(), Address: address, Members: []string{address}, Role: pki.Manager,
		Dialer: &rpc.Dialer{Credential: credential}, Server: &rpc.Server{Credential: credential}, Logger: slog.New(slog.DiscardHandler),
	}, records.Machine{}))(t)
	defer group.Close()
	release := func(binary, header string) *control.Release {
		return &control.Release{Binary: binary, Program: control.Program{Adoptable: true, CallerHeader: header}}
	}
	for _, c := range []struct {
		earlier, serving string
		changes          bool
	}{{"", "X-Tenant", true}, {"X-Tenant", "", true}, {"X-Tenant", "X-User", true}, {"X-Tenant", "x-tenant", false}} {
		state := &rollout.State{Last: 2, Earlier: []rollout.Build{{Origin: 1, Binary: "a"}}}
		state.Serving = rollout.Running{Version: 2, Build: rollout.Build{Origin: 2, Binary: "b"}}
		r := &leaderState{manager: &manager{group: group}, driver: rollout.NewDriver(1, state, nil), fleet: fleet.New(time.Second, nil, func() {})}
		r.releases = map[control.Version]*control.Release{1: release("a", c.earlier), 2: release("b", c.serving)}
		for _, upgraded := range []bool{false, true} {
			r.raised.Store(upgraded)
			_, err := r.aim(rollout.Request{Rollback: true}, admin.Deploy{ID: "back", AllowBreaking: true}, admin.CarrySettings)
			if refuses := c.changes && !upgraded; refuses != (err != nil) || refuses && !strings.Contains(err.Error(), "changes CallerHeader") {
				t.Errorf("%+v, upgraded %v: %v", c, upgraded, err)
			}
		}
	}
}
