package storekeeper

import (
	"errors"
	"sync/atomic"
	"testing"

	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/manage"
	"github.com/placewell/placewell/internal/transport/pki"
)

func TestClientsAreRelievedOnlyOfCommitsThatTheManagersHaveLogged(t *testing.T) {
	w, present, _, logged := withOldDisk(t)
	w.serve(present)
	pool := kv.NewPool(w.dialer(pki.Process))
	defer pool.Close()
	var told kv.Mark
	w.leadUntil("the server is reminded of a commit that is not logged", func(*Keeper) bool {
		reminder, err := w.client.Recall(t.Context(), w.address)
		if err == nil {
			told, err = kv.OpSeen.CallPooled(t.Context(), pool, w.address, struct{}{})
		}
		return err == nil && reminder.Seen.After(logged)
	})
	if told.Time != logged.Time {
		t.Errorf("a client is told of %+v, and the log had %+v", told, logged)
	}
}

func TestADeposedManagerVouchesForNoDisk(t *testing.T) {
	w, present, _, _ := withOldDisk(t)
	w.serve(present)
	var rounds atomic.Int32
	w.confirm = func() error {
		rounds.Add(1)
		return errors.New("another manager leads")
	}
	var reminder manage.Reminder
	w.leadUntil("the manager has tried to remind the server", func(*Keeper) bool {
		var err error
		reminder, err = w.client.Recall(t.Context(), w.address)
		return err == nil && (reminder.Since != 0 || rounds.Load() > 3)
	})
	if reminder.Since != 0 {
		t.Errorf("the server has the reminder %+v", reminder)
	}
}

func TestAReminderIsRecentOnlyIfTheManagersHaveNotGoneBack(t *testing.T) {
	w, _, _, _ := withOldDisk(t)
	w.leadUntil("the mark that was logged counts as recent", func(k *Keeper) bool { return k.reminderFor(w.shards, 0).Recent })
	var recent bool
	w.leadUntil("the mark is outdated", func(k *Keeper) bool {
		k.progress.edit(w.shards.ID(0), func(known *shardProgress) { known.Stale = true })
		recent = k.reminderFor(w.shards, 0).Recent
		return true
	})
	if recent {
		t.Error("managers that have gone back in time call their mark recent")
	}
}
