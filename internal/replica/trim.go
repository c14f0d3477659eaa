package replica

import (
	"fmt"
	"math"
	"time"

	"github.com/placewell/placewell/internal/base/sleep"
	"github.com/placewell/placewell/internal/replica/consensus"
	"github.com/placewell/placewell/internal/replica/statedb"
)

const (
	// spareLogFiles is how many files of log may be kept for a member that is behind, however small the state.
	spareLogFiles = 64
	// A disk with fewer reserves free than this gives up what it keeps for such a member, before it is nearly full.
	shortReserves = 2
)

// runTrimmer drops the log that neither the state nor a member that is behind still needs, and the
// files of copies that nobody is fetching.
func (g *Group) runTrimmer() error {
	var flushed, trimmed uint64
	for scrubbed := false; sleep.For(g.ctx, housekeeping); {
		status, _ := g.Status()
		if !scrubbed && g.wantsScrub(status) {
			if err := g.scrub(); err != nil {
				return err
			}
			scrubbed, trimmed = true, 0
		}
		if g.log.Long(flushed) && status.Applied > flushed {
			if g.storeHeld() != nil {
				return nil // the replica has stopped, with its own reason
			}
			if err := g.db.Flush(g.ctx); err != nil {
				return fmt.Errorf("flushing the state: %w", err)
			}
			flushed = status.Applied
		}
		keepAfter := g.oldestExport()
		_ = g.with(func(c *consensus.Core) {
			c.SetExported(keepAfter)
			keepAfter = min(keepAfter, c.KeepAfter())
		})
		keepAfter = min(keepAfter, g.keptForBackup())
		if g.freeBelow(shortReserves) || g.logOutgrewState() {
			keepAfter = math.MaxUint64
		}
		if through := min(flushed, keepAfter); through > trimmed {
			if err := g.log.Trim(through); err != nil {
				return fmt.Errorf("trimming the log: %w", err)
			}
			trimmed = through
		}
		g.dropUnwantedExports()
		if status.Healthy() {
			g.discardIncoming()
		}
	}
	return nil
}

// dropUnwantedExports removes the copies that are idle, whose members have caught up, or that take room which the disk lacks.
// A copy takes none while the state has the same files, so a disk that is full can still give one to a larger disk.
func (g *Group) dropUnwantedExports() {
	status, _ := g.Status()
	g.dropExports(func(e *export) bool {
		for _, m := range status.Members {
			if status.Leading && m.Address == e.member && m.Trusted && m.Match >= e.Index {
				return true
			}
		}
		return time.Since(*e.used.Load()) > exportIdle || g.crowdedBy(e.FileSet)
	})
}

func (g *Group) crowdedBy(files statedb.FileSet) bool {
	usage, _ := g.fs.GetDiskUsage(g.config.Dir) // If that fails, any room is too much.
	return g.freeBelow(shortReserves) && g.db.Outlived(files) > usage.AvailBytes/8
}

// logOutgrewState reports whether a member that needs the whole log is getting nowhere. If its link is faster
// than the writes, less than the state's size is logged while it copies the state, and the backlog then shrinks.
func (g *Group) logOutgrewState() bool {
	_, size := g.log.Extent()
	size -= spareLogFiles * int64(g.config.LogBytes)
	return size > 0 && size > 2*g.db.Size()
}

// discardIncoming removes the part of a copy that has turned out not to be needed.
func (g *Group) discardIncoming() {
	if !g.hasIncoming.Load() {
		return
	}
	select {
	case g.copying <- struct{}{}:
		g.hasIncoming.Store(g.db.DiscardIncoming() != nil)
		<-g.copying
	default:
	}
}

// recall reads entries back from the log, for a follower that is far behind.
func (g *Group) recall(index uint64) {
	entries, err := g.log.Read(index)
	if err != nil {
		g.config.Logger.Warn("a member will need a copy of the state, since the log could not be read", "error", err)
	}
	_ = g.with(func(c *consensus.Core) { c.Recalled(index, entries) })
}
