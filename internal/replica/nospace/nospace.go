// Package nospace turns a full disk into a slow one. Pebble treats some failed
// writes as fatal and retries others in a tight loop; on this file system a
// write that finds no space waits for some instead. Making a file likewise waits for a descriptor.
package nospace

import (
	"context"
	"errors"
	"os"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const retryEvery = 100 * time.Millisecond

// FS is a file system whose writes wait for space. A failed sync is not tried
// again, since the kernel may have dropped the data by then.
type FS struct {
	vfs.FS
	giveUp  <-chan struct{}
	waiting atomic.Int32
}

// Wrap returns a file system that waits for space until ctx ends.
func Wrap(ctx context.Context, fs vfs.FS) *FS { return &FS{FS: fs, giveUp: ctx.Done()} }

// Waiting reports whether any write is waiting for space.
func (fs *FS) Waiting() bool { return fs.waiting.Load() > 0 }

func noSpace(err error) bool { return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) }

func noDescriptor(err error) bool {
	return errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE)
}

func (fs *FS) retry(op func() error) error {
	err := op()
	if noSpace(err) {
		fs.waiting.Add(1)
		defer fs.waiting.Add(-1)
	}
	for ; noSpace(err) || noDescriptor(err); err = op() {
		select {
		case <-fs.giveUp:
			return err
		case <-time.After(retryEvery):
		}
	}
	return err
}

func (fs *FS) open(op func() (vfs.File, error)) (vfs.File, error) {
	f := &file{fs: fs}
	if err := fs.retry(func() (err error) { f.File, err = op(); return err }); err != nil {
		return nil, err
	}
	return f, nil
}

// Create implements vfs.FS.
func (fs *FS) Create(name string, c vfs.DiskWriteCategory) (vfs.File, error) {
	return fs.open(func() (vfs.File, error) { return fs.FS.Create(name, c) })
}

// OpenReadWrite implements vfs.FS.
func (fs *FS) OpenReadWrite(name string, c vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return fs.open(func() (vfs.File, error) { return fs.FS.OpenReadWrite(name, c, options...) })
}

// OpenDir implements vfs.FS.
func (fs *FS) OpenDir(name string) (vfs.File, error) {
	return fs.open(func() (vfs.File, error) { return fs.FS.OpenDir(name) })
}

// Link implements vfs.FS.
func (fs *FS) Link(from, to string) error {
	return fs.retry(func() error { return fs.FS.Link(from, to) })
}

// Rename implements vfs.FS.
func (fs *FS) Rename(from, to string) error {
	return fs.retry(func() error { return fs.FS.Rename(from, to) })
}

// MkdirAll implements vfs.FS.
func (fs *FS) MkdirAll(dir string, mode os.FileMode) error {
	return fs.retry(func() error { return fs.FS.MkdirAll(dir, mode) })
}

// Unwrap implements vfs.FS.
func (fs *FS) Unwrap() vfs.FS { return fs.FS }

type file struct {
	vfs.File
	fs *FS
}

func (f *file) Write(p []byte) (written int, err error) {
	err = f.fs.retry(func() error {
		n, err := f.File.Write(p[written:])
		written += n
		return err
	})
	return written, err
}

func (f *file) WriteAt(p []byte, offset int64) (n int, err error) {
	err = f.fs.retry(func() (err error) { n, err = f.File.WriteAt(p, offset); return err })
	return n, err
}
