package replica

import (
	"cmp"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/placewell/placewell/internal/base/sleep"
	"github.com/placewell/placewell/internal/replica/consensus"
	"github.com/placewell/placewell/internal/replica/diskwatch"
)

const (
	// A replica gives way once a read has taken slowRead, or its probe slowProbe. No request
	// waits for the probe, so it leaves a busy disk far more time.
	slowRead, slowProbe = 500 * time.Millisecond, 5 * time.Second
	probeEvery          = 2 * time.Second
)

// health is what the replica knows of its machine, apart from the log's writes, which the core times itself.
type health struct {
	reads, probes diskwatch.Watch
	// A failed probe counts until the next succeeds, and a failed read until the replica is restarted.
	probeFailure, readFailure atomic.Pointer[string]
}

// tick returns why the replica should not lead, or "". It must be called at each of the core's ticks.
func (h *health) tick() string {
	reading := time.Duration(h.reads.Tick()) * consensus.TickEvery
	probing := time.Duration(h.probes.Tick()) * consensus.TickEvery
	if reading >= slowRead || probing >= slowProbe {
		return consensus.DiskStalled
	}
	if failure := cmp.Or(h.readFailure.Load(), h.probeFailure.Load()); failure != nil {
		return *failure
	}
	return ""
}

// noteFailedRead does not stop the replica. Its log is intact, and its vote may be
// needed: a bad sector often shows only when a replica takes over from one that is restarting.
func (h *health) noteFailedRead(err error) {
	h.readFailure.CompareAndSwap(nil, new(fmt.Sprint("its disk has failed a read, so replace it: ", err)))
}

// runProbe keeps opening and syncing a file. A replica with nothing to log would otherwise
// not learn that its disk has stalled, or that its process has no descriptor left.
func (g *Group) runProbe() error {
	for sleep.For(g.ctx, probeEvery) {
		running := g.health.probes.Begin()
		err := g.probe()
		running.Add(-1)
		var failure *string
		if err != nil {
			failure = new(fmt.Sprint("it cannot use its files: ", err))
		}
		g.health.probeFailure.Store(failure)
	}
	return nil
}

func (g *Group) probe() error {
	// The wrapper would wait for a descriptor, and so hide what is lacking.
	file, err := g.fs.Unwrap().OpenReadWrite(g.fs.PathJoin(g.config.Dir, "probe"), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.WriteAt([]byte{'\n'}, 0)
	return errors.Join(err, file.SyncData(), file.Close())
}
