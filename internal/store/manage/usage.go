package manage

import (
	"context"
	"time"

	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/transport/rpc"
)

// UsagePeriod is how long a server measures its usage for.
const UsagePeriod = time.Second

var (
	// OpUsage measures for UsagePeriod. Any server of an embedded shard answers it.
	OpUsage = rpc.Op[struct{}, Usage](35)
	// OpHandOver asks a leader to hand over to the member with the given address. It does
	// not wait for that, and is refused if the member cannot take over at once.
	OpHandOver = rpc.Op[string, struct{}](36)
	// OpAvoid asks a leader to commit through other followers than the given ones for a few seconds, if it can.
	OpAvoid = rpc.Op[[]string, struct{}](57)
)

// Usage is what a server and its host have to spare.
type Usage struct {
	// CanLead means that it counts in its group's quorum, and has room on its disk.
	Leading, CanLead bool
	// Cores is how many the server may run on, and Busy is the share of their time that was
	// not idle, whoever took it. Own is how many of them the server used.
	Cores     int
	Busy, Own float64
	// Stalled is the share of the time in which the server was kept from running.
	Stalled float64
	// RoundTrip is as in replica.Status.
	RoundTrip time.Duration `cbor:",omitempty"`
}

// Usage asks one server for its usage.
func (c *Client) Usage(ctx context.Context, address string) (Usage, error) {
	return kv.CallServer(ctx, c.Client, address, OpUsage, struct{}{})
}

// Avoid tells the leader of a shard which of its followers should send no receipts.
func (c *Client) Avoid(ctx context.Context, leader string, followers []string) error {
	_, err := kv.CallServer(ctx, c.Client, leader, OpAvoid, followers)
	return err
}

// HandOver asks the leader of a shard to hand over to another of its servers.
func (c *Client) HandOver(ctx context.Context, leader, successor string) error {
	_, err := kv.CallServer(ctx, c.Client, leader, OpHandOver, successor)
	return err
}
