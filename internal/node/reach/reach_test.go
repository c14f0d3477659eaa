package reach

import (
	"context"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/testing/bubble"
	"github.com/placewell/placewell/internal/transport/pki"
	"github.com/placewell/placewell/internal/transport/rpc"
)

func startNode(t *testing.T, dialer *rpc.Dialer, incarnation control.Incarnation) (*rpc.Server, control.Contact) {
	server := &rpc.Server{Credential: dialer.Credential, Incarnation: incarnation}
	Serve(server, dialer)
	listener := must.Have(net.Listen("tcp", "127.0.0.1:0"))(t)
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(func() { server.Close() })
	return server, control.Contact{Name: "witness", Address: listener.Addr().String(), Incarnation: incarnation}
}

func TestARoundBlamesTheNodeOnlyOnEvidence(t *testing.T) {
	dialer := &rpc.Dialer{Credential: must.Have(must.Have(pki.NewAuthority())(t).Issue(pki.Node, "n"))(t)}
	own, _ := startNode(t, dialer, 1)
	_, good := startNode(t, dialer, 2)
	_, isolated := startNode(t, &rpc.Dialer{Credential: dialer.Credential, From: "no address"}, 3)
	// Its address has gone to another node.
	gone := control.Contact{Name: "gone", Address: good.Address, Incarnation: 4}
	shunned := gone
	shunned.Unreachable = true
	for name, c := range map[string]struct {
		advertised string // in place of the listener's address
		witnesses  []control.Contact
		want       string
	}{
		"it is alone":                       {advertised: good.Address},
		"it is called back":                 {witnesses: []control.Contact{good}},
		"one of three can call it":          {witnesses: []control.Contact{isolated, gone, good}},
		"its address leads to another node": {advertised: good.Address, witnesses: []control.Contact{good}, want: "witness cannot call it at " + good.Address},
		"its only witness cannot be called": {witnesses: []control.Contact{gone}},
		"two witnesses cannot be called":    {witnesses: []control.Contact{gone, gone}, want: "it cannot call gone"},
		"those are known to be at fault":    {witnesses: []control.Contact{shunned, shunned, gone}},
	} {
		checker := &Checker{Dialer: dialer, Server: own, Listen: func() (net.Listener, string, error) {
			listener := must.Have(net.Listen("tcp", "127.0.0.1:0"))(t)
			if c.advertised != "" {
				return listener, c.advertised, nil
			}
			return listener, listener.Addr().String(), nil
		}}
		// A round that a busy host lets time out says nothing, so it is repeated.
		must.Eventually(t, "the verdict is right when "+name, func() bool {
			problem := must.Have(checker.round(t.Context(), c.witnesses))(t)
			if c.want == "" && problem != "" {
				t.Fatalf("when %s: %s", name, problem)
			}
			return strings.HasPrefix(problem, c.want)
		})
	}
}

// A closedListener accepts nothing.
type closedListener struct{ net.Listener }

func (closedListener) Accept() (net.Conn, error) { return nil, net.ErrClosed }
func (closedListener) Close() error              { return nil }

func TestOnlyFailuresInARowMakeANodeUnreachable(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const script = "xx.xxxx.x." // Each x is a round in which no witness can be called.
		var round int
		var changes []string
		checker := &Checker{
			Dialer: &rpc.Dialer{Network: func(context.Context, string, string) (net.Conn, error) { return nil, net.ErrClosed }},
			Listen: func() (net.Listener, string, error) { return closedListener{}, "", nil },
			Changed: func(problem string) {
				changes = append(changes, script[:round]+":"+problem[:min(len(problem), len("it cannot"))])
			},
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		checker.Run(ctx, func(context.Context) ([]control.Contact, error) {
			round = min(round+1, len(script))
			if script[round-1] == 'x' {
				return make([]control.Contact, 2), nil
			}
			return nil, nil
		})
		if got, want := strings.Join(changes, " "), "xx.xxx:it cannot xx.xxxx.:"; got != want {
			t.Errorf("the verdict changed at %q, want %q", got, want)
		}
	})
}

func TestAWitnessThatCallsBackAtOnceIsTheOnlyOneAsked(t *testing.T) {
	var dials atomic.Int32
	dialer := &rpc.Dialer{Credential: must.Have(must.Have(pki.NewAuthority())(t).Issue(pki.Node, "n"))(t)}
	own, _ := startNode(t, dialer, 1)
	_, good := startNode(t, dialer, 2)
	counting := &rpc.Dialer{Credential: dialer.Credential, Network: func(ctx context.Context, network, address string) (net.Conn, error) {
		dials.Add(1)
		return new(net.Dialer).DialContext(ctx, network, address)
	}}
	checker := &Checker{Dialer: counting, Server: own, Listen: func() (net.Listener, string, error) {
		listener := must.Have(net.Listen("tcp", "127.0.0.1:0"))(t)
		return listener, listener.Addr().String(), nil
	}}
	// On a busy host the first witness may use up its head start.
	must.Eventually(t, "a round asks one witness", func() bool {
		must.Have(checker.round(t.Context(), []control.Contact{good, good, good}))(t)
		return dials.Swap(0) == 1
	})
}
