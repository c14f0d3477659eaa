package store_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/store/backup/restore"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/manage"
	"github.com/placewell/placewell/internal/transport/pki"
)

func (x *txn) deferPut(value string, keys ...kv.Key) {
	for _, key := range keys {
		x.Deferred = append(x.Deferred, kv.Rider{Kind: kv.StepSwap, Write: kv.Write{Key: key, Always: true, Value: []byte(value)}})
	}
}

// finish is commit for a transaction that may have deferred writes.
func (x *txn) finish() error {
	if len(x.Deferred) == 0 {
		return x.commit()
	}
	committed, missing, err := x.Finish(x.t.Context(), x.s, &x.Decision)
	x.Keys, x.Deferred = x.AllKeys(), nil
	for _, r := range missing {
		_, writeErr := x.s.Step(x.t.Context(), r.Write, r.Step(x.Txn))
		err = errors.Join(err, writeErr)
	}
	if committed || err != nil {
		return err
	}
	return x.commit()
}

// A stagedPair is two commits that no shard has been able to decide. Every write of one has landed, and the other has a leg still to come.
type stagedPair struct {
	*cluster
	whole, part []kv.Key
	late        kv.Leg
}

// stagePair leaves the shards unable to reach each other.
func (c *cluster) stagePair() *stagedPair {
	p, s := &stagedPair{cluster: c}, c.store()
	c.network.block(func(from, to string) bool { return from != clientHost && to != clientHost })
	for i, keys := range []*[]kv.Key{&p.whole, &p.part} {
		x := begin(c.t, s)
		for n := range 12 {
			*keys = append(*keys, kv.Key{Space: "staged", Name: fmt.Sprint(i, "/", n)})
		}
		x.put("new", (*keys)[:4]...)
		x.deferPut("new", (*keys)[4:]...)
		x.Version = 1
		legs := x.Legs(s, &x.Decision)
		if len(legs) != 2 || len(legs[1].Step.Riders) == 0 {
			c.t.Fatalf("the keys do not lie on both shards: %+v", legs)
		}
		p.late = legs[0]
		for _, leg := range legs[i:] {
			if answer := must.Have(s.Step(c.t.Context(), leg.Write, leg.Step))(c.t); answer.Status != kv.OK {
				c.t.Fatalf("a leg got %+v", answer)
			}
		}
	}
	return p
}

// wantDecided requires the whole commit to stand and the other to vanish, even though its last leg comes in the end.
func (p *stagedPair) wantDecided(s kv.Store) {
	p.t.Helper()
	wantValues(p.t, s, "new", p.whole...)
	must.Eventually(p.t, "the commit is withdrawn or has ended", func() bool { return p.late.Step.Txn.Abort(p.t.Context(), s, p.part) == nil })
	wantValues(p.t, s, "", p.part...)
}

func (p *stagedPair) wantLateLegRefused() {
	p.t.Helper()
	if answer, err := p.store().Step(p.t.Context(), p.late.Write, p.late.Step); err == nil && answer.Status == kv.OK {
		p.t.Error("a write has landed after its commit was withdrawn, so a gateway could have had every receipt")
	}
}

func twoShards(t *testing.T, first, second string) *cluster {
	c := newCluster(t)
	c.addShard(1, first)
	c.addShard(1, second)
	c.raiseFormat()
	return c
}

func TestStagedCommitsAreDecidedRightlyAfter(t *testing.T) {
	t.Parallel()
	for name, event := range map[string]func(*stagedPair){
		"nothing":          func(*stagedPair) {},
		"a cut":            func(p *stagedPair) { must.Pass(p.t, p.manager.RaiseFloor(p.t.Context(), 2)) },
		"a new generation": func(p *stagedPair) { must.Pass(p.t, p.beginGeneration(p.t.Context())) },
		"a move": func(p *stagedPair) {
			old := slices.Concat(p.shards.Shards...)
			isOld := func(host string) bool {
				return slices.ContainsFunc(old, func(address string) bool { return strings.HasPrefix(address, host+":") })
			}
			p.network.block(func(from, to string) bool { return from != to && isOld(from) && isOld(to) })
			p.addShard(1, "")
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := twoShards(t, "", "").stagePair()
			event(p)
			p.network.block(nil)
			p.wantDecided(p.store())
			p.addShard(1, "") // The bar moves too.
			p.wantLateLegRefused()
		})
	}
}

func TestStagedCommitsOnPostgres(t *testing.T) {
	t.Parallel()
	first, second := startPostgres(t), startPostgres(t)
	p := twoShards(t, first.URL(first.Address), second.URL(second.Address)).stagePair()
	p.network.block(nil)
	p.wantDecided(p.store())
	p.wantLateLegRefused()
	wantNoLeftovers(t, p.store())
}

