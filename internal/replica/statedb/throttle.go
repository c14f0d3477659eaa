package statedb

import (
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/placewell/placewell/internal/base/pace"
)

const (
	// The categories of the files that Pebble's compactions and flushes write.
	compacting, flushing = "pebble-compaction", "pebble-memtable-flush"
	// Both rest for up to maxRestRatio times as long as they work.
	maxRestRatio = 12
	// Compactions begin when level 0 has startDepth layers. Their rest falls with each
	// further one, steeply at first, and to nothing at unthrottledDepth.
	startDepth, unthrottledDepth = 4, 12
	// A flush rests unless another waits. One large batch makes maxThrottledMemtables: itself,
	// the memtable that it ended, and the next.
	maxThrottledMemtables = 3
)

// throttledFS slows flushes and compactions down while they keep up. At full speed each takes
// a core for up to a second, and on a busy machine every step of a commit waits for one.
type throttledFS struct {
	vfs.FS
	db atomic.Pointer[pebble.DB] // nil while it is being opened or closed
}

// Create implements vfs.FS.
func (fs *throttledFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(name, category)
	db := fs.db.Load()
	if err != nil || db == nil || category != compacting && category != flushing {
		return file, err
	}
	return &throttledFile{File: file, fs: fs, rest: restFor(category, db.Metrics()), rester: pace.Rested()}, nil
}

func restFor(category vfs.DiskWriteCategory, m *pebble.Metrics) float64 {
	switch {
	case category == compacting:
		room := float64(unthrottledDepth-min(max(m.Levels[0].Sublevels, startDepth), unthrottledDepth)) / (unthrottledDepth - startDepth)
		return maxRestRatio * room * room * room
	case m.MemTable.Count <= maxThrottledMemtables:
		return maxRestRatio
	}
	return 0
}

// Unwrap implements vfs.FS.
func (fs *throttledFS) Unwrap() vfs.FS { return fs.FS }

type throttledFile struct {
	vfs.File
	fs     *throttledFS
	rest   float64 // for each unit of work
	rester pace.Rester
}

func (f *throttledFile) Write(p []byte) (int, error) {
	if f.fs.db.Load() != nil {
		f.rester.Rest(f.rest)
	}
	return f.File.Write(p)
}
