package kv

import (
	"context"
	"errors"
	"fmt"
)

// ErrOtherGeneration ends work of several steps, since what its earlier steps read or wrote may be gone.
var ErrOtherGeneration = errors.New("the store has been restored, reset or recovered meanwhile, so this must be done again")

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
	// Least is what the shard must require of the others before it calls them in this generation.
	Least Generations `cbor:",omitempty"`
}
