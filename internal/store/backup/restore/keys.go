package restore

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/placewell/placewell/internal/store/backup/archive"
	"github.com/placewell/placewell/internal/store/engine/embedded"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/manage"
	"github.com/placewell/placewell/internal/store/shard"
)

// A request that ran after the instant of a restore may have done what no restore undoes, such as charge a
// card. So its key is kept, and a retry is told that the outcome is unknown. That takes all the log after the instant.

// keysAtOnce is how many keys are loaded in one batch.
const keysAtOnce = 4096

// ErrLoss marks a backup that lacks some commits after the instant of a restore.
var ErrLoss = errors.New("a request that ran then would run again if it were retried; to restore all the same, add --accept-data-loss")

// isShipping reports whether a shard is adding to the chain.
func isShipping(topology *manage.Topology, c *archive.Chain) bool {
	return slices.ContainsFunc(topology.Shards, func(in kv.Inspection) bool { return in.Backup.Chain == c.Name && in.Backup.Problem == "" })
}

// checkLoss fails if the backup lacks commits after at, apart from the last ones of chains that will be closed.
func (r *Store) checkLoss(catalog archive.Catalog, at kv.Instant, willClose func(*archive.Chain) bool) error {
	for _, c := range catalog {
		_, gaps := c.After(at)
		switch end := c.End(); {
		case r.AcceptLoss || end.Instant < at:
		case gaps:
			return fmt.Errorf("the backup of shard %d has a gap after %v, and %w", c.Shard+1, at, ErrLoss)
		case end.State == archive.Serving && !willClose(c):
			return fmt.Errorf("whatever shard %d wrote after %v was never backed up, and %w", c.Shard+1, end.Instant, ErrLoss)
		}
	}
	return nil
}

// accountsFor reports whether the store knows all that followed a chain's stop. Either a shard still has its log, or that shard
// has returned to the disks of an earlier chain, and serves in the generation which to resume the stopped one would have ended.
func accountsFor(topology *manage.Topology, catalog archive.Catalog, c *archive.Chain) bool {
	return slices.ContainsFunc(topology.Shards, func(in kv.Inspection) bool {
		earlier := func(own *archive.Chain) bool {
			return own.Name == in.Backup.Chain && own.Store == c.Store && own.Shard == c.Shard && len(own.Runs) > 0 && own.Runs[0][0].Instant <= c.End().Instant
		}
		return in.Backup.Chain == c.Name || in.Serves() && c.EndsIn(in.Settings.Generation) && slices.ContainsFunc(catalog, earlier)
	})
}

// checkStops fails if a chain ends with a stop, and nothing shows that its shard was not resumed afterwards.
func checkStops(catalog archive.Catalog, at kv.Instant, topology *manage.Topology) error {
	for _, c := range catalog {
		if end := c.End(); end.State == archive.Stopped && end.Instant >= at && !c.Retired() && !accountsFor(topology, catalog, c) {
			return fmt.Errorf("shard %d may have served again after its backup ended at %v, and %w", c.Shard+1, end.Instant, ErrLoss)
		}
	}
	return nil
}

// checkSuccessors fails if an earlier restore replaced a shard, and the new one may have served and been lost without shipping anything.
func (r *Store) checkSuccessors(ctx context.Context, catalog archive.Catalog, topology *manage.Topology) error {
	for _, c := range catalog {
		follows := func(next *archive.Chain) bool { return next.Shard == c.Shard && next.End().Instant > c.End().Instant }
		answers := c.Store == topology.Map.Store() && c.Shard < len(topology.Shards) && topology.Shards[c.Shard].Restore.Attempt != 0
		if !c.Retired() || answers || slices.ContainsFunc(catalog, follows) {
			continue
		}
		if unfinished, err := r.Managers.Restoring(ctx); unfinished || err != nil {
			return err
		}
		return fmt.Errorf("whatever shard %d wrote after its restore at %v was never backed up, and %w", c.Shard+1, c.End().Instant, ErrLoss)
	}
	return nil
}

