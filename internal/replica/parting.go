package replica

import (
	"errors"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/fxamacker/cbor/v2"

	"github.com/placewell/placewell/internal/base/clock"
	"github.com/placewell/placewell/internal/base/sleep"
	"github.com/placewell/placewell/internal/replica/consensus"
	"github.com/placewell/placewell/internal/replica/hostmem"
	"github.com/placewell/placewell/internal/replica/wal"
)

const (
	// partingFile holds the consensus.Parting.
	partingFile = "parting"
	// partingLimit is how long a replica that stops waits for its witnesses and its disk.
	partingLimit = time.Second
	// markFormat must change with the meaning of a consensus.Mark.
	markFormat = "mark/1 "
	// touchEvery is how often the mark is noted as in use.
	touchEvery = 10 * time.Second
)

func readClocks() consensus.Reading {
	return consensus.Reading{SinceBoot: time.Duration(clock.Now()), Date: time.Duration(time.Now().UnixNano())}
}

// leave takes the replica out of its group, and stores what lets its next start count without a majority of others.
func (g *Group) leave() {
	_ = g.with((*consensus.Core).Leave)
	g.awaitCore(partingLimit, (*consensus.Core).Left)
}

// runParting keeps the parting on the disk, and the mark from being removed as unused.
func (g *Group) runParting() error {
	touch := time.NewTicker(touchEvery)
	defer touch.Stop()
	for {
		select {
		case <-g.ctx.Done():
			return nil
		case <-touch.C:
			if g.mark != nil {
				g.mark.Touch()
			}
		case parting := <-g.partings:
			for err := g.storeParting(parting); err != nil; err = g.storeParting(parting) {
				g.config.Logger.Warn("the next start may need a majority of the other members", "error", err)
				if !sleep.For(g.ctx, touchEvery) {
					return nil
				}
			}
			_ = g.with((*consensus.Core).PartingStored)
		}
	}
}

func (g *Group) storeParting(parting *consensus.Parting) error {
	path := g.fs.PathJoin(g.config.Dir, partingFile)
	file, err := g.fs.Create(path+".next", vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if err := errors.Join(cbor.NewEncoder(file).Encode(parting), file.Sync(), file.Close()); err != nil {
		return err
	}
	return errors.Join(g.fs.Rename(path+".next", path), wal.SyncDir(g.fs, g.config.Dir))
}

// loadParting returns the zero value unless there is a whole one.
func (g *Group) loadParting() (parting consensus.Parting) {
	file, err := g.fs.Open(g.fs.PathJoin(g.config.Dir, partingFile))
	if err != nil {
		return parting
	}
	defer file.Close()
	if cbor.NewDecoder(file).Decode(&parting) != nil {
		return consensus.Parting{}
	}
	return parting
}

// openMark returns what the last incarnation on this host left in its memory, or the zero value.
func (g *Group) openMark() (mark consensus.Mark) {
	if !g.config.KeepMark {
		return mark
	}
	var err error
	if g.mark, err = hostmem.Open[consensus.Mark](g.config.Dir, markFormat+g.config.Address); err != nil {
		g.config.Logger.Warn("after a crash, this replica will need a majority of the other members, since it can keep no mark in the host's memory", "error", err)
		return mark
	}
	return g.mark.Load()
}
