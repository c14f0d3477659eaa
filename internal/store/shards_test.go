package store_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/store/backup/backupfile"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/transport/pki"
)

func TestAddingShardsWhileServing(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	first := c.addShard(3, "")
	stale := c.store()
	want := fill(t, stale, "kept", 2000)
	must.Pass(t, c.manager.RaiseFloor(t.Context(), 9))
	tr := startTraffic(t, c.store) // These clients are never sent another map.

	// The manager dies once the move has begun, and so do both shards' leaders.
	second, addresses := c.startServers(3, "")
	next := must.Have(c.shards.Add(addresses))(t)
	ctx, die := context.WithCancel(t.Context())
	died := make(chan error)
	go func() { died <- c.manager.Install(ctx, next) }()
	c.serving(second)
	die()
	t.Log("the first manager ended with:", <-died)
	installed := make(chan error, 1)
	successor := c.client(pki.Manager)
	go func() { installed <- successor.Install(t.Context(), next) }()
	for _, servers := range [][]*server{first, second} {
		tr.advance(5)
		leader := c.serving(servers)
		leader.stop()
		leader.start()
		wantContents(t, stale, "kept", want)
	}
	must.Pass(t, <-installed)

	c.shards = next.Settled()
	c.addShard(1, "")
	tr.verify()
	wantContents(t, c.store(), "kept", want)
	for i := range 20 {
		_, _, err := stale.Swap(t.Context(), kv.Write{Key: kv.Key{Space: "kept", Name: fmt.Sprint(i)}, Version: 8})
		wantRefusal(t, err, kv.ErrFenced)
	}
}

func TestProbeNamesTheMistake(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	used := c.addShard(1, "")[0].config.Address
	_, three := c.startServers(3, "")
	for want, addresses := range map[string][]string{
		"already holds a shard":     {used},
		"started with the replicas": three[:2],
		"already in use":            {three[0], three[0]},
	} {
		if err := c.manager.Probe(t.Context(), addresses); !errors.Is(err, kv.ErrBadMap) || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func TestAUsersProcessCannotChangeSettings(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	c.addShard(1, "")
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	if err := c.client(pki.Process).RaiseFloor(ctx, 100); err == nil {
		t.Error("it raised the floor")
	}
	swap(t, c.store(), kv.Write{Key: kv.Key{Space: "s"}, Version: 1}, true)
}

func TestBackupAndRestore(t *testing.T) {
	t.Parallel()
	for _, engine := range []string{"embedded", "postgres"} {
		t.Run("into "+engine, func(t *testing.T) {
			t.Parallel()
			var database string
			if engine == "postgres" {
				primary := startPostgres(t)
				database = primary.URL(primary.Address)
			}
			old, fresh := newCluster(t), newCluster(t)
			old.addShard(1, "")
			want := map[string]map[string]string{"a": fill(t, old.store(), "a", 1200), "\xff": fill(t, old.store(), "\xff", 3)}
			var backup bytes.Buffer
			must.Pass(t, old.client(pki.Admin).Backup(t.Context(), &backup))
			key := kv.Key{Space: "a", Name: "0"}
			later := swap(t, old.store(), kv.Write{Key: key, Always: true}, true)

			fresh.addShard(1, database)
			fresh.addShard(1, "")
			admin := fresh.client(pki.Admin)
			if err := admin.Restore(t.Context(), bytes.NewReader(backup.Bytes()[:backup.Len()-1]), fresh.beginGeneration); !errors.Is(err, backupfile.ErrBadBackup) {
				t.Errorf("a backup without its end gave %v", err)
			}
			wantContents(t, admin, "a", nil)
			for range 2 {
				must.Pass(t, admin.Restore(t.Context(), bytes.NewReader(backup.Bytes()), fresh.beginGeneration))
			}
			for space, records := range want {
				wantContents(t, admin, space, records)
			}
			if r := swap(t, admin, kv.Write{Key: key, Always: true}, true); r.Revision <= later.Revision {
				t.Errorf("revision %d follows %d", r.Revision, later.Revision)
			}
			if err := admin.Restore(t.Context(), bytes.NewReader(backup.Bytes()), fresh.beginGeneration); err == nil {
				t.Error("a store in use was overwritten")
			}
		})
	}
}
