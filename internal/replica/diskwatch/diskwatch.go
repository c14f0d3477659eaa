// Package diskwatch notices reads that fail or never end, whoever makes them. A replica's
// writes all pass through its log, but its state is read from many places.
package diskwatch

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"strings"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A Watch tells how long the oldest of some operations has lasted, without reading a clock.
// Operations join one of two counts, and the counts swap roles whenever the older is zero.
type Watch struct {
	running [2]atomic.Int64
	newer   atomic.Uint32
	waited  int64
}

// Begin counts an operation, until the caller adds -1 to the result.
func (w *Watch) Begin() *atomic.Int64 {
	count := &w.running[w.newer.Load()]
	count.Add(1)
	return count
}

// Tick returns how many ticks some operation has certainly outlasted. Only one goroutine may call it.
func (w *Watch) Tick() int64 {
	older := 1 - w.newer.Load()
	w.waited++
	if w.running[older].Load() == 0 {
		w.newer.Store(older)
		w.waited = 0
	}
	return w.waited
}

// Exhausted reports whether err is a lack of space, descriptors or memory. That can strike
// all replicas together, and can pass, so it must stop none of them.
func Exhausted(err error) bool {
	errno, _ := errors.AsType[syscall.Errno](err)
	switch errno {
	case syscall.ENOSPC, syscall.EDQUOT, syscall.EMFILE, syscall.ENFILE, syscall.ENOMEM:
		return true
	default:
		return false
	}
}

// FS is a file system whose reads are watched.
type FS struct {
	vfs.FS
	Reads *Watch
	// Failed is told of each error that shows the disk to be broken.
	Failed func(error)
}

func (f FS) check(err error) {
	if err != nil && !errors.Is(err, io.EOF) && !errors.Is(err, fs.ErrNotExist) && !Exhausted(err) {
		f.Failed(err)
	}
}

// Open implements vfs.FS.
func (f FS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	defer f.Reads.Begin().Add(-1)
	opened, err := f.FS.Open(name, options...)
	f.check(err)
	if err != nil {
		return nil, err
	}
	return file{opened, f, name}, nil
}

// Unwrap implements vfs.FS.
func (f FS) Unwrap() vfs.FS { return f.FS }

type file struct {
	vfs.File
	fs   FS
	name string
}

// ReadAt is how Pebble reads its tables.
func (f file) ReadAt(p []byte, offset int64) (int, error) {
	defer f.fs.Reads.Begin().Add(-1)
	n, err := f.File.ReadAt(p, offset)
	if n < len(p) && errors.Is(err, io.EOF) && strings.HasSuffix(f.name, ".sst") {
		// Pebble knows each table's size, so it never reads past the end of one that is whole.
		f.fs.Failed(fmt.Errorf("%s has been cut short", f.name))
	}
	f.fs.check(err)
	return n, err
}
