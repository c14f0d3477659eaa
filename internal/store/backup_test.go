package store_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/gateway/ledger"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/manage"
	"github.com/placewell/placewell/internal/transport/pki"
	"github.com/placewell/placewell/internal/transport/rpc"
)

// A chain is a writer that starts each write only after the last has ended. Its
// keys fall in every shard and in two spaces, so the state at any one instant has
// just the first so many of them.
type chain struct{ written atomic.Int64 }

var chainSpaces = [2]string{"bookings", "~ledger"}

func chainKey(id int, n int64) kv.Key {
	return kv.Key{Space: chainSpaces[n%2], Name: fmt.Sprint(id, "/", n)}
}

func startChains(t *testing.T, newClient func() kv.Store) []chain {
	chains := make([]chain, 6)
	var writers sync.WaitGroup
	for id := range chains {
		s, written := newClient(), &chains[id].written
		writers.Go(func() {
			for ; t.Context().Err() == nil; written.Add(1) {
				w := kv.Write{Key: chainKey(id, written.Load()), Value: make([]byte, 100), Expiry: kv.Expiry{DeleteAfter: time.Hour}}
				if _, won, err := s.Swap(context.WithoutCancel(t.Context()), w); err != nil || !won {
					t.Errorf("%v: won = %v, error = %v", w.Key, won, err)
					return
				}
			}
		})
	}
	t.Cleanup(writers.Wait)
	return chains
}

// A chainBackup is a backup, with how far each chain had got before it began.
type chainBackup struct {
	bytes.Buffer
	ended []int64
}

func backUpChains(t *testing.T, admin *manage.Client, chains []chain) *chainBackup {
	t.Helper()
	b := new(chainBackup)
	for id := range chains {
		b.ended = append(b.ended, chains[id].written.Load())
	}
	must.Pass(t, admin.Backup(t.Context(), b))
	return b
}

// restored returns a new store that holds a backup.
func restored(t *testing.T, backup []byte) kv.Store {
	t.Helper()
	c := newCluster(t)
	c.addShard(1, "")
	must.Pass(t, c.client(pki.Admin).Restore(t.Context(), bytes.NewReader(backup), c.beginGeneration))
	return c.store()
}

func (b *chainBackup) wantOneInstant(t *testing.T, kept map[string]string) {
	t.Helper()
	s, found := restored(t, b.Bytes()), map[kv.Key]bool{}
	wantContents(t, s, "kept", kept)
	for _, space := range chainSpaces {
		for name := range contents(t, s, space) {
			found[kv.Key{Space: space, Name: name}] = true
		}
	}
	for id, ended := range b.ended {
		var n int64
		for ; found[chainKey(id, n)]; n++ {
			delete(found, chainKey(id, n))
		}
		if n < ended {
			t.Errorf("the backup has %d writes of chain %d, and %d had ended before it", n, id, ended)
		}
	}
	if len(found) > 0 {
		t.Fatalf("the backup has %d writes without one that had ended before they began", len(found))
	}
}

func TestABackupIsOfOneInstant(t *testing.T) {
	t.Parallel()
	for _, engines := range []string{"embedded", "embedded embedded embedded", "postgres", "postgres embedded postgres"} {
		t.Run(engines, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t)
			for engine := range strings.FieldsSeq(engines) {
				if engine == "embedded" {
					c.addShard(3, "")
				} else {
					primary := startPostgres(t)
					c.addShard(2, primary.URL(primary.Address))
				}
			}
			kept, admin := fill(t, c.store(), "kept", 1500), c.client(pki.Admin)
			chains := startChains(t, func() kv.Store {
				// Each client prefers another of PostgreSQL's servers, which must pause too.
				m := &kv.Map{Epoch: c.shards.Epoch}
				for _, servers := range c.shards.Shards {
					m.Shards = append(m.Shards, append(servers[1:len(servers):len(servers)], servers[0]))
				}
				c.shards = m
				return c.store()
			})
			for range 3 {
				backUpChains(t, admin, chains).wantOneInstant(t, kept)
			}
		})
	}
}

func TestABackupDuringAMoveIsOfOneInstant(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	c.addShard(1, "")
	c.addShard(1, "")
	kept, admin := fill(t, c.store(), "kept", 1500), c.client(pki.Admin) // It is not sent the new map.
	chains := startChains(t, c.store)
	_, addresses := c.startServers(1, "")
	installed := make(chan error, 1)
	go func() { installed <- c.manager.Install(t.Context(), must.Get(c.shards.Add(addresses))) }()
	var backups []*chainBackup
	for len(installed) == 0 {
		backups = append(backups, backUpChains(t, admin, chains))
	}
	must.Pass(t, <-installed)
	t.Log(len(backups), "backups were taken")
	for i := len(backups) - 1; i >= 0; i -= len(backups)/10 + 1 {
		backups[i].wantOneInstant(t, kept)
	}
}

