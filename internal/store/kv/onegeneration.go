package kv

import (
	"context"
	"errors"
	"fmt"
)

// ErrOtherGeneration ends work of several steps, since what its earlier steps read or wrote may be gone.
var ErrOtherGeneration = errors.New("the store has been restored, reset or recovered meanwhile, so this must be done again")

// KeepToGeneration notes the store's generation. It returns a function that fails unless every shard still serves in that one.
func (c *Client) KeepToGeneration(ctx context.Context) (check func(context.Context) error, _ error) {
	first, err := c.generation(ctx)
	return func(ctx context.Context) error {
		now, err := c.generation(ctx)
		if err == nil && now != first {
			return ErrOtherGeneration
		}
		return err
	}, err
}

func (c *Client) generation(ctx context.Context) (latest uint64, _ error) {
	m := c.Map()
	if m == nil {
		return 0, errNoShards
	}
	topology := awaitAnswers(ctx, m, c.Inspector(ctx))
	for _, problem := range []string{topology.Fault(), topology.Silence()} {
		if problem != "" {
			return 0, errors.New(problem)
		}
	}
	for _, in := range topology.Shards {
		latest = max(latest, in.Settings.Generation)
	}
	return latest, nil
}

// A scanStart says where a scan read its first page, and what that shard gave as its ListedIn. The zero value precedes that page.
type scanStart struct {
	slot     int
	listedIn uint64
}

// ListedIn returns the Revision of an answer to OpList that was read in a generation. It is never 0.
func ListedIn(generation uint64) uint64 { return generation + 1 }

// checkScan fails if the shard of a scan's first page has left its generation. Other shards may differ from it
// without that, if a command was interrupted before it had put them all in its generation.
func (c *Client) checkScan(ctx context.Context, from Listing, listedIn uint64) (scanStart, error) {
	start := from.start
	if start.listedIn == 0 {
		return scanStart{from.Slot, listedIn}, nil
	}
	if listedIn == start.listedIn {
		return start, nil
	}
	again, err := c.list(ctx, Listing{From: Key{Space: from.From.Space}, Slot: start.slot})
	if err == nil && again.Revision != start.listedIn {
		err = fmt.Errorf("store: %w", ErrOtherGeneration)
	}
	return start, err
}
