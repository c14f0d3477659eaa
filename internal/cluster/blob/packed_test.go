package blob

import (
	"bytes"
	"context"
	"math/rand/v2"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/transport/pki"
	"github.com/placewell/placewell/internal/transport/rpc"
)

// tally counts what is spent, and never waits.
type tally struct{ atomic.Int64 }

func (b *tally) Spend(cpu time.Duration) { b.Add(int64(cpu)) }
func (*tally) Wait(context.Context)      {}

// halfRandom compresses to a little over half of its size.
func halfRandom() []byte {
	content := make([]byte, 40*piece)
	for part := 0; part < len(content); part += piece {
		for i := range piece / 2 {
			content[part+i] = byte(rand.Uint32())
		}
	}
	return content
}

func TestANodePassesOnTheCompressedBytesThatItGot(t *testing.T) {
	content := halfRandom()
	manager, managerAddress := source(t)
	manager.packWithin = time.Hour
	hash := must.Get(manager.Put(bytes.NewReader(content)))
	node, nodeAddress := source(t)
	spent := new(tally)
	node.Budget = spent
	must.Pass(t, node.Fetch(t.Context(), as(pki.Node), pki.Manager, hash, []string{managerAddress}))
	sentPart := func() float64 {
		spent.Store(0)
		next := must.Get(Open(t.TempDir()))
		must.Pass(t, next.Fetch(t.Context(), as(pki.Node), pki.Manager, hash, []string{nodeAddress}))
		must.Pass(t, next.Verify(hash))
		return float64(spent.Load()) / float64(pieceCPU+networkCPU) * piece / float64(len(content))
	}
	if part := sentPart(); part > 0.6 {
		t.Errorf("it sent %.2f of the bytes", part)
	}
	damaged := node.latest.get(hash)
	clear(damaged[len(damaged)/2])
	if part := sentPart(); part < 1 {
		t.Errorf("with damaged bytes in memory, it sent only %.2f of the bytes", part)
	}
	node.latest.set("", nil)
	if part := sentPart(); part < 0.99 || node.latest.get(hash) != nil {
		t.Errorf("a node compressed the executable itself, and sent %.2f of the bytes", part)
	}
}

func TestAManagerThatCompressesTooSlowlySendsItAsItIs(t *testing.T) {
	manager, address := source(t)
	hash := must.Get(manager.Put(bytes.NewReader(halfRandom())))
	// The second download must not wait for another try.
	for _, manager.packWithin = range []time.Duration{0, time.Hour} {
		node := must.Get(Open(t.TempDir()))
		must.Pass(t, node.Fetch(t.Context(), as(pki.Node), pki.Manager, hash, []string{address}))
		must.Pass(t, node.Verify(hash))
		if node.latest.get(hash) != nil {
			t.Errorf("with %v to compress it, the executable came compressed", manager.packWithin)
		}
	}
}

func TestASourceOfTheLastReleaseSendsItAsItIs(t *testing.T) {
	content := halfRandom()
	mux, server := rpc.NewMux(), &rpc.Server{Credential: as(pki.Manager).Credential}
	download.Handle(mux, func(ctx context.Context, _ string) (none, error) {
		_, err := rpc.StreamOf(ctx).Write(content)
		return none{}, err
	})
	server.Handle(ReadService, []pki.Role{pki.Node}, mux.Accept)
	listener := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	go func() { _ = server.Serve(listener) }()
	defer server.Close()
	hash := must.Get(Hash(bytes.NewReader(content)))
	node := must.Get(Open(t.TempDir()))
	fetchOver(t, node, change{hash, must.Get(node.Put(bytes.NewReader(content[1:])))}, listener.Addr().String())
}
