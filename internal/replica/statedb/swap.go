package statedb

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"github.com/placewell/placewell/internal/replica/wal"
)

// Pebble cannot ingest another database's tables, since their keys have sequence numbers. So a
// copy of files is installed by closing the database, and opening the copy in its place.

// ErrClosed is the error of a read or a Pin that comes after Drain.
var ErrClosed = errors.New("the replica's state is closed")

// pins counts the users of the open database, so that it is not closed under them. Unlike an
// RWMutex it lets a user pin twice, because a swap that only waits keeps nobody out.
type pins struct {
	mu       sync.Mutex
	changed  sync.Cond
	count    int
	swapping bool
	failure  error // ErrClosed, or that of a swap which has left no database open
}

// Pin keeps the embedded database open and in place until release is called. Whoever may run beside
// an installation must use that only while pinned.
func (db *DB) Pin() (release func(), err error) {
	p := &db.pins
	p.mu.Lock()
	defer p.mu.Unlock()
	for p.swapping {
		p.changed.Wait()
	}
	if p.failure != nil {
		return nil, p.failure
	}
	p.count++
	return db.unpin, nil
}

func (db *DB) unpin() {
	p := &db.pins
	p.mu.Lock()
	defer p.mu.Unlock()
	p.count--
	p.changed.Broadcast()
}

// Drain refuses every later Pin, and waits until the earlier ones are released. Pebble panics at any use once it is closed.
func (db *DB) Drain() {
	p := &db.pins
	p.mu.Lock()
	defer p.mu.Unlock()
	p.failure = ErrClosed
	for p.count > 0 {
		p.changed.Wait()
	}
}

// Pinned runs f while the database is pinned.
func (db *DB) Pinned(f func() error) error {
	release, err := db.Pin()
	if err != nil {
		return err
	}
	defer release()
	return f()
}

// Get is Pebble's, but needs no pin.
func (db *DB) Get(key []byte) (value []byte, _ io.Closer, err error) {
	err = db.Pinned(func() error {
		shared, closer, err := db.DB.Get(key)
		if err != nil {
			return err
		}
		value = bytes.Clone(shared)
		return closer.Close()
	})
	return value, io.NopCloser(nil), err
}

// swapIn replaces the database with the one in dir. The rename decides it: whoever next opens the
// database finishes what a crash interrupts.
func (db *DB) swapIn(dir string) error {
	p := &db.pins
	p.mu.Lock()
	for p.count > 0 {
		p.changed.Wait()
	}
	p.swapping = true
	p.mu.Unlock()

	err := errors.Join(db.Close(), db.fs.Rename(dir, db.path(nextDir)), wal.SyncDir(db.fs, db.dir))
	if err == nil {
		err = db.open()
	}

	p.mu.Lock()
	defer p.mu.Unlock()
	if err != nil {
		p.failure = fmt.Errorf("replacing the state: %w", err)
	}
	p.swapping = false
	p.changed.Broadcast()
	return p.failure
}

// open opens the state, after it has put in its place any that was to replace it.
func (db *DB) open() (err error) {
	if _, err = db.fs.Stat(db.path(nextDir)); err == nil {
		err = db.finishSwap()
	} else if errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	if err != nil {
		return err
	}
	opened, err := pebble.Open(db.path(stateDir), db.options)
	if err != nil {
		return err
	}
	db.DB = opened
	db.gentle.db.Store(opened)
	return nil
}

func (db *DB) finishSwap() error {
	if err := db.fs.RemoveAll(db.path(stateDir)); err != nil {
		return err
	}
	if err := db.fs.Rename(db.path(nextDir), db.path(stateDir)); err != nil {
		return err
	}
	return wal.SyncDir(db.fs, db.dir)
}
