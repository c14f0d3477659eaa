package blob

import (
	"bytes"
	"context"
	"net"
	"testing"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/transport/pki"
	"github.com/placewell/placewell/internal/transport/rpc"
)

func TestASilentSourceIsPassedOver(t *testing.T) {
	t.Parallel()
	mux, silent := rpc.NewMux(), &rpc.Server{Credential: as(pki.Manager).Credential}
	download.Handle(mux, func(ctx context.Context, _ string) (none, error) {
		<-ctx.Done()
		return none{}, ctx.Err()
	})
	silent.Handle(ReadService, []pki.Role{pki.Node}, mux.Accept)
	listener := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	go func() { _ = silent.Serve(listener) }()
	defer silent.Close()
	holder, good := source(t)
	hash := must.Get(holder.Put(bytes.NewBufferString("a program")))

	ctx, cancel := context.WithTimeout(t.Context(), 6*longestSilence)
	defer cancel()
	must.Pass(t, must.Get(Open(t.TempDir())).Fetch(ctx, as(pki.Node), pki.Manager, hash, []string{listener.Addr().String(), good}))
}