// No attempt succeeds until its pause spans the round trip, and two backups get in each other's way.
func TestBackupsFromAfarAtOnce(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	c.addShard(1, "")
	c.addShard(1, "")
	kept, chains := fill(t, c.store(), "kept", 100), startChains(t, c.store)
	afar := map[string]string{}
	for _, servers := range c.shards.Shards {
		afar[servers[0]] = proxy(t, clientHost, func() string { return servers[0] }, func(string) filter {
			return func([]byte, bool) bool { time.Sleep(25 * time.Millisecond); return true }
		})
	}
	c.detours = afar
	for _, name := range []string{"first", "second"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			backUpChains(t, c.client(pki.Admin), chains).wantOneInstant(t, kept)
		})
	}
}

func TestAShardResumesWithoutTheBackupsClient(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	only := c.addShard(1, "")[0]
	conn := must.Have(c.dialer(pki.Admin, clientHost).Dial(t.Context(), only.config.Address, rpc.Target{Role: pki.Store, Service: kv.Service}))(t)
	defer conn.Close()
	stream := must.Have(manage.OpSnapshot.Open(t.Context(), conn, time.Hour))(t)
	defer stream.Close()
	must.Pass(t, manage.AwaitSignal(stream))
	must.Pass(t, manage.Signal(stream))
	must.Pass(t, manage.AwaitSignal(stream))

	swap(t, c.store(), kv.Write{Key: kv.Key{Space: "s"}}, true)
	must.Pass(t, manage.Signal(stream))
	if sent, err := io.ReadAll(stream); len(sent) > 0 || err == nil || !strings.Contains(err.Error(), "resumed before") {
		t.Errorf("after a write, the shard sent %d bytes of its snapshot, and then %v", len(sent), err)
	}
}

// A stuckWriter takes nothing until its function has returned.
type stuckWriter struct {
	bytes.Buffer
	wait func()
}

func (w *stuckWriter) Write(b []byte) (int, error) {
	w.wait()
	return w.Buffer.Write(b)
}

func TestASlowBackupHoldsUpNeitherWritesNorAStop(t *testing.T) {
	t.Parallel()
	for _, engine := range []string{"embedded", "postgres"} {
		t.Run(engine, func(t *testing.T) {
			t.Parallel()
			c, database := newCluster(t), ""
			if engine == "postgres" {
				primary := startPostgres(t)
				database = primary.URL(primary.Address)
			}
			only, admin := c.addShard(1, database)[0], c.client(pki.Admin)
			kept := fill(t, c.store(), "kept", 12_000)

			slow := &stuckWriter{wait: sync.OnceFunc(func() {
				for i := 0; i < len(kept); i += 100 {
					if _, _, err := admin.Swap(t.Context(), kv.Write{Key: kv.Key{Space: "kept", Name: fmt.Sprint(i)}, Always: true}); err != nil {
						t.Error(err)
					}
				}
				time.Sleep(1500 * time.Millisecond) // longer than PostgreSQL lets other transactions idle
			})}
			must.Pass(t, admin.Backup(t.Context(), slow))
			wantContents(t, restored(t, slow.Bytes()), "kept", kept)

			if err := admin.Backup(t.Context(), &stuckWriter{wait: only.stop}); err == nil || !strings.Contains(err.Error(), "taken again") {
				t.Errorf("a backup whose server stopped gave %v", err)
			}
		})
	}
}

// The request's writes came after the backup, so its answer must not be replayed.
func TestARequestThatOutlivesARestoreStoresNoAnswer(t *testing.T) {
	t.Parallel()
	c, key, fingerprint := newCluster(t), ledger.Key("", "order-1"), ledger.NewFingerprint(nil, "POST")
	c.addShard(1, "")
	reached := &struct{ kv.Store }{c.store()}
	keys := ledger.New(reached, ledger.Retention{})
	defer keys.Close()
	attempt, _, err := keys.Claim(t.Context(), key, fingerprint, time.Hour)
	must.Pass(t, err)
	var backup bytes.Buffer
	must.Pass(t, c.client(pki.Admin).Backup(t.Context(), &backup))

	reached.Store = restored(t, backup.Bytes())
	if err := keys.Settle(attempt, 1, []byte("booked")); !errors.Is(err, outcome.ErrUnknown) {
		t.Errorf("storing the answer gave %v", err)
	}
	if v := must.Have(keys.Look(t.Context(), key, fingerprint))(t); v.Standing != ledger.Running {
		t.Errorf("the ledger says %+v", v)
	}
}

func TestABackupOfAnEarlierReleaseRestores(t *testing.T) {
	t.Parallel()
	s := restored(t, must.Have(os.ReadFile("testdata/a65e469.backup"))(t))
	found := contents(t, s, "kept")
	for i := range releasedRecords {
		if name := fmt.Sprint(i); len(found) != releasedRecords || !strings.HasSuffix(found[name], releasedAnswer(i)) {
			t.Fatalf("of %d records, number %d is %q", len(found), i, found[name])
		}
	}
}
