package statedb

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/placewell/placewell/internal/base/field"
	"github.com/placewell/placewell/internal/replica/consensus"
	"github.com/placewell/placewell/internal/replica/frame"
)

// A copy of records, which is a backup or a snapshot of v0.6.0, is its magic, a frame with the
// checkpoint, frames of keys and values in order, and an empty frame. Frames
// are salted with their number, so none can be lost or moved unnoticed.
const (
	magic     = "placewell state 1\n"
	chunkSize = 64 << 10
	maxChunk  = 64 << 20 // so also the limit on one key and its value
	// A copy is staged as tables of tableSize, whose rows wait in memory.
	tableSize, tablesAtOnce = 32 << 20, 3
)

// View is the state at one moment. It must be closed.
type View struct {
	Checkpoint consensus.Checkpoint // zero if the state is empty
	iter       *pebble.Iterator
	release    func()
}

// View returns the present state.
func (db *DB) View() (*View, error) {
	release, err := db.Pin()
	if err != nil {
		return nil, err
	}
	iter, err := db.NewIter(nil)
	if err != nil {
		release()
		return nil, err
	}
	v := &View{iter: iter, release: release}
	if iter.SeekGE(checkpointKey) {
		v.Checkpoint, err = decodeCheckpoint(iter.Value())
	}
	if err = errors.Join(err, iter.Error()); err != nil {
		return nil, errors.Join(err, v.Close())
	}
	return v, nil
}

// Close releases the view.
func (v *View) Close() error {
	defer v.release()
	return v.iter.Close()
}

// Copy writes the state to w, in constant memory.
func (v *View) Copy(w io.Writer) error {
	buf := frame.Append([]byte(magic), 0, func(b []byte) []byte { return append(b, encodeCheckpoint(v.Checkpoint)...) })
	v.iter.SetBounds(nil, []byte{Reserved})
	valid := v.iter.First()
	for number, last := uint64(1), false; !last; number++ {
		last = !valid
		buf = frame.Append(buf, number, func(b []byte) []byte {
			for ; valid && len(b) < chunkSize; valid = v.iter.Next() {
				b = field.AppendBytes(field.AppendBytes(b, v.iter.Key()), v.iter.Value())
			}
			return b
		})
		if err := v.iter.Error(); err != nil {
			return err
		}
		if _, err := w.Write(buf); err != nil {
			return err
		}
		buf = buf[:0]
	}
	return nil
}

// ReadCopy reads a whole copy, and calls each with every key and value in order.
func ReadCopy(r io.Reader, each func(key, value []byte) error) (at consensus.Checkpoint, err error) {
	buf := make([]byte, len(magic))
	if _, err := io.ReadFull(r, buf); err != nil || string(buf) != magic {
		return at, errors.Join(fmt.Errorf("not a copy of a state: it does not begin with %q", magic), err)
	}
	if buf, err = frame.Read(r, 0, chunkSize, buf); err != nil {
		return at, fmt.Errorf("the copy's checkpoint: %w", err)
	}
	if at, err = decodeCheckpoint(buf); err != nil {
		return at, err
	}
	var previous []byte
	for number := uint64(1); ; number++ {
		if buf, err = frame.Read(r, number, maxChunk, buf); err != nil {
			return at, fmt.Errorf("the copy is damaged or cut short at piece %d: %w", number, err)
		} else if len(buf) == 0 {
			return at, nil
		}
		for in := field.Read(buf); in.More(); {
			key, value := in.Bytes(), in.Bytes()
			if in.Failed() || bytes.Compare(key, previous) <= 0 || key[0] == Reserved {
				return at, fmt.Errorf("piece %d of the copy has a malformed or misplaced key", number)
			}
			previous = append(previous[:0], key...)
			if err := each(key, value); err != nil {
				return at, err
			}
		}
	}
}

// Staged is a state on disk that is not in use yet. Only one may exist at a
// time, and it must be discarded.
type Staged struct {
	Checkpoint consensus.Checkpoint // of the copy

	db    *DB
	paths []string
	// rows holds those of the next table. Writing a table takes longer than reading its rows, so several are written at once.
	rows    []byte
	writing errgroup.Group
}

// Stage reads a copy to disk. If r is nil, the staged state is empty.
func (db *DB) Stage(r io.Reader) (*Staged, error) {
	s := &Staged{db: db}
	s.writing.SetLimit(tablesAtOnce)
	err := db.fs.MkdirAll(db.path(stagingDir), 0o700)
	if err == nil && r != nil {
		s.Checkpoint, err = ReadCopy(r, s.add)
	}
	if err = errors.Join(err, s.finishTables()); err != nil {
		return nil, errors.Join(err, s.Discard())
	}
	return s, nil
}

func (s *Staged) add(key, value []byte) error {
	if s.rows = field.AppendBytes(field.AppendBytes(s.rows, key), value); len(s.rows) >= tableSize {
		s.startTable(make([]byte, 0, tableSize+chunkSize))
	}
	return nil
}

func (s *Staged) startTable(next []byte) {
	path, rows := s.db.path(stagingDir, fmt.Sprint(len(s.paths))), s.rows
	s.paths, s.rows = append(s.paths, path), next
	s.writing.Go(func() error { return s.db.writeTable(path, rows) })
}

func (s *Staged) finishTables() error {
	if len(s.rows) > 0 {
		s.startTable(nil)
	}
	return s.writing.Wait()
}

func (db *DB) writeTable(path string, rows []byte) error {
	file, err := db.fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	// Syncing as it goes keeps one huge sync from stalling the log's.
	file = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: 1 << 20})
	writer := sstable.NewWriter(objstorageprovider.NewFileWritable(file), db.options.MakeWriterOptions(6, db.TableFormat()))
	for in := field.Read(rows); in.More() && err == nil; {
		err = writer.Set(in.Bytes(), in.Bytes())
	}
	return errors.Join(err, writer.Close())
}

// Install replaces the whole state with the staged one, as of the given
// checkpoint. It is durable when it returns, and a crash leaves one or the other.
func (s *Staged) Install(at consensus.Checkpoint) error {
	if err := errors.Join(s.add(checkpointKey, encodeCheckpoint(at)), s.finishTables()); err != nil {
		return err
	}
	_, err := s.db.IngestAndExcise(context.Background(), s.paths, nil, nil, everyKey)
	return err
}

// Discard removes what is left of the staged files.
func (s *Staged) Discard() error { return s.db.fs.RemoveAll(s.db.path(stagingDir)) }
