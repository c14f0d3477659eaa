package store

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/shard"
)

const (
	// followRest gives followers a third of one core, however many there are. Other scans cannot hold them up.
	followRest = 2
	// followScanBytes is the size of a reply from which it starts no further scan.
	followScanBytes = 1 << 20
	// maxFollowings is how many tables one call may name.
	maxFollowings = 64
)

// follow serves kv.OpFollow.
func (s *server) follow(ctx context.Context, tables []kv.Following) ([]kv.Followed, error) {
	if len(tables) > maxFollowings || slices.ContainsFunc(tables, func(t kv.Following) bool { return !kv.IsTable(t.Table) }) {
		return nil, fmt.Errorf("only up to %d tables can be followed, and no other space", maxFollowings)
	}
	for {
		replies, err := s.readFollowed(ctx, tables)
		if err != nil || len(replies) == len(tables) {
			return replies, err
		}
		var rejected error
		if err := s.change(ctx, func(b *shard.Batch) { rejected = b.Follow(tables[len(replies)].Table) }); cmp.Or(err, rejected) != nil {
			return nil, refusal(cmp.Or(err, rejected))
		}
	}
}

// readFollowed stops at the first table that shard.View.NeedsFollow.
func (s *server) readFollowed(ctx context.Context, tables []kv.Following) (replies []kv.Followed, _ error) {
	var failure error
	err := s.followTurn.take(ctx, func() (rest time.Duration) {
		failure = s.viewRecords(ctx, nil, func(v *shard.View) {
			began, scanned := time.Now(), 0
			for _, table := range tables {
				if v.NeedsFollow(table.Table) {
					break
				}
				if scanned >= followScanBytes {
					table.Scan = nil
				}
				reply := v.Followed(table)
				replies, scanned = append(replies, reply), scanned+len(reply.Rows)
			}
			rest = min(followRest*time.Since(began), longestListRest)
		})
		return rest
	})
	return replies, cmp.Or(err, failure)
}
