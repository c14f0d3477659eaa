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
	// Both rest for up to longestRest times as long as they work.
	longestRest = 12
	// Compactions begin when level 0 has startDepth layers. Their rest falls with each
	// further one, steeply at first, and to nothing at restlessDepth.
	startDepth, restlessDepth = 4, 12
	// A flush rests unless another waits. One large batch makes calmMemtables: itself,
	// the memtable that it ended, and the next.
	calmMemtables = 3
)

// gentleFS slows flushes and compactions down while they keep up. At full speed each takes
// a core for up to a second, and on a busy machine every step of a commit waits for one.
type gentleFS struct {
	vfs.FS
	db atomic.Pointer[pebble.DB] // nil while it is being opened or closed
}

// Create implements vfs.FS.
func (fs *gentleFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(name, category)
	db := fs.db.Load()
	if err != nil || db == nil || category != compacting && category != flushing {
		return file, err
	}
	return &gentleFile{File: file, fs: fs, rest: restFor(category, db.Metrics()), rester: pace.Rested()}, nil
}

func restFor(category vfs.DiskWriteCategory, m *pebble.Metrics) float64 {
	switch {
	case category == compacting:
		room := float64(restlessDepth-min(max(m.Levels[0].Sublevels, startDepth), restlessDepth)) / (restlessDepth - startDepth)
		return longestRest * room * room * room
	case m.MemTable.Count <= calmMemtables:
		return longestRest
	}
	return 0
}

// Unwrap implements vfs.FS.
func (fs *gentleFS) Unwrap() vfs.FS { return fs.FS }

type gentleFile struct {
	vfs.File
	fs     *gentleFS
	rest   float64 // for each unit of work
	rester pace.Rester
}

func (f *gentleFile) Write(p []byte) (int, error) {
	if f.fs.db.Load() != nil {
		f.rester.Rest(f.rest)
	}
	return f.File.Write(p)
}
