package kv

import (
	"context"
	"time"

	"github.com/placewell/placewell/internal/transport/rpc"
)

// A client that cannot reach a shard's leader goes through a follower that can. The
// follower sends each call on once and unchanged, and returns its outcome. So tickets
// and the version fence work from end to end, as they do on a direct connection.

// These bits are added to an operation's number.
const (
	// ToLeader asks a follower to forward the call.
	ToLeader uint16 = 1 << 15
	// FromFollower marks an OpGet or an OpSwap that was forwarded.
	FromFollower uint16 = 1 << 14
)

const (
	// ForwardAfter is how long a search waits before it asks for forwarding too. By
	// then a leader that is lost to everyone has usually been replaced.
	ForwardAfter = 300 * time.Millisecond
	// A client that is being forwarded looks for the leader again after as long as it has
	// been, and at least every retryDirectEvery. Most cuts are short.
	retryDirectEvery = 2 * time.Second
)

// A path is a connection that leads to a shard's serving member.
type path struct {
	conn *rpc.Conn
	// server is the address at which conn ends.
	server string
	// via is ToLeader if conn ends at a follower, and otherwise 0.
	via uint16

	// retryAt is when to look for a direct path, if via is set.
	found, retryAt time.Time
	description    Description
}

// Call is Conn.Call at the serving member.
func (p *path) Call(ctx context.Context, op uint16, request, reply []byte) ([]byte, error) {
	return p.conn.Call(ctx, op|p.via, request, reply)
}

// takesPosts reports whether the path leads straight to a leader that has OpPost.
func (p *path) takesPosts() bool {
	return p.via == 0 && p.description.Receipts
}

// Forwarded returns op as a follower forwards it.
func Forwarded[Req, Resp any](op rpc.Op[Req, Resp]) rpc.Op[Req, Resp] {
	return op | rpc.Op[Req, Resp](ToLeader)
}

// callOn is Op.Call at the serving member.
func callOn[Req, Resp any](ctx context.Context, p *path, op rpc.Op[Req, Resp], request Req) (Resp, error) {
	return (op | rpc.Op[Req, Resp](p.via)).Call(ctx, p.conn, request)
}
