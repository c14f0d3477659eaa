// Package restore brings the store, or one of its tables, back from a continuous backup.
//
// It runs in the operator's command. It fetches each shard's files, replays its log up to the chosen instant, and only
// then touches the store. So a backup that is damaged or incomplete is refused while all is still as it was.
package restore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/placewell/placewell/internal/store/backup/archive"
	"github.com/placewell/placewell/internal/store/engine/embedded"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/shard"
)

// A Past is the whole store as of one instant, on the local disk. It must be closed.
type Past struct {
	At kv.Instant
	// Edit, if set, changes each record of a table before it is visited or copied.
	Edit func(value []byte) ([]byte, error)

	archive *archive.Archive
	dir     string
	copies  map[int]*shardCopy
	// The copies have the later keys of each chain up to its instant in keysTo, with their ages as of now.
	keysTo map[string]kv.Instant
	now    kv.Instant
	// acceptLoss lets the later keys of a damaged segment be lost, as those of a missing one are.
	acceptLoss bool
}

// A shardCopy is one shard of a Past.
type shardCopy struct {
	*embedded.Offline
	// was is its account of itself at the instant, and holds has the slots whose records it had then.
	was   kv.Inspection
	holds []kv.Span
	mu    sync.Mutex // held for a change
}

func (c *shardCopy) view() *shard.View { return shard.NewView(c, nil) }

func (c *shardCopy) change(edit func(*shard.Batch) error) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	batch := shard.NewBatch(c, nil)
	rejected := edit(batch)
	changes, _, err := batch.Finish()
	if err = cmp.Or(rejected, err); err == nil {
		c.Commit(changes, func(failure error) { err = failure })
	}
	return err
}

// Fetch builds the store as of an instant, or the latest one if that is 0, in a new directory within scratch.
func Fetch(ctx context.Context, from *archive.Archive, catalog archive.Catalog, at kv.Instant, scratch string) (*Past, error) {
	if at = cmp.Or(at, catalog.Latest()); at == 0 {
		at = catalog.InAnyOrder().Latest() // Check gives the reason.
	}
	if at == 0 {
		return nil, fmt.Errorf("the backup does not have the files of every shard yet; it has %v", catalog.Windows())
	}
	if err := catalog.Check(at); err != nil {
		return nil, err
	}
	dir, err := os.MkdirTemp(scratch, "placewell-restore-")
	if err != nil {
		return nil, err
	}
	p := &Past{At: at, now: at, keysTo: map[string]kv.Instant{}, archive: from, dir: dir, copies: map[int]*shardCopy{}}
	sources := catalog.At(p.At)
	for i := range sources {
		p.copies[i] = new(shardCopy)
	}
	err = p.each(ctx, func(ctx context.Context, i int, c *shardCopy) error {
		if err := p.fetchSound(ctx, c, sources[i]); err != nil || len(sources) == 1 {
			return err
		}
		return from.CheckNotes(ctx, sources[i], at, c.view().Agreement())
	})
	if err == nil {
		err = p.dropStrays()
	}
	if err == nil {
		err = p.assignSlots(catalog)
	}
	if err != nil {
		return nil, errors.Join(err, p.Close())
	}
	return p, nil
}

// readLaterLog reads segments from after the instant, for their keys.
func (p *Past) readLaterLog(ctx context.Context, chain string, log []archive.Segment, visit func(commands [][]byte) error) error {
	if p.acceptLoss {
		return p.archive.SalvageLog(ctx, chain, log, visit)
	}
	err := p.archive.ReadLog(ctx, chain, log, visit)
	if errors.Is(err, archive.ErrDamaged) {
		return fmt.Errorf("%w, which is from after the instant, and %w", err, ErrLoss)
	}
	return err
}

// Seal returns the fullest of the seals that the shards had.
func (p *Past) Seal() (seal []byte) {
	for _, c := range p.copies {
		if len(c.was.Seal) > len(seal) {
			seal = c.was.Seal
		}
	}
	return seal
}

