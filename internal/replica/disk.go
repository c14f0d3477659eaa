package replica

import (
	"fmt"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/placewell/placewell/internal/base/diskspace"
	"github.com/placewell/placewell/internal/base/sleep"
	"github.com/placewell/placewell/internal/replica/consensus"
	"github.com/placewell/placewell/internal/replica/statedb"
	"github.com/placewell/placewell/internal/replica/wal"
)

const housekeeping = 250 * time.Millisecond

func (g *Group) runLog() error {
	for {
		select {
		case <-g.ctx.Done():
			return nil
		case w := <-g.writes:
			if w.Install != nil {
				if err := g.install(); err != nil {
					return fmt.Errorf("installing a snapshot: %w", err)
				}
				g.tail.skip()
			}
			if err := g.log.Append(wal.Record{Reset: w.Install != nil, Hard: w.Hard, Entries: w.Entries}); err != nil {
				return fmt.Errorf("writing the log: %w", err)
			}
			_ = g.with(func(c *consensus.Core) {
				c.Written()
				if w.Install != nil {
					close(g.offered.installed)
				}
			})
		}
	}
}

func (g *Group) runApplier() error {
	for {
		select {
		case <-g.ctx.Done():
			return nil
		case a := <-g.applies:
			if err := g.apply(a); err != nil {
				return fmt.Errorf("applying the log through entry %d: %w", a.Checkpoint.Index, err)
			}
			_ = g.with((*consensus.Core).Applied)
		}
	}
}

func (g *Group) apply(a *consensus.Apply) error {
	apply := g.applyStored
	if g.bufferState.buffer != nil {
		apply = g.applyHeld
	}
	g.tail.add(a, g.config.LogBytes)
	if err := apply(a); err != nil {
		return err
	}
	for _, command := range a.Commands {
		if p, ok := command.Tag.(*Pending); ok {
			if then := p.end(); then != nil {
				(*then)()
			}
		}
	}
	return nil
}

func (g *Group) applyStored(a *consensus.Apply) error {
	batch := g.db.NewIndexedBatch()
	defer batch.Close()
	if err := g.execute(batch, a); err != nil {
		return err
	}
	return statedb.Commit(batch, a.Checkpoint)
}

func (g *Group) execute(batch *pebble.Batch, a *consensus.Apply) error {
	for _, command := range a.Commands {
		result, err := g.machine.Apply(batch, command.Index, command.Data)
		if err != nil {
			return err
		}
		if p, ok := command.Tag.(*Pending); ok {
			p.result = result
			p.relayed.Store(command.Relayed)
		}
	}
	return nil
}

func (g *Group) runPreparer() error {
	for {
		select {
		case <-g.ctx.Done():
			return nil
		case <-g.log.WantsSpare():
			if g.nearlyFull() {
				continue
			}
			if err := g.log.Prepare(g.ctx); err != nil {
				return fmt.Errorf("preparing a log file: %w", err)
			}
		}
	}
}

func (g *Group) nearlyFull() bool { return g.freeBelow(1) }

// freeBelow reports whether the disk has less free than some multiple of its reserve.
func (g *Group) freeBelow(reserves uint64) bool {
	usage, err := g.fs.GetDiskUsage(g.config.Dir)
	return g.fs.Waiting() || err == nil && usage.AvailBytes < reserves*reserveOf(usage)
}

func reserveOf(usage vfs.DiskUsage) uint64 { return diskspace.Reserve(usage.TotalBytes) }

// runHousekeeping watches free space, and tells the operator of changes.
func (g *Group) runHousekeeping() error {
	var reported Status
	for sleep.For(g.ctx, housekeeping) {
		g.reviewShortage()
		full := g.nearlyFull()
		_ = g.with(func(c *consensus.Core) { c.SetFull(full) })

		s, _ := g.Status()
		if s.Leader != reported.Leader || s.Trusted != reported.Trusted || s.Waiting != reported.Waiting {
			g.config.Logger.Info("replica", "leader", s.Leader, "term", s.Term, "trusted", s.Trusted, "waiting", s.Waiting)
			reported = s
		}
	}
	return nil
}
