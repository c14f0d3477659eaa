package store_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/field"
	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/manage"
	"github.com/placewell/placewell/internal/store/shard"
	"github.com/placewell/placewell/internal/transport/pki"
)

func TestAnUnfinishedRestoreServesNobodyAndLeavesNothing(t *testing.T) {
	t.Parallel()
	backupOf := func(space string) (io.ReadSeeker, map[string]string) {
		old := newCluster(t)
		old.addShard(1, "")
		want := fill(t, old.store(), space, 700)
		var file bytes.Buffer
		must.Pass(t, old.client(pki.Admin).Backup(t.Context(), &file))
		return bytes.NewReader(file.Bytes()), want
	}
	first, _ := backupOf("first")
	second, want := backupOf("second")
	c := newCluster(t)
	c.addShard(1, "")
	admin := c.client(pki.Admin)
	must.Pass(t, admin.Restore(t.Context(), first, c.beginGeneration))
	must.Pass(t, admin.Reseal(t.Context(), 0, nil, []byte("seal")))

	must.Pass(t, admin.Hold(t.Context(), 0))
	ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
	defer cancel()
	_, err := c.store().Get(ctx, kv.Key{Space: "first", Name: "0"})
	wantRefusal(t, err, outcome.ErrRefused)
	if err := admin.Backup(t.Context(), io.Discard); err == nil {
		t.Error("a store was backed up in the middle of its restore")
	}

	must.Pass(t, admin.Restore(t.Context(), second, c.beginGeneration))
	wantContents(t, admin, "first", nil)
	wantContents(t, admin, "second", want)
	if err := admin.Reseal(t.Context(), 0, []byte("seal"), []byte("next")); !errors.Is(err, manage.ErrSealBroken) {
		t.Errorf("a seal from before the restore gave %v", err)
	}
}

// The test plays a giver that grants one slot, and is lost while it copies the next.
func TestAResetServesNothingOfAnUnfinishedCopy(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	c.addShard(1, "")
	_, taker := c.startServers(1, "")
	c.shards = must.Have(c.shards.Add(taker))(t)
	admin := c.client(pki.Manager)
	must.Pass(t, admin.SetUpNewest(t.Context(), c.shards))
	must.Pass(t, admin.Configure(t.Context(), kv.Settings{Map: c.shards, Index: 1, Format: kv.RowFormat}))
	copySlot := func(slot int, grant bool) kv.Key {
		move := kv.Move{Layout: c.shards.Layout(), Span: kv.Span{From: slot, To: slot + 1}, ID: uint64(slot)}
		opened := must.Have(admin.Transfer(t.Context(), 1, shard.Opening(move)))(t)
		key := kv.Pin("@s", slot, "k")
		rowKey, row := "r\x02@s\x00"+key.Name[:2]+key.Name, field.AppendBytes(field.AppendUints(nil, 1), "copied")
		rows := field.AppendBytes(field.AppendBytes(nil, rowKey), row)
		if !must.Have(admin.Transfer(t.Context(), 1, kv.Transfer{Move: move, From: opened.Cursor, To: []byte(rowKey), Rows: rows, Grant: grant}))(t).Taken {
			t.Fatal("the page was not taken")
		}
		return key
	}
	granted, unfinished := copySlot(kv.Slots-2, true), copySlot(kv.Slots-1, false)

	must.Pass(t, admin.Claim(t.Context(), 1))
	admin.SetMap(c.shards.Settled())
	wantValues(t, admin, "copied", granted)
	wantValues(t, admin, "", unfinished)
}

// A rereader runs again when its backup is read for the second time, which is to load it.
type rereader struct {
	*bytes.Reader
	again func()
}

func (r rereader) Seek(offset int64, whence int) (int64, error) {
	r.again()
	return r.Reader.Seek(offset, whence)
}

func backupOfSome(t *testing.T) (backup []byte, want map[string]string) {
	old := newCluster(t)
	old.addShard(1, "")
	want = fill(t, old.store(), "s", 50)
	var file bytes.Buffer
	must.Pass(t, old.client(pki.Admin).Backup(t.Context(), &file))
	return file.Bytes(), want
}

func TestARestoreThatAnotherHasDisplacedFails(t *testing.T) {
	t.Parallel()
	backup, _ := backupOfSome(t)
	c := newCluster(t)
	c.addShard(1, "")
	// The second is interrupted once it has erased.
	second := func() {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		_ = c.client(pki.Admin).Restore(ctx, rereader{bytes.NewReader(backup), cancel}, c.beginGeneration)
	}
	if err := c.client(pki.Admin).Restore(t.Context(), rereader{bytes.NewReader(backup), second}, c.beginGeneration); !errors.Is(err, manage.ErrRestoreDisplaced) {
		t.Errorf("the first restore gave %v", err)
	}
}

func TestARestoreThatHasOpenedOneShardCanBeRepeated(t *testing.T) {
	t.Parallel()
	backup, want := backupOfSome(t)
	c := newCluster(t)
	c.addShard(1, "")
	second := c.addShard(1, "")[0]
	admin := c.client(pki.Admin)
	must.Pass(t, admin.Restore(t.Context(), bytes.NewReader(backup), c.beginGeneration))

	// The second shard is taken back to where its last step had not arrived.
	mark := admin.Inspect(t.Context(), c.shards.Shards[1]).Restore
	must.Pass(t, admin.Hold(t.Context(), 1))
	pool := kv.NewPool(c.dialer(pki.Admin, clientHost))
	defer pool.Close()
	conn := must.Have(pool.Get(t.Context(), second.config.Address))(t)
	loading, loaded := mark, mark
	loading.Stage, loaded.Stage = kv.Loading, kv.Loaded
	must.Have(manage.OpRestore.Call(t.Context(), conn, kv.RestoreStep{To: loading, Shard: kv.Settings{Map: c.shards, Index: 1}}))(t)
	must.Have(manage.OpRestore.Call(t.Context(), conn, kv.RestoreStep{From: loading, To: loaded}))(t)
	maps.DeleteFunc(want, func(name, _ string) bool { return c.shards.Owner(kv.Slot(name)) == 1 })

	for name := range want {
		written := swap(t, admin, kv.Write{Key: kv.Key{Space: "s", Name: name}, Always: true, Value: []byte("later")}, true)
		want[name] = fmt.Sprint(written.Revision, "later")
	}
	must.Pass(t, admin.Restore(t.Context(), bytes.NewReader(backup), c.beginGeneration))
	wantContents(t, admin, "s", want)
}

// A shard that serves may take a write at any moment, which would leave a second restore unable to end.
func TestAFinishedRestoreIsNeverErased(t *testing.T) {
	t.Parallel()
	backup, want := backupOfSome(t)
	c := newCluster(t)
	c.addShard(1, "")
	c.addShard(1, "")
	admin := c.client(pki.Admin)
	var empty bytes.Buffer
	must.Pass(t, admin.Backup(t.Context(), &empty))
	must.Pass(t, admin.Restore(t.Context(), bytes.NewReader(backup), c.beginGeneration))
	must.Pass(t, admin.Restore(t.Context(), rereader{bytes.NewReader(backup), func() { t.Error("the repeat erased the store") }}, c.beginGeneration))
	if err := admin.Restore(t.Context(), bytes.NewReader(empty.Bytes()), c.beginGeneration); err == nil {
		t.Error("another backup was restored over it")
	}
	wantContents(t, admin, "s", want)
}