func TestBackupsCarryStagedCommits(t *testing.T) {
	t.Parallel()
	c := twoShards(t, "", "")
	a, p := c.startBackup(c.backupDirectory()), c.stagePair()
	var file bytes.Buffer
	must.Pass(t, c.client(pki.Admin).Backup(t.Context(), &file))
	p.wantDecided(restored(t, file.Bytes()))

	reader := c.client(pki.Process)
	for _, key := range p.whole {
		must.Have(kv.Peek(t.Context(), reader, key))(t)
	}
	staged := reader.Instant()
	c.network.block(nil)
	a.awaitShipped()
	tables := a.tablesAt(staged, "staged")
	wantValues(t, tables, "new", p.whole...)
	wantValues(t, tables, "", p.part...)
	must.Pass(t, a.restoreInto(t.Context(), c, restore.Store{At: staged, Replace: true}))
	p.wantDecided(c.store())
	p.wantLateLegRefused()
}

func TestOnlyAStoreWhoseEveryShardIsUpgradedTakesDeferredWrites(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	c.addShard(1, "")
	must.Pass(t, c.manager.Configure(t.Context(), kv.Settings{Map: c.shards, Format: kv.FinishFormat - 1}))
	s := c.client(pki.Process)
	x := begin(t, s)
	if s.MayDefer() {
		t.Error("a client would defer writes at a shard whose format has none")
	}
	x.deferPut("new", kv.Key{Space: "staged"})
	if leg := x.Legs(s, &x.Decision)[0]; !errors.Is(errorOf(s.Step(t.Context(), leg.Write, leg.Step)), kv.ErrOldFormat) {
		t.Error("that shard took one")
	}
	c.raiseFormat()
	must.Eventually(t, "the client learns of the format", s.MayDefer)
}

func TestARetryWaitsForTheAnswerOfAStagedCommit(t *testing.T) {
	t.Parallel()
	c := twoShards(t, "", "")
	s, claim := c.store(), kv.Write{Key: kv.Key{Space: "claims", Name: "k"}}
	x := &txn{Txn: kv.NewTxn(claim.Key.Slot(), 1), t: t, s: s}
	claimed, _, err := x.BeginWith(t.Context(), s, claim)
	must.Pass(t, err)
	x.Writes = []kv.Write{{Key: claim.Key, If: claimed.Revision, Value: []byte("answer")}}
	x.deferPut("new", spread(t, "")...)
	c.network.block(func(from, to string) bool { return from != to && from != clientHost && to != clientHost })
	must.Pass(t, x.finish())
	retry := func(ctx context.Context) error {
		found, _, err := kv.NewTxn(x.Slot, 3).BeginWith(ctx, s, claim)
		if err == nil && string(found.Value) != "answer" {
			t.Errorf("the retry found %q", found.Value)
		}
		return err
	}
	if began, err := time.Now(), retry(t.Context()); !errors.Is(err, kv.ErrBlocked) || time.Since(began) < 4*kv.WoundAfter {
		t.Errorf("while the commit could not be decided, a retry got %v after %v", err, time.Since(began))
	}
	c.network.block(nil)
	must.Eventually(t, "the retry has the answer", func() bool { return retry(t.Context()) == nil })
}

func errorOf[T any](_ T, err error) error { return err }

// A leavingStore ends a context as a commit's step is sent, and loses that step.
type leavingStore struct {
	*manage.Client
	leave context.CancelFunc
}

func (s leavingStore) Step(ctx context.Context, w kv.Write, step kv.Step) (kv.Answer, error) {
	if step.Kind == kv.StepFinish {
		s.leave()
		return kv.Answer{}, outcome.Unknown("%w", ctx.Err())
	}
	return s.Client.Step(ctx, w, step)
}

func TestACallerThatLeavesDuringItsCommitFreesItsLocks(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	c.addShard(1, "")
	c.raiseFormat()
	ctx, leave := context.WithCancel(t.Context())
	x, keys := begin(t, leavingStore{c.client(pki.Process), leave}), spread(t, "")
	x.put("new", keys[:2]...)
	x.deferPut("new", keys[2:]...)
	if committed, _, err := x.Finish(ctx, x.s, &x.Decision); committed || err == nil {
		t.Fatalf("the commit gave %v, %v", committed, err)
	}
	if must.Have(x.Pending(t.Context(), x.s))(t) {
		t.Error("the transaction is still pending, and so keeps its locks until its time is up")
	}
}
