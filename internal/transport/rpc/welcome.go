package rpc

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/placewell/placewell/internal/base/release"
	"github.com/placewell/placewell/internal/transport/pki"
)

// welcome learns who has connected and what for. It tells a peer why it is
// turned away, but leaves it to the session to say yes.
func (s *Server) welcome(ctx context.Context, sock *socket) (Peer, *frameReader, binding, error) {
	peer, err := s.identify(sock)
	if err != nil {
		return peer, nil, binding{}, err
	}
	frames := sock.frames()
	h, payload, err := frames.next()
	if err != nil {
		return peer, nil, binding{}, err
	}
	if err := sock.guard(s.Credential); err != nil {
		return peer, nil, binding{}, errors.Join(err, sock.writeFrame(header{kind: kindReply, op: statusRevoked}, []byte(err.Error())))
	}
	var asked hello
	var bound binding
	if h.kind != kindHello || decoding.Unmarshal(payload, &asked) != nil {
		err = errors.New("the first frame is not a greeting")
	} else if asked.Release < oldestRelease(peer.Role == pki.Process || s.Patient) { // A process reaches its own node by a socket pair.
		err = release.MemberError{Name: cmp.Or(peer.Name, "the caller"), Runs: asked.Release}
	} else {
		bound, err = s.admit(ctx, peer, asked)
	}
	if err != nil {
		return peer, nil, binding{}, errors.Join(err, sock.writeFrame(errorFrame(0, err)))
	}
	if err := sock.SetDeadline(time.Time{}); err != nil {
		return peer, nil, binding{}, err
	}
	measured, _ := sock.path()
	sock.release, sock.roundTrip = asked.Release, cmp.Or(asked.RoundTrip, measured)
	if peer.Role != "" {
		newLane(s.Datagrams, sock).join(asked.Lane, false)
	}
	return peer, frames, bound, nil
}

func (s *Server) identify(sock *socket) (Peer, error) {
	peer := Peer{Local: sock.local()}
	if !s.Patient {
		if err := sock.SetDeadline(time.Now().Add(openTimeout)); err != nil {
			return peer, err
		}
	}
	if peer.Local {
		return peer, sock.checkUser()
	}
	if s.Credential == nil {
		return peer, errors.New("a network connection needs a credential")
	}
	if err := sock.startTLS(tls.Server, s.Credential.ServerTLS()); err != nil {
		return peer, err
	}
	peer.Identity = pki.PeerIdentity(sock.secure.ConnectionState())
	return peer, nil
}

func (s *Server) admit(ctx context.Context, peer Peer, asked hello) (binding, error) {
	s.mu.Lock()
	offered, ok := s.services[asked.Service]
	runs := asked.Version == 0 || asked.Version == s.Version || slices.Contains(s.later, asked.Version)
	name := s.name
	s.mu.Unlock()
	switch {
	case asked.Protocol != protocol:
		return binding{}, fmt.Errorf("the server speaks protocol %d, not %d", protocol, asked.Protocol)
	case !ok:
		return binding{}, fmt.Errorf("the server has no service %q", asked.Service)
	case !peer.Local && !slices.Contains(offered.roles, peer.Role):
		return binding{}, fmt.Errorf("service %q is for the roles %q, not %q", asked.Service, offered.roles, peer.Role)
	case asked.Member != "" && name != "" && asked.Member != name:
		return binding{}, fmt.Errorf("the server is %s, not %s", name, asked.Member)
	case !runs:
		return binding{}, fmt.Errorf("the server runs version %d, not %d", s.Version, asked.Version)
	case asked.Incarnation != 0 && asked.Incarnation != s.Incarnation:
		return binding{}, fmt.Errorf("the server is incarnation %x, not %x", s.Incarnation, asked.Incarnation)
	}
	if asked.Cluster.ID != 0 {
		if err := s.Credential.Membership().Admit(peer.Role, asked.Cluster); err != nil {
			return binding{}, err
		}
	}
	peer.Release, peer.Group, peer.Run = asked.Release, asked.Group, asked.Run
	handler := offered.accept(ctx, peer)
	if handler == nil {
		return binding{}, fmt.Errorf("service %q does not take this connection", asked.Service)
	}
	bound := binding{handler: handler, group: peer.Group}
	if !peer.Role.Limited() { // An interceptor would bypass the handler, which limits what the role may do.
		bound.intercept = offered.intercept
	}
	if peer.Role.Operator() && s.Witness != nil {
		bound.witness = func(k *served) error { return s.Witness(k, OperatorCall{peer, asked.Service, k.op, k.request.B}) }
	}
	return bound, nil
}

// binding is what serves the calls of one connection.
type binding struct {
	handler   Handler
	intercept func(Taken) bool    // may be nil
	witness   func(*served) error // may be nil
	group     uint64
}

// GroupOf returns the Target.Group of the connection on which a call arrived. It returns 0 if
// the caller named none, or ctx does not descend from a handler's.
func GroupOf(ctx context.Context) uint64 {
	if k, ok := ctx.Value(servedKey{}).(*served); ok {
		return k.session.group
	}
	return 0
}
