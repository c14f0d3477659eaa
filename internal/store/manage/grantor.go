package manage

import (
	"context"
	"sync"
	"time"

	"github.com/placewell/placewell/internal/base/clock"
	"github.com/placewell/placewell/internal/store/kv"
)

// A silent server of a PostgreSQL shard may be dead, or may be serving from another database. So a server needs a lease on
// the database that it uses. It gets one from a roll call that every server answers, or else from the leading manager.

const (
	// DatabaseLease is how long such a lease lasts, from when the server asked for it.
	DatabaseLease = 3 * time.Second
	// DatabaseLeaseOver is how long anyone else waits for it to end, since clocks differ in rate.
	DatabaseLeaseOver = DatabaseLease * 11 / 9
)

// A Bid is a server's request for a lease. The zero value asks for none.
type Bid struct {
	Shard    kv.ShardID
	Database uint64
	// Stopwatch is the server's when it asked.
	Stopwatch uint64
}

// A Grantor grants leases on only one database of a shard at a time. It serves for one term of the leading manager.
type Grantor struct {
	client  *Client
	confirm func(context.Context) error
	began   clock.Time

	mu     sync.Mutex
	grants map[kv.ShardID]grant
}

type grant struct {
	database uint64
	last     clock.Time
}

// NewGrantor returns that of a term that has begun. Confirm must prove that the term still lasts.
func NewGrantor(client *Client, confirm func(context.Context) error) *Grantor {
	return &Grantor{client: client, confirm: confirm, began: clock.Now(), grants: map[kv.ShardID]grant{}}
}

// Answer sends a server its lease, with a reminder, if it may have one.
func (g *Grantor) Answer(ctx context.Context, address string, bid Bid, reminder Reminder) error {
	if bid.Database == 0 || !g.decide(bid, clock.Now()) {
		return nil
	}
	if err := g.confirm(ctx); err != nil {
		return err
	}
	reminder.Granted = bid
	_, err := g.client.Remind(ctx, address, reminder)
	return err
}

func (g *Grantor) decide(bid Bid, now clock.Time) (granted bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	// An earlier leader may have granted any database.
	if held := g.grants[bid.Shard]; held.database != bid.Database && now.Sub(max(held.last, g.began)) < DatabaseLeaseOver {
		return false
	}
	g.grants[bid.Shard] = grant{bid.Database, now}
	return true
}
