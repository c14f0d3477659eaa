package replica

import (
	"context"
	"errors"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/fxamacker/cbor/v2"

	"github.com/placewell/placewell/internal/base/sleep"
	"github.com/placewell/placewell/internal/replica/consensus"
	"github.com/placewell/placewell/internal/replica/wal"
)

const (
	// partingFile holds the consensus.Parting of the last clean stop. One that is stale or damaged is only useless.
	partingFile = "parting"
	// partingLimit is how long a replica that stops waits for its witnesses.
	partingLimit = time.Second
)

// leave takes the replica out of its group, and stores what lets its next start count without a majority of others.
func (g *Group) leave() {
	ctx, cancel := context.WithTimeout(g.ctx, partingLimit)
	defer cancel()
	var parting *consensus.Parting
	waiting := g.with((*consensus.Core).Leave) == nil
	for waiting && sleep.For(ctx, time.Millisecond) {
		_ = g.with(func(c *consensus.Core) { parting, waiting = c.Parting() })
	}
	if parting == nil {
		return
	}
	// A disk that stalls must not keep the replica from stopping.
	stored := make(chan struct{})
	go func() {
		defer close(stored)
		if err := g.use(func() error { return g.storeParting(parting) }); err != nil {
			g.config.Logger.Warn("the next start will need a majority of the other members", "error", err)
		}
	}()
	select {
	case <-stored:
	case <-ctx.Done():
	}
}

func (g *Group) storeParting(parting *consensus.Parting) error {
	file, err := g.fs.Create(g.fs.PathJoin(g.config.Dir, partingFile), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(cbor.NewEncoder(file).Encode(parting), file.Sync(), file.Close(), wal.SyncDir(g.fs, g.config.Dir))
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
