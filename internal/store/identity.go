package store

import (
	"cmp"
	"context"

	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/store/engine"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/shard"
	"github.com/placewell/placewell/internal/transport/rpc"
)

// A server does no work that was meant for another shard. Rows are reached only through view and
// through batches, and both call checkShard with the rows that the work would use. So an operation
// needs no check of its own, and a database that is exchanged under a running server is noticed too.

// checkShard refuses a call that names another shard than v shows. Empty rows pass, since they own no
// slot and take no record until they are set up. So does the server's own work, whose ctx is no call's.
func checkShard(ctx context.Context, v *shard.View) error { return checkID(ctx, v.Settings().ID()) }

func checkID(ctx context.Context, held kv.ShardID) error {
	switch named := kv.ShardID(rpc.GroupOf(ctx)); {
	case named == kv.ServerOnly:
		return outcome.Refused("the call names no shard")
	case named != kv.Unnamed && held != kv.Unnamed && named != held:
		return outcome.Refused("this server holds %v, and the call is for %v", held, named)
	}
	return nil
}

// view runs read on the latest state, if that is of the shard which ctx's call names. Its error is a refusal.
func (s *server) view(ctx context.Context, requests []*kv.Request, read func(*shard.View)) error {
	var misdirected error
	err := s.viewAnyShard(ctx, requests, func(v *shard.View) {
		if misdirected = checkShard(ctx, v); misdirected == nil {
			read(v)
		}
	})
	return cmp.Or(err, misdirected)
}

// viewAnyShard is view without the check. It is only for replies that say which shard the server holds.
func (s *server) viewAnyShard(ctx context.Context, requests []*kv.Request, read func(*shard.View)) error {
	ctx, cancel := context.WithTimeout(ctx, s.transactionLimit())
	defer cancel()
	return refusal(s.engine.View(ctx, func(reader engine.Reader) error {
		v := shard.NewView(reader, requests)
		s.witness(v)
		read(v)
		return v.Err()
	}))
}
