package admin

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/manager/finder"
	"github.com/placewell/placewell/internal/transport/pki"
	"github.com/placewell/placewell/internal/transport/rpc"
)

func TestAnUploadThatHangsFollowsTheLead(t *testing.T) {
	credential := must.Get(must.Get(pki.NewAuthority()).Issue(pki.Manager, "test"))
	var leader atomic.Int32
	client := &Client{Dialer: &rpc.Dialer{Credential: credential}}
	for i := range int32(2) {
		mux, server := rpc.NewMux(), &rpc.Server{Credential: credential}
		finder.OpLeader.Handle(mux, func(context.Context, finder.Leadership) (finder.Leadership, error) {
			return finder.Leadership{Leading: leader.Load() == i}, nil
		})
		OpDeploy.Handle(mux, func(context.Context, Deploy) (Rollout, error) { return Rollout{State: Done}, nil })
		server.Handle(Service, []pki.Role{pki.Manager}, mux.Accept)
		listener := must.Get(net.Listen("tcp", "127.0.0.1:0"))
		go func() { _ = server.Serve(listener) }()
		defer server.Close()
		client.Managers = append(client.Managers, listener.Addr().String())
	}
	defer client.Close()

	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	must.Have(client.roll(ctx, Deploy{}, nil, func(ctx context.Context, address string) (string, error) {
		if address == client.Managers[0] {
			leader.Store(1)
			<-ctx.Done()
		}
		return "", ctx.Err()
	}))(t)
}
