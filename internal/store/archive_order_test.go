package store_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/store/backup/archive"
	"github.com/placewell/placewell/internal/store/backup/restore"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/manage"
	"github.com/placewell/placewell/internal/transport/pki"
)

// writeAlone writes a record to a shard through a client that has seen no instant but after. It returns the record's key and instant.
func (a *archived) writeAlone(shard int, space string, after kv.Instant) (kv.Key, kv.Instant) {
	a.t.Helper()
	key := kv.Key{Space: space, Name: "0"}
	for i := 1; a.shards.Owner(key.Slot()) != shard; i++ {
		key.Name = fmt.Sprint(i)
	}
	// The client is told only of this shard's server, so that it learns no instant from the other.
	a.detours = map[string]string{a.shards.Shards[1-shard][0]: "127.0.0.1:1"}
	client := a.client(pki.Process)
	a.detours = nil
	client.Witness(after)
	_, _, err := client.Swap(a.t.Context(), kv.Write{Key: key, Always: true, Value: []byte("v")})
	must.Pass(a.t, err)
	return key, client.Instant()
}

// A client that has been told of an instant an hour ahead stands in for the first shard's clocks.
func TestShardsThatAreCutApartOrderTheirCommits(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	servers := slices.Concat(c.addShard(1, ""), c.addShard(1, ""))
	a := c.startBackup(c.backupDirectory())
	before := a.awaitShipped()
	c.network.block(func(from, to string) bool { return from != to && from != clientHost && to != clientHost })
	earlier, ahead := a.writeAlone(0, "earlier", kv.InstantOf(time.Now().Add(time.Hour)))
	later, at := a.writeAlone(1, "later", 0)
	c.network.block(nil)
	if at >= ahead {
		t.Fatalf("the later write is dated %v, and so is in order with %v", at, ahead)
	}
	must.Eventually(t, "the shards agree again", func() bool { return a.catalog().Latest() > ahead })

	err := a.tryRestore(t.Context(), c, restore.Store{At: at, Replace: true})
	periods := a.catalog().Periods()
	if !errors.Is(err, manage.ErrUnordered) || !strings.Contains(err.Error(), " and "+periods[1].From.String()) || periods[0].To < before {
		t.Fatalf("a restore that would keep only the later write gave %v; the backup has %v", err, periods)
	}
	for instant, want := range map[kv.Instant]string{periods[0].To: "", periods[1].From: "v"} {
		wantValues(t, a.tablesAt(instant, "earlier", "later"), want, earlier, later)
	}
	// The shards are stopped, or they would put their last notes again.
	for _, s := range servers {
		s.stop()
	}
	a.wantLostNotesNoticed(at)
	for _, s := range servers {
		s.start()
	}
	a.awaitShipped()
	must.Pass(t, a.tryRestore(t.Context(), c, restore.Store{At: at, Replace: true, History: archive.Choice{AnyOrder: true}}))
	wantValues(t, c.store(), "", earlier)
	wantValues(t, c.store(), "v", later)
}

// wantLostNotesNoticed hides each note of an agreement in turn, and then all of them. An instant that was refused must stay so.
func (a *archived) wantLostNotesNoticed(refused kv.Instant) {
	t := a.t
	notes := must.Have(filepath.Glob(a.plan.Target.Location + "/*/needs/dated-*"))(t)
	for _, lost := range append(slices.Collect(slices.Chunk(notes, 1)), notes) {
		for _, path := range lost {
			must.Pass(t, os.Rename(path, strings.Replace(path, "/dated-", "/hidden-", 1)))
		}
		catalog := a.catalog()
		if past, err := restore.Fetch(t.Context(), a.archive, catalog, refused, a.dir); err == nil {
			t.Errorf("without %v, the instant is restored: %v", lost, past.Close())
		}
		if err := errors.Join(a.archive.Verify(t.Context(), catalog[0]), a.archive.Verify(t.Context(), catalog[1])); len(lost) > 1 && !errors.Is(err, archive.ErrDamaged) {
			t.Errorf("without any notes, verifying gave %v", err)
		}
		for _, path := range lost {
			must.Pass(t, os.Rename(strings.Replace(path, "/dated-", "/hidden-", 1), path))
		}
	}
}