// Close deletes the files.
func (p *Past) Close() (err error) {
	for _, c := range p.copies {
		if c.Offline != nil {
			err = errors.Join(err, c.Close())
		}
	}
	return errors.Join(err, os.RemoveAll(p.dir))
}

// each runs f for all the copies at once.
func (p *Past) each(ctx context.Context, f func(ctx context.Context, i int, c *shardCopy) error) error {
	group, ctx := errgroup.WithContext(ctx)
	for i, c := range p.copies {
		group.Go(func() error {
			if err := f(ctx, i, c); err != nil {
				return fmt.Errorf("shard %d: %w", i+1, err)
			}
			return nil
		})
	}
	return group.Wait()
}

func (p *Past) dirOf(shard int) string { return filepath.Join(p.dir, strconv.Itoa(shard+1)) }

// fetchSound goes back to an earlier base, and replays more log, if a base is damaged.
func (p *Past) fetchSound(ctx context.Context, c *shardCopy, from archive.Source) error {
	err := p.fetch(ctx, c, from)
	earlier, exists := from.Earlier(p.At)
	if !exists || !errors.Is(err, archive.ErrDamaged) || c.Offline != nil {
		return err // Damage to the log, which comes after the files are opened, would be met again.
	}
	if err := os.RemoveAll(p.dirOf(from.Shard)); err != nil {
		return err
	}
	return p.fetchSound(ctx, c, earlier)
}

func (p *Past) fetch(ctx context.Context, c *shardCopy, from archive.Source) (err error) {
	c.Offline, err = embedded.OpenOffline(p.dirOf(from.Shard), func(files string) error {
		return p.archive.FetchBase(ctx, from.Name, from.Base, files)
	})
	if err != nil {
		return err
	}
	var reached bool
	beyond := func(command embedded.Logged) bool { return shard.InstantIn(command.Rows) > p.At }
	err = p.archive.ReadLog(ctx, from.Name, from.Log.Through(p.At), func(commands [][]byte) (err error) {
		if !reached {
			reached, err = c.Replay(commands, beyond)
		}
		return err
	})
	v := c.view()
	c.was = v.Inspect()
	// Each command names the state that it follows, so this proves that none is missing, whatever the segments are called.
	if err = cmp.Or(err, v.Err()); err == nil && !reached && v.Instant() != p.At {
		return fmt.Errorf("%w: its log breaks off at %v", archive.ErrDamaged, v.Instant())
	}
	if err == nil && c.was.Held && c.was.Restore.HasPartOfFile() {
		return fmt.Errorf("at %v a restore had loaded only a part of its file; choose an instant before or after that restore", p.At)
	}
	return err
}

// assignSlots finds the copy that has each slot's records. That is its owner or, in the middle of a move, the shard that it is leaving.
func (p *Past) assignSlots(catalog archive.Catalog) error {
	missing := shard.Outside(nil)
	for _, c := range p.copies {
		c.holds = c.view().Holdings().Owned
		missing = shard.Without(missing, c.holds)
	}
	// A slot that has been released may have been written to since, by a shard that the backup lacks.
	doubtful := len(missing) > 0 && !catalog.Restores(p.At)
	for _, c := range p.copies {
		granted := shard.Without(shard.Without(c.was.Keeps, c.holds), missing)
		c.holds = shard.Without(c.was.Keeps, granted)
		missing = shard.Without(missing, c.holds)
	}
	// A giver that has gone back in time owns slots again that it had granted. It does not serve them.
	for i, taker := range p.copies {
		taken := shard.Without(taker.holds, shard.Outside(taker.was.Settings.Map.Spans(i)))
		for _, giver := range p.copies {
			if giver != taker {
				giver.holds = shard.Without(giver.holds, taken)
			}
		}
	}
	if len(missing) > 0 || doubtful {
		return fmt.Errorf("the backup does not have every shard as of %v; %s; it has %v", p.At, catalog.Nearest(p.At), catalog.Windows())
	}
	return nil
}
