package statedb

import (
	"errors"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/placewell/placewell/internal/replica/wal"
)

// manifestFS makes the name of a new manifest durable at once. Pebble syncs the directory only after it has also made the
// marker that points to the manifest. A power cut that kept only the marker would leave a database that does not open.
type manifestFS struct{ vfs.FS }

// Create implements vfs.FS.
func (fs manifestFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(name, category)
	if err != nil || !strings.HasPrefix(fs.PathBase(name), "MANIFEST-") {
		return file, err
	}
	if err := wal.SyncDir(fs, fs.PathDir(name)); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// Unwrap implements vfs.FS.
func (fs manifestFS) Unwrap() vfs.FS { return fs.FS }
