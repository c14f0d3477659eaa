package supervisor

import (
	"fmt"
	"log/slog"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// The processes of a node that was killed take up to 2 s more to close their modules. The next node knows nothing
// of them, so its first status would let a module that limits its replicas be opened again, here or elsewhere.

const (
	// orphanWait bounds the wait, since a program that such a process started may have kept its lock.
	orphanWait = 5 * time.Second
	orphanPoll = 10 * time.Millisecond
)

// OutlastOrphans waits for the exit of the processes that hold an earlier node's lock on dir. It returns this node's lock.
func OutlastOrphans(dir string) (*os.File, error) { return outlast(dir, orphanWait) }

func outlast(dir string, limit time.Duration) (*os.File, error) {
	lock, err := os.Open(dir)
	if err != nil {
		return nil, err
	}
	fd := int(lock.Fd())
	for began := time.Now(); unix.Flock(fd, unix.LOCK_EX|unix.LOCK_NB) != nil; time.Sleep(orphanPoll) {
		if time.Since(began) > limit {
			slog.Warn("starting although a program of the last node still runs", "waited", limit)
			break
		}
	}
	// A shared lock can be had beside that of a program which has not exited.
	if err := unix.Flock(fd, unix.LOCK_SH|unix.LOCK_NB); err != nil {
		lock.Close()
		return nil, fmt.Errorf("cannot lock %s: %w", dir, err)
	}
	return lock, nil
}
