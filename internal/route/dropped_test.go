package route

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/testing/bubble"
	"github.com/placewell/placewell/internal/transport/pki"
	"github.com/placewell/placewell/internal/transport/rpc"
)

// A pausable is a router's only peer, in simulated time. It answers pings, but no call.
type pausable struct {
	router *Router
	peer   control.Peer
	slow   atomic.Value
}

func newPausable(t *testing.T) *pausable {
	server := &rpc.Server{Version: 1, Incarnation: serial.Add(1)}
	server.Handle(Service, []pki.Role{pki.Process}, func(context.Context, rpc.Peer) rpc.Handler {
		return func(ctx context.Context, _ uint16, _, _ []byte) ([]byte, error) {
			<-ctx.Done()
			return nil, ctx.Err()
		}
	})
	p := &pausable{peer: control.Peer{Machine: "peer", Address: "peer:1", Incarnation: server.Incarnation}}
	network := func(context.Context, string, string) (net.Conn, error) {
		near, far := net.Pipe()
		go server.ServeConn(slowConn{far, slowListener{machine: p.peer.Machine, slow: &p.slow}})
		return near, nil
	}
	p.router = New(Config{Dialer: &rpc.Dialer{Network: network}, Version: 1, Program: testProgram, Machine: "caller", Self: 1 << 40})
	t.Cleanup(func() {
		p.slow.Store("")
		p.router.Close()
		must.Pass(t, server.Close())
		time.Sleep(lingerTime)
	})
	p.list(p.peer)
	awaitLinks(t, p.router)
	return p
}

func (p *pausable) list(peers ...control.Peer) {
	p.router.Update(testRoutes, &control.Peers{ByShape: [][]control.Peer{nil, peers, nil}})
}

func TestOnlyASilenceInWhichThePeerIsDroppedIsCutShort(t *testing.T) {
	const step, usualTimeout = 200 * time.Millisecond, 8 * time.Second
	// A c calls the peer, a p pauses it, a d drops it, an l lists it again, and a space lets a step pass.
	for script, want := range map[string]time.Duration{
		"pc":       usualTimeout,
		"pc     d": droppedPeerTimeout,
		"pc d":     droppedPeerTimeout, // The router has yet to notice the silence.
		"c d    p": usualTimeout,
		"dlpc":     usualTimeout,
	} {
		bubble.Test(t, func(t *testing.T) {
			p, ended := newPausable(t), make(chan error)
			var paused time.Time
			for _, action := range script {
				switch action {
				case 'c':
					go func() {
						_, err := call(t.Context(), p.router, toBack)
						ended <- err
					}()
				case 'p':
					p.slow.Store(p.peer.Machine)
					paused = time.Now()
				case 'd':
					p.list()
				case 'l':
					p.list(p.peer)
				default:
					time.Sleep(step)
				}
			}
			err := <-ended
			if took := time.Since(paused); !errors.Is(err, outcome.ErrUnknown) || took.Round(time.Second) != want {
				t.Errorf("%q: the call gave %v after %v, want an unknown outcome after %v", script, err, took, want)
			}
		})
	}
}
