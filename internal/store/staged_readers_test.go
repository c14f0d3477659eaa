package store_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/queue"
	"github.com/placewell/placewell/internal/transport/pki"
)

// confirm commits x while the shards cannot reach each other, so that it stays staged.
func (c *cluster) confirm(x *txn) {
	c.network.block(func(from, to string) bool { return from != to && from != clientHost && to != clientHost })
	if legs := x.Legs(x.s, &x.Decision); len(legs) != 2 {
		c.t.Fatalf("the keys do not lie on both shards: %+v", legs)
	}
	must.Pass(c.t, x.finish())
}

// confirmAnswer leaves a staged commit that replaces a claim, as the ledger's do.
func (c *cluster) confirmAnswer() (claim kv.Key) {
	w := kv.Write{Key: kv.Key{Space: "claims", Name: "k"}, Value: []byte("k:aborted")}
	w.Expiry = kv.Expiry{TrimAfter: time.Hour, TrimTo: len("k:"), DeleteAfter: 2 * time.Hour}
	x := &txn{Txn: kv.NewTxn(w.Key.Slot(), 1), t: c.t, s: c.store()}
	claimed, _, err := x.BeginWith(c.t.Context(), x.s, w)
	must.Pass(c.t, err)
	w.If, w.Value = claimed.Revision, []byte("k:done")
	x.Writes = []kv.Write{w}
	x.deferPut("new", spread(c.t, "")...)
	c.confirm(x)
	return w.Key
}

func TestAStagedCommitInARestoredFileKeepsItsAnswer(t *testing.T) {
	t.Parallel()
	c := twoShards(t, "", "")
	claim := c.confirmAnswer()
	var file bytes.Buffer
	must.Pass(t, c.client(pki.Admin).Backup(t.Context(), &file))
	if want := fmt.Sprintf("placewell store backup %d\n", kv.RowFormat); !bytes.HasPrefix(file.Bytes(), []byte(want)) {
		t.Errorf("the file begins with %.25q, and its rows are of format %d", file.Bytes(), kv.RowFormat)
	}
	s := restored(t, file.Bytes())
	wantValues(t, s, "new", spread(t, "")...)
	wantValues(t, s, "k:done", claim)
}

// Another shard may have lost the commit's writes since it was looked for.
func TestAStagedCommitOfAnEarlierGenerationVouchesForNothing(t *testing.T) {
	t.Parallel()
	c := twoShards(t, "", "")
	claim := c.confirmAnswer()
	must.Pass(t, c.beginGeneration(t.Context()))
	c.network.block(nil)
	wantValues(t, c.store(), "new", spread(t, "")...)
	wantValues(t, c.store(), "k:", claim)
}

// A watchedStore calls asked after each question about a lock.
type watchedStore struct {
	kv.Store
	asked func()
}

func (s watchedStore) Step(ctx context.Context, w kv.Write, step kv.Step) (kv.Answer, error) {
	if step.Kind == kv.StepAsk {
		defer s.asked()
	}
	return s.Store.Step(ctx, w, step)
}

func TestReadersThatPassLocksWaitForAStagedCommitOrFail(t *testing.T) {
	t.Parallel()
	const kind = "mail"
	task := queue.Task{Space: queue.SpacePrefix + kind, State: queue.Waiting, Time: 1, ID: "a"}
	failed := queue.Task{Space: task.Space, State: queue.Failed, Time: 1, ID: "b"}
	record := kv.Key{Space: "staged", Name: "k"}
	count := func(ctx context.Context, s kv.Store, state queue.State) (tasks int, _ error) {
		err := queue.Selection{Kind: kind, State: state}.Each(ctx, s, func(queue.Task) bool { tasks++; return true })
		return tasks, err
	}
	for name, sees := range map[string]func(context.Context, kv.Store) (bool, error){
		"a deploy's check": func(ctx context.Context, s kv.Store) (bool, error) { return queue.Any(ctx, s, kind) },
		"a drop": func(ctx context.Context, s kv.Store) (bool, error) {
			dropped, err := queue.Selection{Kind: kind, State: queue.Waiting}.Drop(ctx, s)
			return dropped == 1, err
		},
		"a list of failed tasks": func(ctx context.Context, s kv.Store) (bool, error) {
			tasks, err := count(ctx, s, queue.Failed)
			return tasks == 1, err
		},
		"a read of what is committed": func(ctx context.Context, s kv.Store) (bool, error) {
			found, err := kv.Committed(ctx, s, record)
			return found.Revision != 0, err
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := twoShards(t, "", "")
			x := begin(t, c.store())
			x.deferPut("new", append(spread(t, ""), record, task.Key(), failed.Key())...)
			c.confirm(x)

			ctx, giveUp := context.WithCancel(t.Context())
			defer giveUp()
			if saw, err := sees(ctx, watchedStore{c.store(), giveUp}); !errors.Is(err, outcome.ErrRefused) {
				t.Errorf("while the commit could not be decided, the reader gave %v, %v", saw, err)
			}
			if saw, err := sees(t.Context(), watchedStore{c.store(), func() { c.network.block(nil) }}); !saw || err != nil {
				t.Errorf("once it could be, the reader gave %v, %v", saw, err)
			}
		})
	}
}
