package manage

import (
	"context"
	"errors"

	"github.com/placewell/placewell/internal/base/fanout"
	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/transport/rpc"
)

// OpLastCommit returns the Mark of the last batch that the server itself has committed, once any
// commit that is under way has ended. It needs no database. A server that last saw another shard's rows refuses it.
var OpLastCommit = rpc.Op[struct{}, kv.Mark](46)

// A RollAnswer is what one server has said in a roll call.
type RollAnswer struct {
	// Mark is that of its last commit.
	kv.Mark
	// Database is the one from which it could serve the shard. It is 0 if there is none.
	Database uint64
	// Whole means that it has given both. It then needs a new lease to serve from any other database.
	Whole bool
	// Sure means that it has not restarted since it last used the rows, so no old disk can have given Mark.
	Sure bool
}

// CallRoll returns what each server of a shard has answered when ctx ends.
func (c *Client) CallRoll(ctx context.Context, shard kv.ShardID, servers []string) []RollAnswer {
	answers, _ := fanout.All(servers, func(address string) (answer RollAnswer, _ error) {
		_ = c.Retry(ctx, func() error { return c.askForRoll(ctx, shard, address, &answer) }) // The answer says how whole it is.
		return answer, nil
	})
	return answers
}

// askForRoll asks for the last commit first, since an inspection may wait for a database until ctx ends.
// It asks again afterwards, which also proves that an inspection's error was the server's own, and not the connection's.
func (c *Client) askForRoll(ctx context.Context, shard kv.ShardID, address string, answer *RollAnswer) error {
	conn, err := c.Pool().GetFor(ctx, address, uint64(shard))
	if err != nil {
		return err
	}
	askLastCommit := func() error {
		mark, err := OpLastCommit.Call(ctx, conn, struct{}{})
		if err == nil {
			answer.Mark = mark
		} else if errors.Is(err, outcome.ErrRefused) && ctx.Err() == nil {
			conn.Close() // The next one looks the name up again.
		}
		return err
	}
	if err := askLastCommit(); err != nil {
		return err
	}
	if in, err := OpInspect.Call(ctx, conn, struct{}{}); err == nil && in.Settings.ID() == shard && !in.Stopped {
		answer.Database, answer.Sure = in.Database, !in.Restarted
	}
	err = askLastCommit()
	answer.Whole = err == nil
	return err
}
