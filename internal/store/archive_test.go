package store_test

import (
	"bytes"
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/gateway/ledger"
	"github.com/placewell/placewell/internal/store/backup/archive"
	"github.com/placewell/placewell/internal/store/backup/restore"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/testing/locals3"
	"github.com/placewell/placewell/internal/transport/pki"
)

func TestEveryInstantOfAContinuousBackupHasWholeTransactions(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	servers := c.addShard(3, "")
	c.addShard(1, "")
	a, r := c.startBackup(c.backupDirectory()), &rounds{t: t, client: c.client(pki.Process)}
	r.run(4)

	cut := c.serving(servers).host()
	c.network.block(func(from, to string) bool { return from == cut || to == cut })
	r.run(2)
	c.network.block(nil)
	a.awaitShipped()

	leader := c.serving(servers)
	leader.stop()
	r.run(2)
	must.Pass(t, os.RemoveAll(leader.config.Dir))
	leader.start()

	// From here on, only what each commit has heard of orders the shards' instants.
	r.client.Witness(kv.InstantOf(time.Now().Add(time.Minute)))
	r.run(5)
	must.Eventually(t, "the rounds are shipped", func() bool { a.progress(0); return a.catalog().Latest() >= r.committed[11] })
	must.Pass(t, a.catalog().CheckGaps())
	for round := 2; round <= 12; round++ {
		for _, tenths := range []kv.Instant{0, 3, 7} {
			at := r.within(round, tenths)
			r.wantAsOf(a.tablesAt(at, "rounds"), at)
		}
	}
}

func TestALiveStoreGoesBackAndKeepsItsLaterKeys(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	c.addShard(3, "")
	c.addShard(1, "")
	a, r := c.startBackup(c.backupDirectory()), &rounds{t: t, client: c.client(pki.Process)}
	book := ledger.New(r.client, ledger.Retention{})
	defer book.Close()
	claim := func(key string) (*ledger.Attempt, ledger.Standing) {
		attempt, verdict, err := book.Claim(t.Context(), ledger.Key("", key), ledger.Fingerprint{}, time.Hour)
		must.Pass(t, err)
		return attempt, verdict.Standing
	}
	r.run(3)
	// A shard is added after the instant, so a third of the records must go to it.
	c.addShard(1, "")
	c.raiseFormat()
	a.awaitShipped()
	r.run(1)
	later := strings.Fields("a b c d e f g h i j k l")
	for i, key := range later {
		if attempt, _ := claim(key); i%2 == 0 {
			must.Pass(t, book.Settle(attempt, 1, bytes.Repeat([]byte("paid"), 50)))
		}
	}
	must.Pass(t, c.manager.RaiseFloor(t.Context(), 77))

	order := restore.Store{At: r.committed[1]}
	if err := a.restoreInto(t.Context(), c, order); err == nil || !strings.Contains(err.Error(), "--replace") {
		t.Fatalf("a restore into a used store gave %v", err)
	}
	order.Replace = true
	must.Pass(t, a.restoreInto(t.Context(), c, order))
	wantValues(t, r.client, "2", roundKeys()...)
	for i, key := range later {
		// As after any crash, a claim reads as running until its request's time is up.
		if _, standing := claim(key); standing != []ledger.Standing{ledger.Unknown, ledger.Running}[i%2] {
			t.Errorf("the key %s, which was used after the instant, is %v", key, standing)
		}
	}
	if _, standing := claim("unused"); standing != ledger.Claimed {
		t.Errorf("an unused key is %v", standing)
	}
	if _, _, err := r.client.Swap(t.Context(), kv.Write{Key: roundKeys()[0], Always: true, Version: 76}); !errors.Is(err, kv.ErrFenced) {
		t.Errorf("a write below the later floor gave %v", err)
	}

	// The backup goes on, and still has the history that was left.
	x := begin(t, r.client)
	x.put("after", roundKeys()...)
	must.Pass(t, x.commit())
	wantValues(t, a.tablesAt(a.awaitShipped(), "rounds"), "after", roundKeys()...)
	wantValues(t, a.tablesAt(r.committed[3], "rounds"), "4", roundKeys()...)
}

func TestALostStoreIsRestoredFromABucketThatWasOutOfReach(t *testing.T) {
	t.Parallel()
	target, service := locals3.Start(t)
	c := newCluster(t)
	servers := slices.Concat(c.addShard(1, ""), c.addShard(1, ""))
	a, r := c.startBackup(target), &rounds{t: t, client: c.client(pki.Process)}
	must.Pass(t, service.Signal(syscall.SIGSTOP))
	must.Eventually(t, "the shard reports its problem", func() bool { r.run(1); return a.progress(0).Problem != "" })
	must.Pass(t, c.manager.RaiseFloor(t.Context(), 77))
	servers[0].stop()
	servers[0].start()
	must.Pass(t, service.Signal(syscall.SIGCONT))
	shipped := a.awaitShipped()
	must.Pass(t, a.catalog().CheckGaps())
	for _, s := range servers {
		s.stop()
	}

	next := newCluster(t)
	next.addShard(1, "")
	if err := a.restoreInto(t.Context(), next, restore.Store{}); !errors.Is(err, restore.ErrLoss) {
		t.Fatalf("a restore from a backup that was never closed gave %v", err)
	}
	must.Pass(t, a.restoreInto(t.Context(), next, restore.Store{AcceptLoss: true}))
	r.wantAsOf(next.store(), shipped)
	if floor := next.manager.Inspect(t.Context(), next.shards.Shards[0]).Settings.Floor; floor != 77 {
		t.Errorf("the floor is %d", floor)
	}
}