// checkShipped fails if a shard has, or had, writes of which no chain tells.
func checkShipped(catalog archive.Catalog, topology *manage.Topology) error {
	ofStore := func(c *archive.Chain) bool { return c.Store == topology.Map.Store() }
	for _, i := range topology.Map.Present() {
		in := topology.Shards[i]
		written := in.Answered() && in.Used
		covers := func(c *archive.Chain) bool {
			if written {
				return c.Name == in.Backup.Chain && (in.Stopped || isShipping(topology, c))
			}
			return ofStore(c) && c.Shard == i
		}
		if (written || slices.ContainsFunc(catalog, ofStore)) && !slices.ContainsFunc(catalog, covers) {
			return fmt.Errorf("the last writes of shard %d were never backed up, and %w", i+1, ErrLoss)
		}
	}
	return nil
}

// checkLaterChains fails unless each chain that began after at did so before any client had written to its shard.
func (r *Store) checkLaterChains(ctx context.Context, catalog archive.Catalog, at kv.Instant) error {
	for _, c := range catalog {
		if c.End().Last == 0 || c.Runs[0][0].Instant <= at || len(c.Bases) > 0 && c.Bases[0].Instant <= at {
			continue
		}
		err := r.From.ReadLog(ctx, c.Name, c.Runs[0][:1], func(commands [][]byte) error {
			if !slices.ContainsFunc(commands, leavesUnused) {
				return fmt.Errorf("the backup lacks the first writes of shard %d, up to %v, and %w", c.Shard+1, c.Runs[0][0].Instant, ErrLoss)
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func leavesUnused(encoded []byte) bool {
	command, err := embedded.ParseCommand(encoded)
	return err == nil && !shard.UsedIn(command.Rows)
}

// keepLaterKeys adds to the copies each record of space that was written after their instant, and has not expired since.
// It also moves their time on to the end of the backup. A second call reads only what is new.
func (p *Past) keepLaterKeys(ctx context.Context, catalog archive.Catalog, m *kv.Map, space string) error {
	end := p.now
	for _, c := range catalog {
		end = max(end, c.End().Instant)
	}
	for _, i := range m.Present() {
		if err := p.copies[i].change(func(b *shard.Batch) error { b.Reach(p.now, end); return nil }); err != nil {
			return err
		}
	}
	p.now = end
	reading, ctx := errgroup.WithContext(ctx)
	for _, c := range catalog {
		log, _ := c.After(max(p.At, p.keysTo[c.Name]))
		p.keysTo[c.Name] = c.End().Instant
		reading.Go(func() error {
			return p.readLaterLog(ctx, c.Name, log, func(commands [][]byte) error { return p.keepKeysIn(commands, m, space) })
		})
	}
	return reading.Wait()
}

func (p *Past) keepKeysIn(commands [][]byte, m *kv.Map, space string) error {
	var keys []kv.Entry
	var floor uint64
	for _, encoded := range commands {
		command, err := embedded.ParseCommand(encoded)
		if written := shard.InstantIn(command.Rows); err == nil && written > p.At {
			floor = max(floor, shard.FloorIn(command.Rows))
			keys, err = shard.WrittenIn(keys, command.Rows, space, max(p.now.Time().Sub(written.Time()), 0))
		}
		if err != nil {
			return err
		}
	}
	for part := range slices.Chunk(keys, keysAtOnce) {
		if err := p.load(m, &kv.Page{Next: kv.Listing{From: kv.Key{Space: space}}, Entries: part}); err != nil {
			return err
		}
	}
	// The generation that follows is above every shard's floor, so one shard is enough to keep it from falling.
	return p.copies[m.Present()[0]].change(func(b *shard.Batch) error { return b.Configure(kv.Settings{Floor: floor}) })
}

// CheckNothingLost fails if a file would take the place of records that the store has lost, or that an interrupted restore
// has brought back. Nobody can tell what a lost shard wrote last, so even a file that was taken a moment before may lack keys.
func CheckNothingLost(ctx context.Context, store *manage.Client) error {
	topology, err := manage.AwaitShards(ctx, store.Map(), store.Inspector(ctx))
	if err != nil {
		return err
	}
	for i, in := range topology.Shards {
		if in.HoldsInstant() || slices.Contains(topology.Damaged(), i) {
			return fmt.Errorf("the file lacks whatever shard %d wrote after it was taken, and %w", i+1, ErrLoss)
		}
	}
	return nil
}
