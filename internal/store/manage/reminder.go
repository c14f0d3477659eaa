package manage

import (
	"context"
	"time"

	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/transport/rpc"
)

// Old disks look just like present ones, so only someone outside a shard can tell that all of them have gone
// back. The managers log how far each shard has come, and keep reminding its servers of that.

var (
	// OpRemind gives a server a Reminder.
	OpRemind = rpc.Op[Reminder, Standing](200)
	// OpRecall returns the last Reminder that a server was given, or the zero one. The server passes the request on to the managers.
	OpRecall = rpc.Op[kv.Appeal, Reminder](201)
)

// A Reminder is what the managers know of a shard's history.
type Reminder struct {
	// Seen always names the shard. Its Clock is 0 if they know of no commit.
	Seen kv.Mark
	// Logged is the Seen that would outlast the leading manager.
	Logged kv.Mark `cbor:",omitzero"`
	// Fence is another logged commit from which the rows must descend. It is the latest that a fenced server has given,
	// or that a machine was told of while the managers could not reach the shard.
	Fence kv.Mark `cbor:",omitzero"`
	// Others is the Seen of a few more shards. It is for managers that go back in time together with one of those.
	Others []kv.Mark `cbor:",omitempty"`
	// Generations is for the server's own calls to other shards.
	Generations kv.Generations `cbor:",omitempty"`
	// Lasting means that every later leader of the managers sends reminders too, so the shard may wait for them.
	Lasting bool
	// Recent means that the managers have not gone back in time since they last saw the shard serve, so they have lost no Fence.
	// Managers of v0.9.0 never set it.
	Recent bool `cbor:",omitempty"`
	// Since is a Standing.Stopwatch that the server gave before the managers read Seen. A reminder may lie in a socket for any time.
	Since uint64 `cbor:",omitempty"`
	// Age, in the reply to OpRecall, is the time since then.
	Age time.Duration `cbor:",omitempty"`
	// Told, in that reply, is the latest commit of which the server has told a client, even before it last started.
	Told kv.Testimony `cbor:",omitzero"`
	// Granted is a Bid that the server has made, if the Grantor has granted that.
	Granted Bid `cbor:",omitzero"`
	// Verdict, if set, answers a Doubt that the server has raised.
	Verdict *kv.Verdict `cbor:",omitempty"`
}

// A Standing is a server's reply to a Reminder.
type Standing struct {
	// Mark is that of the server's own last commit.
	kv.Mark
	kv.Appeal
	// Fenced means that the database has dropped a synchronous standby, and the server confirms nothing until the managers have logged Mark.
	Fenced bool `cbor:",omitempty"`
	Bid    Bid  `cbor:",omitzero"`
	// Stopwatch is the server's, for the next Reminder.
	Stopwatch uint64
}

// Remind calls OpRemind at one server.
func (c *Client) Remind(ctx context.Context, address string, reminder Reminder) (Standing, error) {
	return kv.CallServer(ctx, c.Client, address, OpRemind, reminder)
}

// Recall calls OpRecall at one server.
func (c *Client) Recall(ctx context.Context, address string) (Reminder, error) {
	return c.RecallFor(ctx, address, kv.Appeal{})
}

// RecallFor is Recall by a server that may have a doubt.
func (c *Client) RecallFor(ctx context.Context, address string, appeal kv.Appeal) (Reminder, error) {
	return kv.CallServer(ctx, c.Client, address, OpRecall, appeal)
}
