package presence

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/placewell/placewell/internal/base/durable"
	"github.com/placewell/placewell/internal/base/sleep"
)

// Nobody can prove that a replaced server's state is not needed. A group that has gone back to old disks looks
// just like one that has moved on, and the server may then hold the only copy of what the group lost.
// So the state is set aside, and is kept for long enough that an operator can notice.

const (
	// keptDir holds the states that were set aside, each named after the time.
	keptDir    = "replaced"
	keptLayout = "20060102T150405.000Z"
	keepFor    = 7 * 24 * time.Hour
	// trashDir is the name that a state gets before it is deleted, so that a crash leaves all of it or none.
	trashDir = "trash"
	// wantedRoom, or a quarter of a small disk, is above the level at which a replica gives up its log or refuses writes.
	wantedRoom = 1 << 30
)

// SetAside moves the directory of a replica that has stopped out of the way, so that the server next starts empty.
func (a *Agent) SetAside(state string) error {
	if a.status().Applied == 0 {
		return a.discard(state)
	}
	kept := filepath.Join(a.Member.Dir, keptDir, time.Now().UTC().Format(keptLayout))
	slog.Warn("setting this server's state aside", "to", kept, "for", keepFor)
	if err := os.MkdirAll(filepath.Dir(kept), 0o700); err != nil {
		return err
	}
	return errors.Join(os.Rename(state, kept), durable.Names(kept))
}

func (a *Agent) keepTidy(ctx context.Context) {
	for sleep.For(ctx, Every) {
		usage, _ := vfs.Default.GetDiskUsage(a.Member.Dir) // A disk of unknown size is not short.
		if err := a.tidy(time.Now(), usage); err != nil {
			slog.Warn("cannot delete a state that was set aside", "cause", err)
			sleep.For(ctx, time.Minute)
		}
	}
}

// tidy deletes the oldest state that was set aside, if its time is up or a new seat needs the room.
func (a *Agent) tidy(now time.Time, usage vfs.DiskUsage) error {
	status := a.status()
	short := (status.Bootstrapped || status.Fetched > 0) && usage.AvailBytes < min(wantedRoom, usage.TotalBytes/4)
	states, _ := os.ReadDir(filepath.Join(a.Member.Dir, keptDir)) // It is absent until the server has been replaced.
	for _, state := range states {
		if since, err := time.Parse(keptLayout, state.Name()); err == nil && (short || now.Sub(since) > keepFor) {
			slog.Warn("deleting a state that was set aside", "since", since, "disk_is_short", short)
			return a.discard(filepath.Join(a.Member.Dir, keptDir, state.Name()))
		}
	}
	return os.RemoveAll(filepath.Join(a.Member.Dir, trashDir))
}

func (a *Agent) discard(state string) error {
	trash := filepath.Join(a.Member.Dir, trashDir)
	if err := errors.Join(os.RemoveAll(trash), os.Rename(state, trash), durable.SyncDir(a.Member.Dir)); err != nil {
		return err
	}
	return os.RemoveAll(trash)
}