func TestADamagedContinuousBackupIsRefusedWhileTheStoreServes(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	c.addShard(1, "")
	c.addShard(1, "")
	a, r := c.startBackup(c.backupDirectory()), &rounds{t: t, client: c.client(pki.Process)}
	r.run(1)
	a.awaitShipped()
	order := restore.Store{At: a.awaitShipped(), Replace: true, AcceptLoss: true}
	r.run(1)
	for _, folder := range []string{"files", "bases", "log"} {
		paths := must.Have(filepath.Glob(a.plan.Target.Location + "/shard-2-*/" + folder + "/[0-9a-f]*"))(t)
		flip := func() {
			for _, path := range paths {
				content := must.Have(os.ReadFile(path))(t)
				if len(content) > 0 {
					content[len(content)/2] ^= 1
				}
				must.Pass(t, os.WriteFile(path, content, 0o600))
			}
		}
		flip()
		if err := a.restoreInto(t.Context(), c, order); !errors.Is(err, archive.ErrDamaged) {
			t.Errorf("with damaged %s, the restore gave %v", folder, err)
		}
		if err := a.archive.Verify(t.Context(), a.catalog()[1]); !errors.Is(err, archive.ErrDamaged) {
			t.Errorf("with damaged %s, verifying gave %v", folder, err)
		}
		flip()
		for _, path := range paths {
			must.Pass(t, os.Rename(path, filepath.Join(c.dir, filepath.Base(path))))
		}
		if err := a.restoreInto(t.Context(), c, order); err == nil {
			t.Errorf("without its %s, the backup was restored", folder)
		}
		for _, path := range paths {
			must.Pass(t, os.Rename(filepath.Join(c.dir, filepath.Base(path)), path))
		}
		wantValues(t, r.client, "2", roundKeys()...)
	}
	must.Pass(t, a.restoreInto(t.Context(), c, order))
	wantValues(t, r.client, "1", roundKeys()...)
}

func TestAnInterruptedRestoreFromAContinuousBackupIsRepeated(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	servers := c.addShard(3, "")
	other := c.addShard(1, "")[0]
	a, r := c.startBackup(c.backupDirectory()), &rounds{t: t, client: c.client(pki.Process)}
	r.run(1)
	order := restore.Store{At: a.awaitShipped(), Replace: true}
	r.run(1)

	// One server is cut off, so only the other shard is replaced before the command is killed.
	ctx, kill := context.WithCancel(t.Context())
	first, ended := order, make(chan error, 1)
	first.Say = func(step string) {
		if cut := servers[1].host(); strings.HasPrefix(step, "replacing") {
			c.network.block(func(from, to string) bool { return from == cut || to == cut })
		}
	}
	go func() { ended <- a.restoreInto(ctx, c, first) }()
	must.Eventually(t, "one shard is held", func() bool {
		if len(ended) > 0 {
			t.Fatal("the restore ended before it held a shard: ", <-ended)
		}
		return c.manager.Inspect(t.Context(), []string{other.config.Address}).Held
	})
	if kill(); <-ended == nil {
		t.Fatal("the restore ended without one of its servers")
	}
	c.network.block(nil)

	// In the next, a leader restarts before the shards are opened.
	order.Managers = restore.Unmanaged{Client: c.client(pki.Admin), BeginGeneration: func(ctx context.Context) error {
		leader := c.serving(servers)
		leader.stop()
		leader.start()
		return c.beginGeneration(ctx)
	}}
	must.Pass(t, a.restoreInto(t.Context(), c, order))
	wantValues(t, r.client, "1", roundKeys()...)
}

func TestABackupsFileCarriesTransactions(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	c.addShard(1, "")
	c.addShard(1, "")
	c.raiseFormat()
	x, large := begin(t, c.store()), kv.Key{Space: "large", Name: strings.Repeat("k", kv.MaxName)}
	for c.shards.Owner(large.Slot()) == c.shards.Owner(x.Slot) {
		large.Name = large.Name[1:] + "x"
	}
	x.put("new", roundKeys()...)
	x.put(strings.Repeat("v", kv.MaxValue), large)
	// The shards cannot reach each other, so the backup has a decision on one and intents on the other.
	c.network.block(func(from, to string) bool { return from != clientHost && to != clientHost })
	must.Pass(t, x.commit())
	var backup bytes.Buffer
	must.Pass(t, c.client(pki.Admin).Backup(t.Context(), &backup))
	s := restored(t, backup.Bytes())
	wantValues(t, s, "new", roundKeys()...)
	wantValues(t, s, strings.Repeat("v", kv.MaxValue), large)
}
