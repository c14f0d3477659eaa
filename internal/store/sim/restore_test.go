package sim

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/placewell/placewell/internal/store/manage"
)

func (w *world) backUpManagers() {
	path := filepath.Join(w.dir, fmt.Sprint("managers-", len(w.managerBackups)))
	w.do("backup managers", func(ctx context.Context) error {
		var file bytes.Buffer
		if err := w.operator().Backup(ctx, &file); err != nil {
			return err
		}
		return os.WriteFile(path, file.Bytes(), 0o600)
	})
	w.managerBackups = append(w.managerBackups, path)
}

func (w *world) restoreManagers(forgetShards bool) {
	path := pick(w, w.managerBackups...)
	w.wipe(w.managers...)
	w.do(fmt.Sprintf("restore %s, forget shards: %v", filepath.Base(path), forgetShards), func(ctx context.Context) error {
		return w.operator().Restore(ctx, path, forgetShards)
	})
	// A backup may know no address that is still in use. Any shard leads to the rest.
	if health := w.health(); !forgetShards && health.Problem() != "" {
		w.add(pick(w, w.shards...))()
	}
}

// A storeBackup is a file, and the model's view of the store that it was taken from.
type storeBackup struct {
	file         []byte
	past         lineage
	began, ended time.Time
}

func (w *world) backUpStore() {
	var file bytes.Buffer
	began := time.Now()
	w.do("backup store", func(ctx context.Context) error {
		return w.withStore(ctx, func(c *manage.Client) error { return c.Backup(ctx, &file) })
	})
	w.storeBackups = append(w.storeBackups, storeBackup{file.Bytes(), slices.Clone(w.model.past), began, time.Now()})
}

// backUpInAnyState takes a backup of the store, half of the time while slots move.
func (w *world) backUpInAnyState() {
	if pick(w, true, false) {
		defer w.beginAddShard()()
		w.wait(time.Second)
	}
	w.backUpStore()
}

func (w *world) load(ctx context.Context, backup storeBackup) error {
	return w.withStore(ctx, func(c *manage.Client) error { return w.operator().RestoreStore(ctx, c, bytes.NewReader(backup.file)) })
}

// restoreStore loads any backup into a store that stopped serving at lostAt.
func (w *world) restoreStore(lostAt time.Time) {
	i := w.random.IntN(len(w.storeBackups))
	backup := w.storeBackups[i]
	var finished bool
	w.do(fmt.Sprint("restore store-", i), func(ctx context.Context) error {
		err := w.load(ctx, backup)
		if finished = err != nil && strings.Contains(err.Error(), "serves an earlier restore"); finished {
			return nil
		}
		return err
	})
	if finished { // Another file's restore has ended, so the manual asks for empty servers again.
		w.wipe(slices.Concat(w.shards...)...)
		w.do(fmt.Sprint("restore store-", i), func(ctx context.Context) error { return w.load(ctx, backup) })
	}
	w.model.past = append(slices.Clone(backup.past), loss{backup.began, lostAt, everySlot, backup.ended})
}

// restoreElsewhere replaces the whole store by one with other addresses, and any
// number of shards. The machines must not write first, so they are stopped or cut off.
func (w *world) restoreElsewhere() {
	if pick(w, true, false) {
		w.stopMachines()
		defer w.startMachines()
	}
	for _, m := range w.machines {
		w.network.Isolate(m.name, true)
		defer w.network.Isolate(m.name, false)
	}
	lostAt := w.destroy(slices.Concat(w.shards...)...)
	if w.shards = nil; pick(w, true, false) {
		w.restoreManagers(true)
	} else {
		w.do("shard forget", w.operator().ForgetShards)
	}
	for range 1 + w.random.IntN(2) {
		w.addShard()
	}
	// A first restore, perhaps of the wrong file, may get any distance. It must leave no trace.
	ctx, cancel := context.WithTimeout(w.Context(), time.Duration(w.random.Int64N(int64(time.Second))))
	defer cancel()
	w.note("a first restore gives %v", w.load(ctx, pick(w, w.storeBackups...)))
	w.restoreStore(lostAt)
}

// loseShard wipes one shard while the machines run. Nothing may pass for a cure
// but going on without its records, or restoring the whole store.
func (w *world) loseShard() {
	i := w.random.IntN(len(w.shards))
	lostAt := w.wipe(w.shards[i]...)
	w.wait(3 * time.Second)
	if members := addresses(w.shards[i]); w.operator().AddShard(w.Context(), members) == nil {
		w.Fatalf("false success: shard add accepted the empty replicas %v in place of a lost shard", members)
	}
	if pick(w, true, false) {
		w.reset()
		w.model.past = append(w.model.past, loss{to: lostAt, slots: slotsOf(i, len(w.shards))})
	} else {
		w.restoreStore(w.wipe(slices.Concat(w.shards...)...))
	}
}
