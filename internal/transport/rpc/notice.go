package rpc

import (
	"context"

	"github.com/placewell/placewell/internal/base/release"
)

// A Notifier sends a connection's client messages that belong to no call; see Target.OnNotice.
// While no call is under way nobody pings, so a notice that is lost may stay so until the next one.
type Notifier struct{ session *session }

// NotifierOf returns that of the connection of a handler's ctx. Its client must have asked for notices.
func NotifierOf(ctx context.Context) Notifier {
	return Notifier{ctx.Value(servedKey{}).(*served).session}
}

// Context ends with the connection.
func (n Notifier) Context() context.Context { return n.session.life }

// Release returns the release of Placewell that the client runs.
func (n Notifier) Release() release.Number { return n.session.out.socket.release }

// TryNotify sends a notice of up to 32 KiB if that needs no wait, and reports whether it did.
func (n Notifier) TryNotify(notice []byte) bool {
	queued, _ := n.session.out.hold(header{kind: kindNotice}, notice)
	n.session.out.Flush()
	return queued
}
