package supervisor

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/placewell/placewell/internal/cluster/control"
)

// The processes of a node that was killed take up to 2 s more to close their modules, or any time if they are paused.
// Each has inherited the lock on a file of that node's, which is how the next node knows of them.
// The managers take a node's word for every earlier one at its address until the machine reboots, whatever directory that had.
// So a lock's name says for which address it is, and a node also looks for such locks among the files that processes have open.

const (
	// orphanWait bounds the wait, since a program that such a process started may have kept its lock.
	orphanWait = 5 * time.Second
	orphanPoll = 10 * time.Millisecond

	lockPrefix = "processes-"
	// limitedSuffix marks the lock of the processes whose program limits a module's replicas.
	limitedSuffix = ".limited"
)

// Locks holds the locks that a node gives its processes, and watches those of the nodes before it.
type Locks struct {
	limited, other *os.File

	mu      sync.Mutex
	earlier []*os.File
}

// OpenLocks opens the locks of the node with a directory and an address. It first waits for earlier processes that may have a module
// which limits its replicas, since the node's first status would let that be opened again, here or elsewhere.
func OpenLocks(dir, address string) (*Locks, error) { return openLocks(dir, address, orphanWait) }

func openLocks(dir, address string, limit time.Duration) (*Locks, error) {
	l := &Locks{}
	if err := l.open(dir, prefixAt(address)); err != nil {
		l.Close()
		return nil, fmt.Errorf("cannot keep track of the node's processes: %w", err)
	}
	releaseOrphans()
	for began := time.Now(); l.held(limitedSuffix); time.Sleep(orphanPoll) {
		if time.Since(began) > limit {
			slog.Warn("starting although a program of the last node still runs", "waited", limit)
			break
		}
	}
	return l, nil
}

// prefixAt begins the names of the locks for an address, which is another in each network namespace.
func prefixAt(address string) string {
	network, _ := os.Readlink("/proc/self/ns/net") // Only Linux has any.
	sum := sha256.Sum256([]byte(network + address))
	return fmt.Sprintf("%s%x-", lockPrefix, sum[:8])
}

// inheritedLocks opens the locks with a prefix that running processes have, even if the files have been moved or deleted.
func inheritedLocks(prefix string) (locks []*os.File) {
	processes, _ := os.ReadDir("/proc") // Without it, only the directory tells.
	for _, p := range processes {
		link := fmt.Sprintf("/proc/%s/fd/%d", p.Name(), control.LockFD)
		path, err := os.Readlink(link)
		if err != nil || !strings.HasPrefix(filepath.Base(path), prefix) {
			continue
		}
		if fd, err := unix.Open(link, unix.O_RDWR|unix.O_CLOEXEC, 0); err == nil { // Otherwise it has just exited.
			locks = append(locks, os.NewFile(uintptr(fd), strings.TrimSuffix(path, " (deleted)")))
		}
	}
	return locks
}

func (l *Locks) open(dir, prefix string) error {
	l.earlier = inheritedLocks(prefix)
	entries, err := os.ReadDir(dir)
	if err != nil {
		return err
	}
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), lockPrefix) {
			f, err := os.OpenFile(filepath.Join(dir, entry.Name()), os.O_RDWR, 0)
			if err != nil {
				return err
			}
			l.earlier = append(l.earlier, f)
		}
	}
	if l.limited, err = os.CreateTemp(dir, prefix+"*"+limitedSuffix); err != nil {
		return err
	}
	if l.other, err = os.CreateTemp(dir, prefix+"*"); err != nil {
		return err
	}
	return errors.Join(tryLock(l.limited), tryLock(l.other))
}

func tryLock(f *os.File) error { return unix.Flock(int(f.Fd()), unix.LOCK_EX|unix.LOCK_NB) }

// discard removes a lock that no process has. A file that stays is removed by the next node.
func discard(f *os.File) {
	if f != nil {
		_ = os.Remove(f.Name())
		f.Close()
	}
}

// Orphans reports whether a process of an earlier node still runs.
func (l *Locks) Orphans() bool { return l.held("") }

// held reports whether an earlier lock whose name has a suffix is still held.
func (l *Locks) held(suffix string) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.earlier = slices.DeleteFunc(l.earlier, func(f *os.File) bool {
		free := tryLock(f) == nil
		if free {
			discard(f)
		}
		return free
	})
	return slices.ContainsFunc(l.earlier, func(f *os.File) bool { return strings.HasSuffix(f.Name(), suffix) })
}

// of returns the lock for a program's processes. Nil Locks have none.
func (l *Locks) of(program *control.Program) *os.File {
	switch {
	case l == nil:
		return nil
	case slices.ContainsFunc(program.Modules, func(m control.Module) bool { return m.MaxReplicas > 0 }):
		return l.limited
	}
	return l.other
}

// Close is called once the node's own processes have exited. It leaves earlier locks that are held to the next node.
func (l *Locks) Close() {
	discard(l.limited)
	discard(l.other)
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, f := range l.earlier {
		f.Close()
	}
}
