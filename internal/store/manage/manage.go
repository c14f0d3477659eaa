// Package manage has what operators, managers and the store's own servers do to shards: inspect them, set them up, move their
// slots and leaders, back them up, and restore them. Package kv has what a program does, and a program does not link this one.
package manage

import (
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/transport/rpc"
)

// A Client is a program's client with those tools.
type Client struct{ *kv.Client }

// NewClient is as kv.NewClient.
func NewClient(dialer *rpc.Dialer, incarnation uint64) *Client {
	return &Client{kv.NewClient(dialer, incarnation)}
}
