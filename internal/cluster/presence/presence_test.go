package presence

import (
	"context"
	"errors"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/cluster/enrol"
	"github.com/placewell/placewell/internal/replica"
	"github.com/placewell/placewell/internal/transport/pki"
	"github.com/placewell/placewell/internal/transport/rpc"
)

func TestALateOrderVacatesNoLaterState(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		holds   replica.Status
		vacated bool
	}{
		"the state that was replaced":   {replica.Status{Group: 7, Applied: 99}, true},
		"no state, as a spare":          {replica.Status{}, false},
		"a seat in the same group":      {replica.Status{Group: 7, Applied: 100}, false},
		"a state from another recovery": {replica.Status{Group: 7, Term: 1 << 62, Applied: 1}, false},
		"a seat in another group":       {replica.Status{Group: 9, Applied: 1}, false},
	} {
		vacated := false
		a := Agent{Member: enrol.Member{Dir: t.TempDir()}, Stop: func(error) { vacated = true }, status: func() replica.Status { return c.holds }}
		a.obey(Order{Leader: "m:1", Managers: []string{"m:1", "m:2"}, Vacate: &Vacate{Lineage: 7, Before: 100}})
		if vacated != c.vacated {
			t.Errorf("with %s, vacated is %v", name, vacated)
		}
		if saved := a.Member.Managers(); !slices.Equal(saved, []string{"m:1", "m:2"}) {
			t.Errorf("the saved managers are %v", saved)
		}
	}
}

func TestAReplacedServerDoesNotStartBeforeItIsASpare(t *testing.T) {
	t.Parallel()
	authority := must.Get(pki.NewAuthority())
	var hellos atomic.Int32
	mux := rpc.NewMux()
	OpHello.Handle(mux, func(context.Context, Report) (Order, error) {
		order := Order{Leader: "leader", Replaced: true}
		if hellos.Add(1) > 1 {
			order.Vacate = &Vacate{Lineage: 7, Before: 100}
		}
		return order, nil
	})
	manager := &rpc.Server{Credential: must.Get(authority.Issue(pki.Manager, "leader"))}
	manager.Handle(HelloService, []pki.Role{pki.Store}, mux.Accept)
	listener := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	go manager.Serve(listener) //nolint:errcheck // It ends with Close.
	defer manager.Close()

	ctx, stop := context.WithCancelCause(t.Context())
	defer stop(nil)
	a := Agent{
		Member: enrol.Member{Dir: t.TempDir(), File: enrol.File{Managers: []string{listener.Addr().String()}}},
		Dialer: &rpc.Dialer{Credential: must.Get(authority.Issue(pki.Store, "old"))}, Stop: stop, patience: time.Minute,
	}
	a.Start(ctx, new(rpc.Server), func() replica.Status { return replica.Status{Group: 7, Applied: 5} })
	if !errors.Is(context.Cause(ctx), ErrReplaced) {
		t.Errorf("it started after %d hellos", hellos.Load())
	}
}
