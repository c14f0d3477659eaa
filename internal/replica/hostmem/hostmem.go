// Package hostmem keeps a small value in the host's memory, where it outlasts its
// process and not a reboot. Storing the value takes no system call.
//
// Each value is a file in /dev/shm, in a folder that only its user can enter. It may vanish whenever its
// process is not running, so use it only for what can be done without.
//
// A copy of the file has no value, even if it is written over the original. The file holds its own seal, which is its inode
// and the time of its last change. Only the kernel sets those, and stores to the mapped memory leave them as they are.
package hostmem

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// maxFiles is how many of a user's values are kept while no process has them open. Each takes a page.
const maxFiles = 1024

// Only tests change these.
var (
	root     = "/dev/shm"
	bootFile = "/proc/sys/kernel/random/boot_id"
)

// A Cell is an open value. T must have no pointers. It is not safe for concurrent use.
type Cell[T comparable] struct {
	file   *os.File
	memory []byte
	page   *page[T]
}

// page has two copies, so that a process which is killed while it stores one leaves the other whole.
type page[T any] struct {
	used    atomic.Int64 // in nanoseconds since 1970; it comes first, for lastUse
	seal    seal
	current atomic.Uint32
	copies  [2]T
}

// A seal differs between any two files, and changes whenever a file is written other than through its mapping.
type seal struct {
	device, inode uint64
	changed       unix.Timespec
}

func sealOf(file *os.File) (seal, error) {
	var stat unix.Stat_t
	err := unix.Fstat(int(file.Fd()), &stat)
	return seal{uint64(stat.Dev), stat.Ino, stat.Ctim}, err //nolint:unconvert // Its type differs between systems.
}

// Open returns the cell that belongs to a directory and a name. It holds the zero value at first, and again after a
// reboot. The name must change with the layout of T. Open fails if another process has the cell open.
func Open[T comparable](dir, name string) (_ *Cell[T], err error) {
	boot, err := os.ReadFile(bootFile) // The files would outlast a reboot if root were a disk.
	if err != nil {
		return nil, err
	}
	prefix, err := prefixOf(dir)
	if err != nil {
		return nil, err
	}
	size := int(unsafe.Sizeof(page[T]{}))
	file, err := lock(prefix+digest(fmt.Sprintln(name, string(boot), size)), os.O_CREATE)
	if err != nil {
		return nil, err
	}
	c := &Cell[T]{file: file}
	if c.memory, err = mapFile(file.Name(), size); err != nil {
		return nil, errors.Join(fmt.Errorf("mapping %s: %w", file.Name(), err), file.Close())
	}
	c.page = (*page[T])(unsafe.Pointer(&c.memory[0]))
	if err := c.reseal(); err != nil {
		return nil, errors.Join(err, c.Close())
	}
	sweep(surplus(filepath.Dir(prefix)))
	return c, nil
}

// reseal empties a page that is not the file's own. The first store to a mapping may count as a change, so it seals any page anew.
func (c *Cell[T]) reseal() error {
	found, err := sealOf(c.file)
	if err != nil {
		return err
	}
	if c.page.seal != found {
		clear(c.page.copies[:])
	}
	c.Touch()
	c.page.seal, err = sealOf(c.file)
	return err
}

// mapFile first writes the missing bytes, since a store to a page that has no room would kill the process.
// It opens the file anew, since a mapping would hold the lock, and the kernel may free that after the process has been reaped.
func mapFile(path string, size int) ([]byte, error) {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	if _, err := file.WriteAt(make([]byte, max(int64(size)-info.Size(), 0)), info.Size()); err != nil {
		return nil, err
	}
	return unix.Mmap(int(file.Fd()), 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
}

// Load returns the value.
func (c *Cell[T]) Load() T { return c.page.copies[c.page.current.Load()%2] }

// Store replaces the value, atomically as any later process sees it.
func (c *Cell[T]) Store(value *T) {
	if current := c.page.current.Load() % 2; c.page.copies[current] != *value {
		c.page.copies[1-current] = *value
		c.page.current.Store(1 - current)
	}
}

// Touch notes that the cell is still in use. Those that were used longest ago are the first to be removed.
func (c *Cell[T]) Touch() { c.page.used.Store(time.Now().UnixNano()) }

// lastUse returns when the cell in a file was last touched, or 0 if there is no such file.
// One that has never been touched may be in the middle of its first Open, so it is as old as its file.
func lastUse(path string) (used int64) {
	file, err := os.Open(path)
	if err != nil {
		return 0
	}
	defer file.Close()
	if binary.Read(file, binary.NativeEndian, &used) == nil && used != 0 {
		return used
	}
	info, err := file.Stat()
	if err != nil {
		return 0
	}
	return info.ModTime().UnixNano()
}

// Close leaves the value to the next process.
func (c *Cell[T]) Close() error {
	c.Touch()
	return errors.Join(unix.Munmap(c.memory), c.file.Close())
}

// Forget removes this user's cells of a directory, as a reboot would.
func Forget(dir string) error {
	prefix, err := prefixOf(dir)
	if err != nil {
		return err
	}
	paths, err := filepath.Glob(prefix + "*")
	for _, path := range paths {
		err = errors.Join(err, os.RemoveAll(path))
	}
	return err
}

// prefixOf returns how the paths of a directory's cells begin. It makes the user's folder, and refuses one that others can change.
func prefixOf(dir string) (string, error) {
	dir, err := filepath.Abs(dir)
	if err != nil {
		return "", err
	}
	folder := filepath.Join(root, fmt.Sprint("placewell-", os.Geteuid()))
	if err := os.Mkdir(folder, 0o700); err != nil && !errors.Is(err, os.ErrExist) {
		return "", err
	}
	info, err := os.Lstat(folder)
	if err != nil {
		return "", err
	}
	if !info.IsDir() || info.Mode().Perm()&0o077 != 0 || int(info.Sys().(*syscall.Stat_t).Uid) != os.Geteuid() {
		return "", fmt.Errorf("%s is not a directory of this user alone", folder)
	}
	return filepath.Join(folder, digest(dir)+"-"), nil
}

func digest(text string) string {
	sum := sha256.Sum256([]byte(text))
	return fmt.Sprintf("%x", sum[:12])
}

// lock opens a file that no other process has open.
func lock(path string, flags int) (*os.File, error) {
	file, err := os.OpenFile(path, os.O_RDWR|flags, 0o600)
	if err != nil {
		return nil, err
	}
	if err := unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		return nil, errors.Join(fmt.Errorf("another process uses %s: %w", path, err), file.Close())
	}
	return file, nil
}

// A use is a file, and when it was last used.
type use struct {
	path string
	at   int64
}

// surplus returns the files beyond the maxFiles that were used last.
func surplus(folder string) (uses []use) {
	entries, _ := os.ReadDir(folder)
	if len(entries) <= maxFiles {
		return nil
	}
	for _, entry := range entries {
		path := filepath.Join(folder, entry.Name())
		uses = append(uses, use{path, lastUse(path)})
	}
	slices.SortFunc(uses, func(a, b use) int { return cmp.Compare(b.at, a.at) })
	return uses[maxFiles:]
}

// sweep removes the files that are closed, and have not been used since. What it fails to remove is left for the next.
// It does not even lock the others, since that could make their owner's Open fail.
func sweep(uses []use) {
	for _, u := range uses {
		if lastUse(u.path) != u.at {
			continue
		}
		if file, err := lock(u.path, 0); err == nil {
			_ = errors.Join(os.Remove(u.path), file.Close())
		}
	}
}
