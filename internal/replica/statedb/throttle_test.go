package statedb

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/base/pace"
	"github.com/placewell/placewell/internal/testing/bubble"
)

type watchedFS struct {
	vfs.FS
	compacted, flushed atomic.Bool
}

func (fs *watchedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	fs.compacted.CompareAndSwap(false, category == compacting)
	fs.flushed.CompareAndSwap(false, category == flushing)
	return fs.FS.Create(name, category)
}

func TestPebbleNamesItsFlushesAndCompactions(t *testing.T) {
	fs := &watchedFS{FS: vfs.NewMem()}
	db := open(t, fs)
	for index := range uint64(2) {
		fill(t, db, "a", 100, index+1)
		must.Pass(t, db.Flush(t.Context()))
	}
	if fs.compacted.Load() || !fs.flushed.Load() {
		t.Error("a flush was not taken for one")
	}
	if must.Pass(t, db.Compact(t.Context(), everyKey.Start, everyKey.End, false)); !fs.compacted.Load() {
		t.Error("no file was written by a compaction")
	}
}

func TestFlushesAndCompactionsRestOnlyWhileTheyKeepUp(t *testing.T) {
	const stint = 500 * time.Microsecond
	db := open(t, vfs.NewMem())
	bubble.Test(t, func(t *testing.T) {
		for _, c := range []struct {
			category  vfs.DiskWriteCategory
			depth     int32
			memtables int64
			closing   bool
			want      time.Duration
		}{
			{compacting, 0, 5, false, 12 * stint}, {compacting, 8, 1, false, 3 * stint / 2}, {compacting, 50, 1, false, 0},
			{flushing, 50, 3, false, 12 * stint}, {flushing, 0, 4, false, 0}, {compacting, 0, 1, true, 0},
		} {
			var m pebble.Metrics
			m.Levels[0].Sublevels, m.MemTable.Count = c.depth, c.memtables
			fs := &throttledFS{FS: vfs.NewMem()}
			if !c.closing {
				fs.db.Store(db.DB)
			}
			file := &throttledFile{must.Get(fs.FS.Create("table", c.category)), fs, restFor(c.category, &m), pace.Rested()}
			time.Sleep(stint)
			began := time.Now()
			must.Get(file.Write([]byte{1}))
			must.Get(file.Write([]byte{2}))
			if rested := time.Since(began); rested != c.want {
				t.Errorf("%+v: it rested for %v", c, rested)
			}
		}
	})
}
