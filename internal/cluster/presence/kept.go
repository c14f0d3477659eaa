package presence

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"github.com/placewell/placewell/internal/base/durable"
	"github.com/placewell/placewell/internal/base/sleep"
)

// Nobody can prove that a replaced server's state is not needed. A group that has gone back to old disks looks
// just like one that has moved on, and the server may then hold the only copy of what the group lost.
// So the state is set aside, and only an operator deletes it.

const (
	// KeptDir holds the states that were set aside, each named after the time.
	KeptDir    = "replaced"
	keptLayout = "20060102T150405.000Z"
	// trashDir is the name that an empty replica's directory gets before it is deleted, so that a crash leaves all of it or none.
	trashDir = "trash"
)

// SetAside moves the directory of a replica that has stopped out of the way, so that the server next starts empty.
func (a *Agent) SetAside(state string) error {
	if a.status().Applied == 0 {
		return a.discard(state)
	}
	kept := filepath.Join(a.Member.Dir, KeptDir, time.Now().UTC().Format(keptLayout))
	slog.Warn("setting this server's state aside; delete it once it is not needed", "to", kept)
	if err := os.MkdirAll(filepath.Dir(kept), 0o700); err != nil {
		return err
	}
	return errors.Join(os.Rename(state, kept), durable.Names(kept))
}

// watchKept looks for states that were set aside. A poll does not look itself, since the disk may stall.
func (a *Agent) watchKept(ctx context.Context) {
	for ; ctx.Err() == nil; sleep.For(ctx, Every) {
		states, _ := os.ReadDir(filepath.Join(a.Member.Dir, KeptDir)) // It is absent until the server has been replaced.
		a.keeps.Store(len(states) > 0)
	}
}

func (a *Agent) discard(state string) error {
	trash := filepath.Join(a.Member.Dir, trashDir)
	if err := errors.Join(os.RemoveAll(trash), os.Rename(state, trash), durable.SyncDir(a.Member.Dir)); err != nil {
		return err
	}
	return os.RemoveAll(trash)
}
