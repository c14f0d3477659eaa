package rpc

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"strings"
	"time"

	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/base/release"
	"github.com/placewell/placewell/internal/transport/datagram"
	"github.com/placewell/placewell/internal/transport/pki"
)

// protocol is the version of the frames and the greeting.
const protocol = 1

// hello is the client's first frame.
type hello struct {
	Protocol             int
	Service              string
	Version, Incarnation uint64
	// Member and Group are the Target's.
	Member string `cbor:",omitempty"`
	Group  uint64 `cbor:",omitempty"`
	// Run is the Dialer's.
	Run uint64 `cbor:",omitempty"`
	// Cluster is the client's, unless it is not known.
	Cluster pki.Cluster `cbor:",omitzero"`
	// Release is the client's. The server gives its own as the number of its reply.
	Release release.Number
	// Lane offers datagrams. The server accepts with an offer of its own, as its reply.
	Lane []byte `cbor:",omitempty"`
	// RoundTrip is what the client has measured. The server cannot, since the client acknowledges
	// each step only with the next.
	RoundTrip time.Duration `cbor:",omitempty"`
}

// Release returns the release of Placewell that the server runs.
func (c *Conn) Release() release.Number { return c.out.socket.release }

// Server returns what the server's certificate proves. It is zero for a local one.
func (c *Conn) Server() pki.Identity {
	if secure := c.out.socket.secure; secure != nil {
		return pki.PeerIdentity(secure.ConnectionState())
	}
	return pki.Identity{}
}

// Target says what must be at the other end of a connection.
type Target struct {
	// Role is checked on TCP, where a certificate proves it.
	Role    pki.Role
	Service string
	// Version and Incarnation must be the server's, unless they are 0.
	Version, Incarnation uint64
	// ByName says that the address which is dialled is also a member's name. A server with another
	// name refuses the connection, so a name that still leads to a former IP address reaches nobody.
	ByName bool
	// Group names the group that the calls are meant for. The service checks it; see [GroupOf].
	Group uint64
	// AnyCluster reaches a server of any pki.Cluster. The caller must then ask which one it is in.
	AnyCluster bool
	// Patience overrides the dialer's. A long GiveUp also lengthens the wait for the greeting's answer.
	Patience Patience
	// OnNotice, if set, takes what a [Notifier] sends. It must not wait for anything, or keep the bytes.
	OnNotice func(notice []byte)

	member string // the address that was dialled, if ByName is set
}

// Dialer opens connections. The zero value can open only local ones.
type Dialer struct {
	Credential *pki.Credential
	// From is the local IP address of TCP connections within its family, or empty for any.
	From     string
	Patience Patience
	// Datagrams, if set, carries the small messages to servers that have such a port too.
	Datagrams *datagram.Port
	// Run, if set, is a random number that tells servers which connections belong to one operator's command.
	Run uint64
	// Network, if set, opens connections in place of the system. Simulations and tunnels set it.
	Network func(ctx context.Context, network, address string) (net.Conn, error)
}

// Dial connects to "host:port", or to the abstract Unix socket "@name". Only the
// opening is bound to ctx. Every error is a refusal.
func (d *Dialer) Dial(ctx context.Context, address string, target Target) (*Conn, error) {
	conn, err := d.Reach(ctx, address)
	if err != nil {
		return nil, err
	}
	if target.ByName {
		target.member = address
	}
	return d.Connect(ctx, conn, target)
}

// Reach is the first half of Dial: it opens a connection, and sends nothing on it.
func (d *Dialer) Reach(ctx context.Context, address string) (net.Conn, error) {
	network := "tcp"
	if strings.HasPrefix(address, "@") {
		network = "unix"
	}
	var conn net.Conn
	from, err := netip.ParseAddr(d.From)
	switch {
	case err != nil && d.From != "":
		err = fmt.Errorf("cannot dial from %q, which is not an IP address", d.From)
	case d.Network != nil:
		conn, err = d.Network(ctx, network, address)
	case network == "unix":
		conn, err = (&net.Dialer{Timeout: openTimeout}).DialContext(ctx, network, address)
	default:
		conn, err = names.dial(ctx, from, address)
	}
	if err != nil {
		return nil, outcome.Refused("%w", err)
	}
	return conn, nil
}

// Connect is Dial on a connection that exists already, and which it takes over.
func (d *Dialer) Connect(ctx context.Context, conn net.Conn, target Target) (*Conn, error) {
	s := newSocket(conn)
	stop := context.AfterFunc(ctx, func() { s.Close() })
	lane := newLane(d.Datagrams, s)
	frames, accepted, err := d.greet(s, target, lane.offer())
	if !stop() {
		err = ctx.Err()
	}
	if err != nil {
		s.Close()
		lane.close()
		return nil, outcome.Refused("connect to %s at %s: %w", target.Service, s.RemoteAddr(), nameBlank(err))
	}
	s.incarnation = target.Incarnation
	lane.join(accepted, true)
	c := newConn(s, frames, target.Patience.or(d.Patience).or(defaultPatience), target.OnNotice)
	if s.lane != nil {
		c.out.sendAcknowledgement() // This opens the lane now. A new version first uses all of its links at the cut.
	}
	return c, nil
}

func (d *Dialer) greet(s *socket, target Target, offer []byte) (_ *frameReader, accepted []byte, _ error) {
	err := s.SetDeadline(time.Now().Add(max(openTimeout, target.Patience.GiveUp)))
	switch {
	case err != nil:
	case s.local():
		err = s.checkUser()
	case d.Credential == nil:
		err = errors.New("a network connection needs a credential")
	default:
		err = s.startTLS(tls.Client, d.Credential.ClientTLS(target.Role))
	}
	if err != nil {
		return nil, nil, err
	}
	if err := s.guard(d.Credential); err != nil {
		// This must not match pki.ErrRevoked, which tells a caller that its own certificate is revoked.
		return nil, nil, errors.New(err.Error())
	}
	s.roundTrip, _ = s.path()
	var cluster pki.Cluster
	if !target.AnyCluster {
		cluster = d.Credential.Membership().Cluster()
	}
	greeting, err := encoding.Marshal(hello{
		Protocol: protocol, Service: target.Service, Version: target.Version, Incarnation: target.Incarnation,
		Member: target.member, Group: target.Group, Run: d.Run, Cluster: cluster, Release: release.Current, Lane: offer, RoundTrip: s.roundTrip,
	})
	if err != nil {
		return nil, nil, err
	}
	if err := s.writeFrame(header{kind: kindHello}, greeting); err != nil {
		return nil, nil, err
	}
	frames := s.frames()
	h, payload, err := frames.next()
	switch {
	case err != nil:
		return nil, nil, err
	case h.kind != kindReply:
		return nil, nil, fmt.Errorf("the greeting was answered by a frame of kind %d", h.kind)
	case h.op == statusRevoked:
		return nil, nil, &Error{Text: string(payload), status: statusRevoked}
	case h.op != statusOK:
		return nil, nil, &Error{Text: string(payload), status: statusFailed}
	}
	if s.release = release.Number(h.number); s.release < oldestRelease(target.Role == pki.Process) {
		return nil, nil, release.MemberError{Name: "the server", Runs: s.release}
	}
	return frames, payload, s.SetDeadline(time.Time{})
}
