package store_test

import (
	"context"
	"fmt"
	"strconv"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/store/kv"
)

func TestAScanPassesTheLocksOfPendingTransactionsOnlyIfItAsksTo(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	c.addShard(1, "")
	c.addShard(1, "")
	c.raiseFormat()
	s := c.store()
	scan := func(ctx context.Context, passes bool) (string, error) {
		seen := map[string]string{}
		err := kv.ScanFrom(ctx, s, kv.Listing{From: kv.Key{Space: "stock"}, PassesLocks: passes}, func(name string, r kv.Record) error {
			seen[name] = string(r.Value)
			return nil
		})
		return fmt.Sprint(seen), err
	}
	keys := make([]kv.Key, 4)
	for i := range keys {
		keys[i] = kv.Key{Space: "stock", Name: strconv.Itoa(i)}
	}
	first := begin(t, s)
	first.put("old", keys[:3]...)
	must.Pass(t, first.commit())

	x := begin(t, s)
	x.put("new", keys...)
	if seen := must.Have(scan(t.Context(), true))(t); seen != "map[0:old 1:old 2:old]" {
		t.Errorf("while the transaction was pending, the scan saw %s", seen)
	}
	brief, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
	defer cancel()
	if seen, err := scan(brief, false); err == nil {
		t.Errorf("a scan that must wait for locks saw %s", seen)
	}
	must.Pass(t, x.commit())
	if seen := must.Have(scan(t.Context(), true))(t); seen != "map[0:new 1:new 2:new 3:new]" {
		t.Errorf("after the commit, the scan saw %s", seen)
	}
}

func TestAWaitsNoteEndsWithTheWait(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	c.addShard(1, "")
	c.raiseFormat()
	s, key := c.store(), kv.Key{Space: "noted"}
	must.Eventually(t, "the client knows the format", func() bool { return kv.MayDefer(s) })
	owner, waiter := begin(t, s), begin(t, s)
	owner.put("locked", key)
	rowSize := func() int { return len(must.Have(kv.Peek(t.Context(), s, waiter.Key()))(t).Value) }
	bare := rowSize()
	read := behind(func() error { _, _, err := waiter.Get(t.Context(), s, key); return err })
	must.Eventually(t, "the wait is noted", func() bool { return rowSize() > bare })
	must.Pass(t, owner.commit())
	must.Pass(t, <-read)
	must.Eventually(t, "the note is gone", func() bool { return rowSize() <= bare })
	must.Pass(t, waiter.commit())
}
