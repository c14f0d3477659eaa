package trial

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/placewell/placewell/internal/trial/check"
	"github.com/placewell/placewell/internal/trial/counter"
)

const (
	maxReadBack = 60_000
	readAtOnce  = 100
)

// sample returns every record, or else a third each of the hottest, of those
// that a request may or may not have changed, and of any others.
func sample(records map[check.Record][]counter.Op) []check.Record {
	if len(records) <= maxReadBack {
		return slices.Collect(maps.Keys(records))
	}
	type sized struct {
		check.Record
		ops int
	}
	all, chosen := make([]sized, 0, len(records)), map[check.Record]bool{}
	for r, ops := range records { // in random order
		all = append(all, sized{r, len(ops)})
		if len(chosen) < maxReadBack/3 && (len(ops) == 0 || slices.ContainsFunc(ops, func(op counter.Op) bool { return op.Kind == counter.Maybe })) {
			chosen[r] = true
		}
	}
	others := slices.Clone(all[:maxReadBack])
	slices.SortFunc(all, func(a, b sized) int { return cmp.Compare(b.ops, a.ops) })
	for _, r := range slices.Concat(all[:maxReadBack/3], others) {
		if len(chosen) < maxReadBack {
			chosen[r.Record] = true
		}
	}
	return slices.Collect(maps.Keys(chosen))
}

// readBack reads records once the traffic has ended. Each read is one more
// operation on its record, so an update that was lost makes it not linearizable.
func (s *stage) readBack(ctx context.Context, e *check.Evidence) *check.Evidence {
	t, client := &s.timeline, s.client
	if t.Beyond != "" {
		return check.NewEvidence()
	}
	s.say("reading records back")
	byTable := map[string][]string{}
	for _, r := range sample(e.Records) {
		byTable[r.Table] = append(byTable[r.Table], r.Key)
	}
	var mu sync.Mutex
	reads := check.NewEvidence()
	g, ctx := errgroup.WithContext(ctx)
	g.SetLimit(max(4, len(client.Gateways())/20))
	for table, all := range byTable {
		for keys := range slices.Chunk(all, readAtOnce) {
			g.Go(func() error {
				if ctx.Err() != nil {
					return ctx.Err()
				}
				ctx, cancel := context.WithTimeout(ctx, check.Recovery)
				defer cancel()
				counts, a, err := client.Read(ctx, table, keys)
				if err != nil {
					return err
				}
				mu.Lock()
				defer mu.Unlock()
				for i, key := range keys {
					reads.Records[check.Record{Table: table, Key: key}] = []counter.Op{
						{Kind: counter.Read, Count: counts[i], Start: a.Sent, End: a.Ended},
					}
				}
				return nil
			})
		}
	}
	if err := g.Wait(); err != nil {
		t.Unrecovered = append(t.Unrecovered, "records could not be read back: "+err.Error())
	}
	return reads
}
