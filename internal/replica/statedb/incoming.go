package statedb

import (
	"errors"
	"fmt"
	"io"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/fxamacker/cbor/v2"

	"github.com/placewell/placewell/internal/replica/consensus"
	"github.com/placewell/placewell/internal/replica/wal"
)

// A Listing describes another replica's Export. It is stored beside the files as they arrive, so
// that their copy can go on after a broken connection or a restart.
type Listing struct {
	FileSet
	Source string // the address of the replica that has the files
	Group  uint64
	Index  uint64 // the files hold the log at least through this entry
	Term   uint64 // the source's, once it had set them aside
}

const (
	listingFile = "listing"
	// partSuffix ends the name of a file until it is whole.
	partSuffix = ".part"
)

// Incoming returns the listing of the copy that was last begun, or the zero value.
func (db *DB) Incoming() (l Listing) {
	file, err := db.fs.Open(db.path(incomingDir, listingFile))
	if err != nil {
		return Listing{}
	}
	defer file.Close()
	if cbor.NewDecoder(file).Decode(&l) != nil || l.check() != nil {
		return Listing{} // A crash has torn it.
	}
	return l
}

func (l Listing) check() error {
	plain := func(name string) bool { return filepath.IsLocal(name) && filepath.Base(name) == name && name != "." }
	for name := range l.Sizes {
		if !plain(name) {
			return fmt.Errorf("a copy lists a file %q", name)
		}
	}
	if !plain(l.ID) {
		return fmt.Errorf("a copy is called %q", l.ID)
	}
	return nil
}

// Begin discards any incoming copy, and starts that of l.
func (db *DB) Begin(l Listing) error {
	if err := errors.Join(l.check(), db.DiscardIncoming()); err != nil {
		return err
	}
	// The directory has the copy's name, so a crash cannot leave it the files of another.
	if err := db.fs.MkdirAll(db.path(incomingDir, l.ID), 0o700); err != nil {
		return err
	}
	file, err := db.fs.Create(db.path(incomingDir, listingFile), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(cbor.NewEncoder(file).Encode(l), file.Sync(), file.Close(), wal.SyncDir(db.fs, db.path(incomingDir)), wal.SyncDir(db.fs, db.dir))
}

// DiscardIncoming removes the incoming copy, if there is one.
func (db *DB) DiscardIncoming() error { return DiscardIncomingIn(db.fs, db.dir) }

// DiscardIncomingIn is DiscardIncoming for a database that is not open.
func DiscardIncomingIn(fs vfs.FS, dir string) error {
	return fs.RemoveAll(fs.PathJoin(dir, incomingDir))
}

// Missing returns how many bytes of a copy have yet to arrive.
func (db *DB) Missing(l Listing) (bytes uint64) {
	for name, size := range l.Sizes {
		for _, arrived := range []string{name, name + partSuffix} {
			if info, err := db.fs.Stat(db.path(incomingDir, l.ID, arrived)); err == nil {
				size -= info.Size()
			}
		}
		bytes += uint64(max(size, 0))
	}
	return bytes
}

// ReceiveFile completes one file of the incoming copy, with what fetch writes from an offset on.
// A file gets its name only once it is whole and durable. Several may be received at once.
func (db *DB) ReceiveFile(l Listing, name string, fetch func(w io.Writer, offset int64) error) error {
	path := db.path(incomingDir, l.ID, name)
	if _, err := db.fs.Stat(path); err == nil {
		return nil
	}
	part := path + partSuffix
	var offset int64
	if info, err := db.fs.Stat(part); err == nil && isTable(name) {
		offset = info.Size()
	}
	file, err := db.fs.OpenReadWrite(part, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	w := &syncingWriter{file: file, offset: offset}
	if err := errors.Join(fetch(w, offset), file.Sync(), file.Close()); err != nil {
		return err
	}
	if w.offset != l.Sizes[name] {
		err = fmt.Errorf("%s has %d bytes, and not %d", name, w.offset, l.Sizes[name])
	} else if offset > 0 {
		err = db.checkTable(part) // A power cut may have left anything in the part that was there.
	}
	if err != nil {
		return errors.Join(err, db.fs.Remove(part))
	}
	return errors.Join(db.fs.Rename(part, path), wal.SyncDir(db.fs, db.fs.PathDir(path)))
}

// syncingWriter syncs as it goes, which keeps one huge sync from stalling the log's.
type syncingWriter struct {
	file           vfs.File
	offset, synced int64
}

func (w *syncingWriter) Write(p []byte) (int, error) {
	n, err := w.file.WriteAt(p, w.offset)
	w.offset += int64(n)
	if err == nil && w.offset-w.synced >= 4*pieceSize {
		w.synced = w.offset
		_, err = w.file.SyncTo(w.offset)
	}
	return n, err
}

// Received opens an incoming copy that is whole, and returns its checkpoint.
func (db *DB) Received(l Listing) (consensus.Checkpoint, error) {
	return db.checkpointIn(db.path(incomingDir, l.ID))
}

// checkpointIn opens the copy in a directory.
func (db *DB) checkpointIn(dir string) (consensus.Checkpoint, error) {
	options := db.options.Clone()
	options.ReadOnly, options.ErrorIfNotExists = true, true
	// The caller knows whose fault a damaged copy is.
	options.EventListener = &pebble.EventListener{DataCorruption: func(pebble.DataCorruptionInfo) {}}
	copied, err := pebble.Open(dir, options)
	if err != nil {
		return consensus.Checkpoint{}, err
	}
	at, err := checkpointOf(copied)
	return at, errors.Join(err, copied.Close())
}

// InstallIncoming replaces the whole state with an incoming copy that is whole. It waits for every pin to be
// released. It is durable when it returns, and a crash leaves one state or the other.
func (db *DB) InstallIncoming(l Listing) error {
	return errors.Join(db.swapIn(db.path(incomingDir, l.ID)), db.DiscardIncoming())
}
