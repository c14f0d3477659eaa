// Package spool keeps request bodies on disk until they are whole, under a quota for each caller.
//
// One rule shares out both bytes and descriptors: a caller may hold no more than is then left for others. So the
// largest holder is always refused first, and no number of callers can take it all. For bytes, what is left is measured
// at each write, and counts neither the reserve of a replica on the same disk nor the room that the spool has taken.
// One caller can thus have a third of the spare space, and all callers together less than half.
//
// A file is unlinked before anything is written to it, so the kernel frees it however the process ends.
package spool

import (
	"errors"
	"fmt"
	"io"
	"os"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/placewell/placewell/internal/base/diskspace"
)

var (
	// ErrNoRoom says that the caller has its whole share for now.
	ErrNoRoom = errors.New("the caller's uploads have their whole share of the disk or of its files")
	// ErrTooLarge says that a body would not fit even if the disk were empty.
	ErrTooLarge = errors.New("the body is too large for the disk")
)

// Disk is the size of a file system, and how much of it is free, in bytes.
type Disk struct{ Size, Free uint64 }

// spare leaves two reserves, since a replica gives up the copies and logs that it keeps for others at that point.
func (d Disk) spare() int64 { return int64(d.Free) - 2*int64(diskspace.Reserve(d.Size)) }

// Measure returns the disk that holds a directory.
func Measure(dir string) (Disk, error) {
	var fs unix.Statfs_t
	if err := unix.Statfs(dir, &fs); err != nil {
		return Disk{}, fmt.Errorf("measuring the disk of %s: %w", dir, err)
	}
	return Disk{Size: fs.Blocks * uint64(fs.Bsize), Free: fs.Bavail * uint64(fs.Bsize)}, nil
}

// A Spool holds the bodies of one gateway. Its exported fields are set before its first use.
type Spool struct {
	Dir      string
	MaxFiles int
	// Measure is the function of that name, except in tests.
	Measure func(dir string) (Disk, error)

	mu      sync.Mutex
	total   holding
	callers map[string]holding
}

type holding struct{ files, bytes int64 }

func (h holding) plus(more holding) holding {
	return holding{h.files + more.files, h.bytes + more.bytes}
}

// Check returns the error that a body of the given size would meet if it arrived at once. It sets nothing aside, since
// a client could then take the disk by promising bodies that it never sends.
func (s *Spool) Check(caller string, size int64) error {
	disk, err := s.Measure(s.Dir)
	if err != nil {
		return err
	}
	if size > (Disk{Size: disk.Size, Free: disk.Size}).spare()/3 {
		return ErrTooLarge
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.fits(caller, holding{bytes: size}, disk) {
		return ErrNoRoom
	}
	return nil
}

// fits is called with mu held.
func (s *Spool) fits(caller string, more holding, disk Disk) bool {
	own, total := s.callers[caller].plus(more), s.total.plus(more)
	filesFit := more.files == 0 || own.files <= int64(s.MaxFiles)-total.files
	bytesFit := more.bytes == 0 || own.bytes <= disk.spare()-more.bytes-total.bytes
	return filesFit && bytesFit
}

func (s *Spool) take(caller string, more holding, disk Disk) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	fits := s.fits(caller, more, disk)
	if fits {
		s.count(caller, more)
	}
	return fits
}

func (s *Spool) release(caller string, held holding) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.count(caller, holding{-held.files, -held.bytes})
}

// count is called with mu held.
func (s *Spool) count(caller string, change holding) {
	if s.callers == nil {
		s.callers = map[string]holding{}
	}
	s.total, s.callers[caller] = s.total.plus(change), s.callers[caller].plus(change)
	if s.callers[caller] == (holding{}) {
		delete(s.callers, caller)
	}
}

// A File is one body. Close must follow.
type File struct {
	spool  *Spool
	caller string
	file   *os.File
	size   int64
}

// Create returns an empty file, which counts against the caller.
func (s *Spool) Create(caller string) (*File, error) {
	if !s.take(caller, holding{files: 1}, Disk{}) {
		return nil, ErrNoRoom
	}
	file, err := os.CreateTemp(s.Dir, "upload-")
	if err != nil {
		s.release(caller, holding{files: 1})
		return nil, err
	}
	f := &File{spool: s, caller: caller, file: file}
	if err := os.Remove(file.Name()); err != nil {
		f.Close()
		return nil, err
	}
	return f, nil
}

// Append adds to the body. After an error, the file is good only for Close.
func (f *File) Append(p []byte) error {
	disk, err := f.spool.Measure(f.spool.Dir)
	if err != nil {
		return err
	}
	if !f.spool.take(f.caller, holding{bytes: int64(len(p))}, disk) {
		return ErrNoRoom
	}
	f.size += int64(len(p))
	_, err = f.file.Write(p)
	return err
}

// Reader returns the body from its start.
func (f *File) Reader() io.Reader { return io.NewSectionReader(f.file, 0, f.size) }

// Close gives back all that the file holds.
func (f *File) Close() {
	f.file.Close() // Nothing that it holds is needed any more.
	f.spool.release(f.caller, holding{files: 1, bytes: f.size})
}
