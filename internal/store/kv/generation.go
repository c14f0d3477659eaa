package kv

import (
	"context"
	"fmt"

	"github.com/placewell/placewell/internal/transport/rpc"
)

// A shard goes back in time only by a command that the managers log. One that finds that it has gone
// back stops, and serves again only in a new generation of the store, which every other shard has
// entered first. Nothing that vouches for a write outlasts its generation:
//
//   - The generation's number is a new version floor, so no process that may remember a lost write can write again.
//   - Each record with a TrimAfter, as the ledger's have, is trimmed and has a new revision.
//   - A write that is in doubt is Outdated.
//   - A step of a move is void.

// OpBegin puts a shard in a generation, and reports whether it serves. It is harmless to repeat.
var OpBegin = rpc.Op[Generation, bool](47)

// A Generation is a stretch of the store's history in which no shard has lost a write. The first has the number 0.
type Generation struct {
	// Number is a version above all that have run, and below all that will.
	Number uint64
	// Began is the date by the managers' clock. It tells which tasks are older, even those from another cluster's backup.
	Began Instant
	// Map is the managers'.
	Map *Map
	// Resume lets a shard that has stopped serve again.
	Resume bool
}

// Begin puts the given shards in a generation. Those that have stopped come last, so that none
// of them serves while another shard may still replay the answer to a write that it has lost.
// It fails at a stopped shard for which mayResume is false.
func (c *Client) Begin(ctx context.Context, next Generation, shards []int, mayResume func(shard int) bool) error {
	var stopped []int
	for _, shard := range shards {
		serves, err := callShard(ctx, c, shard, OpBegin, next)
		if err != nil {
			return err
		}
		if !serves && !mayResume(shard) {
			return fmt.Errorf("shard %d has just stopped; %s", shard+1, AfterStop)
		}
		if !serves {
			stopped = append(stopped, shard)
		}
	}
	next.Resume = true
	for _, shard := range stopped {
		serves, err := callShard(ctx, c, shard, OpBegin, next)
		if err != nil {
			return err
		}
		if !serves {
			return fmt.Errorf("shard %d has gone back again meanwhile; see `placewell status`", shard+1)
		}
	}
	return nil
}

// AfterStop tells an operator what can be done about a shard that has stopped.
const AfterStop = "if its present rows are the ones to keep, run `placewell shard resume --accept-data-loss`"

// Predates reports whether a shard's rows are from before a move that has ended in m. Such a shard would
// serve keys whose records are on another by now. Every shard hears of a layout before its move ends.
func (s Settings) Predates(m *Map) bool {
	missed := m.Layout() - s.Map.Layout()
	return missed > 1 || missed == 1 && (!m.Moving || !s.Settled)
}
