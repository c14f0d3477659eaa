package statedb

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// A FileSet is the state at one moment, as the files of a Pebble database.
type FileSet struct {
	ID    string           // random
	Sizes map[string]int64 // by name
}

// Export sets the state's files aside, as hard links. They take more space as the state moves on,
// until Unexport or the next Open.
func (db *DB) Export(ctx context.Context) (FileSet, error) {
	set := FileSet{ID: rand.Text(), Sizes: map[string]int64{}}
	dir := db.path(outgoingDir, set.ID)
	if err := db.Pinned(func() error { return errors.Join(db.Flush(ctx), db.Checkpoint(dir)) }); err != nil {
		return set, errors.Join(err, db.Unexport(set))
	}
	names, err := db.fs.List(dir)
	for _, name := range names {
		info, err := db.fs.Stat(db.fs.PathJoin(dir, name))
		if err != nil {
			return set, errors.Join(err, db.Unexport(set))
		}
		set.Sizes[name] = info.Size()
	}
	return set, err
}

// CheckExport fails unless an Export opens, and holds the log through an index. Pebble reads
// its options and its manifest only when it opens, so nothing else finds damage in them.
func (db *DB) CheckExport(set FileSet, index uint64) error {
	at, err := db.checkpointIn(db.ExportDir(set))
	if err == nil && at.Index < index {
		err = fmt.Errorf("it ends at entry %d, and not at %d", at.Index, index)
	}
	// Opening leaves a lock file, which is no part of the set.
	return errors.Join(err, db.fs.RemoveAll(db.path(outgoingDir, set.ID, "LOCK")))
}

// ExportDir returns the directory with the files of an Export.
func (db *DB) ExportDir(set FileSet) string { return db.path(outgoingDir, set.ID) }

// FilesIn returns where the files of an Export must be put, to be opened with dir as Options.Dir.
func FilesIn(dir string) string { return vfs.Default.PathJoin(dir, stateDir) }

// Unexport removes the files of an Export.
func (db *DB) Unexport(set FileSet) error { return db.fs.RemoveAll(db.path(outgoingDir, set.ID)) }

// Outlived returns the bytes in an Export's tables that the state no longer has, which is about the room that it takes.
func (db *DB) Outlived(set FileSet) (bytes uint64) {
	for name, size := range set.Sizes {
		if _, err := db.fs.Stat(db.path(stateDir, name)); err != nil && isTable(name) {
			bytes += uint64(size)
		}
	}
	return bytes
}

// ErrDamaged marks a table that fails its checksums, or files that do not open.
var ErrDamaged = errors.New("a file of the state is damaged")

// SendFile writes a file of an Export, from an offset on. It first checks a table that is sent from
// its start, so that damage does not spread to other replicas.
func (db *DB) SendFile(w io.Writer, set FileSet, name string, offset int64) error {
	size, listed := set.Sizes[name]
	if !listed || offset < 0 || offset > size {
		return fmt.Errorf("the copy has no byte %d of a file %q", offset, name)
	}
	path := db.path(outgoingDir, set.ID, name)
	if offset == 0 && isTable(name) {
		if err := db.checkTable(path); err != nil {
			return err
		}
	}
	file, err := db.fs.Open(path, vfs.SequentialReadsOption)
	if err != nil {
		return err
	}
	defer file.Close()
	_, err = io.CopyBuffer(w, io.NewSectionReader(file, offset, size-offset), make([]byte, pieceSize))
	return err
}

// pieceSize is how much of a file is read or written at once.
const pieceSize = 256 << 10

func isTable(name string) bool { return strings.HasSuffix(name, ".sst") }

func (db *DB) checkTable(path string) error {
	file, err := db.fs.Open(path)
	if err != nil {
		return err
	}
	readable, err := sstable.NewSimpleReadable(file)
	if err != nil {
		return errors.Join(err, file.Close())
	}
	reader, err := sstable.NewReader(context.Background(), readable, db.options.MakeReaderOptions())
	if err != nil {
		err = errors.Join(err, readable.Close())
	} else {
		err = errors.Join(reader.ValidateBlockChecksums(), reader.Close())
	}
	if err != nil {
		return fmt.Errorf("%w: %s: %w", ErrDamaged, db.fs.PathBase(path), err)
	}
	return nil
}
