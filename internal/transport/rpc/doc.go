// Package rpc is the transport of every link inside a cluster. It carries many
// calls at once over one connection, and it never sends a call twice.
//
// A call ends with the handler's reply or error, with [outcome.ErrRefused] if it
// provably never started, or with [outcome.ErrUnknown]. It is refused if its last
// frame never reached the socket, if the server turned it away, or if a server
// that is shutting down said that it has answered all that it started.
//
// A TCP connection is mutual TLS, which proves cluster and role. A Unix socket
// is plain, and its peer must be the same user. The first frame then names a
// service, and may demand a member's name, a group, a program version and an incarnation,
// since an address proves none of those. A service whose messages change meaning takes a new name.
//
// If both ends of a TCP connection have a [datagram.Port], small batches of frames go as datagrams,
// in order with the rest. Nothing else changes, since the peer still gets every frame once.
//
// # Goroutines
//
// Each end of a connection has one goroutine, which reads and never waits for
// anything else, and takes turns with that of the port. Whoever queues a frame on an idle connection also writes it,
// without blocking; a goroutine is started only when the socket is full or other
// frames keep coming. Handlers run on workers that the server reuses,
// unless the service intercepts its calls.
package rpc

import "time"

const (
	// MaxMessage is the size limit of a request or a reply: the largest value that
	// the codec takes, and room for what a call sends with it.
	MaxMessage = 64<<20 + 128<<10
	// MaxCalls is how many calls one connection may have under way, apart from overdue
	// ones. It is more than a gateway admits, since all of those may be for one process.
	MaxCalls = 1 << 17

	// maxAssembling limits the bytes of a connection's half-received requests.
	maxAssembling = 4 * MaxMessage
	// maxAnonymousCalls limits a peer without a certificate, whose requests must
	// also fit one frame.
	maxAnonymousCalls = 4

	// openTimeout bounds connecting, TLS and the greeting together.
	openTimeout = 10 * time.Second
	// linger is how long one end waits for the other's last frames.
	linger = 2 * time.Second
)
