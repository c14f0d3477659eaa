package manage

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/placewell/placewell/internal/base/fanout"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/transport/rpc"
)

// OpHeat has a server count the operations that reach it for HeatPeriod.
var OpHeat = rpc.Op[struct{}, Heat](61)

const (
	// HeatPeriod is how long operations are counted.
	HeatPeriod = time.Second
	// hotSlots is how many slots a Heat lists.
	hotSlots = 5
)

// Heat is a count of operations, with the slots that had the most.
type Heat struct {
	Operations int       `json:"operations"`
	Hottest    []HotSlot `json:"hottest"`
}

// A HotSlot counts one slot's operations. Space and Name are those of the last one's key, which is likely the busiest.
type HotSlot struct {
	Slot       int    `json:"slot"`
	Operations int    `json:"operations"`
	Space      []byte `json:"-" cbor:"Space"`
	Name       []byte `json:"-" cbor:"Name"`
}

// Hottest returns the slots with the most operations, in order.
func Hottest(slots map[int]HotSlot) []HotSlot {
	sorted := slices.SortedFunc(maps.Values(slots), func(a, b HotSlot) int { return cmp.Or(b.Operations-a.Operations, a.Slot-b.Slot) })
	return sorted[:min(len(sorted), hotSlots)]
}

// Heat adds up the counts of a shard's servers. It fails only if none answers.
func (c *Client) Heat(ctx context.Context, servers []string) (sum Heat, _ error) {
	ctx, cancel := context.WithTimeout(ctx, HeatPeriod+inspectFor)
	defer cancel()
	counts, failures := fanout.All(servers, func(address string) (Heat, error) { return kv.CallServer(ctx, c.Client, address, OpHeat, struct{}{}) })
	if !slices.Contains(failures, nil) {
		return sum, cmp.Or(failures...)
	}
	slots := map[int]HotSlot{}
	for _, count := range counts {
		sum.Operations += count.Operations
		for _, hot := range count.Hottest {
			hot.Operations += slots[hot.Slot].Operations
			slots[hot.Slot] = hot
		}
	}
	sum.Hottest = Hottest(slots)
	return sum, nil
}
