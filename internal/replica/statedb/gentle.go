package statedb

import (
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/placewell/placewell/internal/pace"
)

const (
	// compacting is the category of the files that Pebble's compactions write.
	compacting = "pebble-compaction"
	// Compactions begin when level 0 has startDepth layers, and rest for longestRest
	// times as long as they work. That falls to nothing at restlessDepth.
	longestRest   = 3
	startDepth    = 4
	restlessDepth = 12
)

// gentleFS slows compactions down while they keep up. At full speed each takes a
// core for a second or so, and on a busy machine every step of a commit waits for one.
type gentleFS struct {
	vfs.FS
	db atomic.Pointer[pebble.DB] // nil while it is being opened or closed
}

// Create implements vfs.FS.
func (fs *gentleFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(name, category)
	db := fs.db.Load()
	if err != nil || db == nil || category != compacting {
		return file, err
	}
	return &gentleFile{File: file, fs: fs, rest: restAt(db.Metrics().Levels[0].Sublevels), rester: pace.Rested()}, nil
}

func restAt(depth int32) float64 {
	return longestRest * float64(restlessDepth-min(max(depth, startDepth), restlessDepth)) / (restlessDepth - startDepth)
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
