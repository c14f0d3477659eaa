package statedb

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/placewell/placewell/internal/must"
	"github.com/placewell/placewell/internal/pace"
)

type watchedFS struct {
	vfs.FS
	compacted atomic.Bool
}

func (fs *watchedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	fs.compacted.CompareAndSwap(false, category == compacting)
	return fs.FS.Create(name, category)
}

func TestPebbleNamesItsCompactions(t *testing.T) {
	fs := &watchedFS{FS: vfs.NewMem()}
	db := open(t, fs)
	for index := range uint64(2) {
		fill(t, db, "a", 100, index+1)
		must.Pass(t, db.Flush())
	}
	if fs.compacted.Load() {
		t.Error("a flush was taken for a compaction")
	}
	if must.Pass(t, db.Compact(t.Context(), everyKey.Start, everyKey.End, false)); !fs.compacted.Load() {
		t.Error("no file was written by a compaction")
	}
}

func TestCompactionsRestOnlyWhileTheyKeepUp(t *testing.T) {
	const stint = 500 * time.Microsecond
	db := open(t, vfs.NewMem())
	synctest.Test(t, func(t *testing.T) {
		for _, c := range []struct {
			depth   int32
			closing bool
			want    time.Duration
		}{{0, false, 3 * stint}, {8, false, 3 * stint / 2}, {50, false, 0}, {0, true, 0}} {
			fs := &gentleFS{FS: vfs.NewMem()}
			if !c.closing {
				fs.db.Store(db.DB)
			}
			file := &gentleFile{must.Get(fs.FS.Create("table", compacting)), fs, restAt(c.depth), pace.Rested()}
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
