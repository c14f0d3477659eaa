package store_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/store/kv"
)

func (c *cluster) raiseFormat() {
	for i := range c.shards.Shards {
		must.Pass(c.t, c.manager.Configure(c.t.Context(), kv.Settings{Map: c.shards, Index: i, Format: kv.RowFormat}))
	}
}

// A txn is a transaction whose calls must succeed. It keeps its own decision.
type txn struct {
	kv.Txn
	kv.Decision
	t *testing.T
	s kv.Store
}

func begin(t *testing.T, s kv.Store) *txn { return beginIn(t, s, kv.Slot(t.Name())) }

func beginIn(t *testing.T, s kv.Store, slot int) *txn {
	t.Helper()
	x := &txn{Txn: kv.NewTxn(slot, rand.Uint64()|1), t: t, s: s}
	must.Pass(t, x.Begin(t.Context(), s, kv.Writer{}))
	return x
}

func (x *txn) get(key kv.Key) string {
	x.t.Helper()
	r, locked, err := x.Get(x.t.Context(), x.s, key)
	must.Pass(x.t, err)
	if !locked {
		x.Reads = append(x.Reads, kv.Read{Key: key, Mark: r.Revision})
	}
	return string(r.Value)
}

// tryPut deletes the record if the value is empty.
func (x *txn) tryPut(key kv.Key, value string) error {
	_, won, _, err := x.Swap(x.t.Context(), x.s, kv.Write{Key: key, Always: true, Value: []byte(value), Delete: value == ""})
	if won {
		x.Keys = append(x.Keys, key)
	}
	return err
}

func (x *txn) put(value string, keys ...kv.Key) {
	x.t.Helper()
	for _, key := range keys {
		must.Pass(x.t, x.tryPut(key, value))
	}
}

func (x *txn) take(key kv.Key, amount int64) bool {
	x.t.Helper()
	taken, short, err := x.Take(x.t.Context(), x.s, kv.Writer{}, key, amount)
	must.Pass(x.t, err)
	if taken {
		x.Keys = append(x.Keys, key)
	} else {
		x.Reads = append(x.Reads, short)
	}
	return taken
}

func (x *txn) give(key kv.Key, amount int64) {
	x.t.Helper()
	must.Pass(x.t, x.Give(x.t.Context(), x.s, kv.Writer{}, key, amount))
	x.Keys = append(x.Keys, key)
}

func (x *txn) commit() error { return x.Commit(x.t.Context(), x.s, x.Decision) }

// outside returns the calls of the zero kv.Txn.
func outside(t *testing.T, s kv.Store) *txn { return &txn{t: t, s: s} }

func (x *txn) wantCount(key kv.Key, wantLeast, wantMost int64) {
	x.t.Helper()
	must.Eventually(x.t, fmt.Sprintf("%s is from %d to %d", key.Name, wantLeast, wantMost), func() bool {
		least, most, err := x.Count(x.t.Context(), x.s, key)
		return err == nil && least == wantLeast && most == wantMost
	})
}

// spread returns keys of the test's own, enough of which lie on each of two shards.
func spread(t *testing.T, prefix string) (keys []kv.Key) {
	for i := range 8 {
		keys = append(keys, kv.Key{Space: prefix + t.Name(), Name: fmt.Sprint(i)})
	}
	return keys
}

func wantValues(t *testing.T, s kv.Store, want string, keys ...kv.Key) {
	t.Helper()
	for _, key := range keys {
		if r := must.Have(s.Get(t.Context(), key))(t); string(r.Value) != want || (r.Revision == 0) != (want == "") {
			t.Fatalf("%s has revision %d with %.40q, want %.40q", key.Name, r.Revision, r.Value, want)
		}
	}
}

func overwrite(t *testing.T, s kv.Store, key kv.Key, value string) {
	t.Helper()
	swap(t, s, kv.Write{Key: key, Always: true, Value: []byte(value), Delete: value == ""}, true)
}

// wantBlocked requires an operation not to succeed in the time that a shard lets it wait.
func wantBlocked(t *testing.T, operate func(context.Context) error) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 150*time.Millisecond)
	defer cancel()
	if err := operate(ctx); err == nil || ctx.Err() == nil {
		t.Fatalf("it did not wait for the lock, and gave %v", err)
	}
}

func behind(run func() error) <-chan error {
	done := make(chan error, 1)
	go func() { done <- run() }()
	return done
}

func countRows(ctx context.Context, s kv.Store, space string) (rows int, _ error) {
	err := s.Scan(ctx, space, func(string, kv.Record) error { rows++; return nil })
	return rows, err
}

func wantNoLeftovers(t *testing.T, s kv.Store) {
	t.Helper()
	for _, space := range []string{"@lock", kv.TxnSpace} {
		must.Eventually(t, space+" is empty", func() bool { return must.Have(countRows(t.Context(), s, space))(t) == 0 })
	}
}

func (s subject) testTransactions(t *testing.T) {
	s.raiseFormat()
	for name, test := range map[string]func(*testing.T){
		"all or nothing": s.testAllOrNothing, "waits": s.testWaits, "reads": s.testReads, "claim": s.testClaim, "counters": s.testCounters,
		"short": s.testShort, "deadlock": s.testDeadlock, "fence": s.testFence, "limits": s.testTxnLimits,
	} {
		t.Run(name, test)
	}
	wantNoLeftovers(t, s.Store)
}

func (s subject) testAllOrNothing(t *testing.T) {
	keys, x := spread(t, ""), begin(t, s.Store)
	x.put("first", keys...)
	if got := x.get(keys[0]); got != "first" || len(x.Reads) > 0 {
		t.Fatalf("the transaction read %q of its own write, with the reads %v", got, x.Reads)
	}
	must.Pass(t, x.commit())
	must.Pass(t, x.Abort(t.Context(), s.Store, keys))
	wantValues(t, s, "first", keys...)

	x = begin(t, s.Store)
	x.put("aborted", keys...)
	must.Pass(t, x.Abort(t.Context(), s.Store, keys[:2]))
	wantValues(t, s, "first", keys...)
	wantRefusal(t, x.commit(), kv.ErrAborted)

	x = begin(t, s.Store)
	x.put("discarded", keys...)
	x.Discard = true
	must.Pass(t, x.commit())
	wantValues(t, s, "first", keys...)

	x = begin(t, s.Store)
	x.put("", keys...)
	must.Pass(t, x.commit())
	wantValues(t, s, "", keys...)
}

func (s subject) testWaits(t *testing.T) {
	keys, x := spread(t, ""), begin(t, s.Store)
	overwrite(t, s, keys[0], "old")
	x.put("new", keys...)
	wantBlocked(t, func(ctx context.Context) error { _, err := s.Get(ctx, keys[1]); return err })
	wantBlocked(t, func(ctx context.Context) error { _, err := countRows(ctx, s, keys[0].Space); return err })
	if r := must.Have(kv.Peek(t.Context(), s, keys[0]))(t); string(r.Value) != "old" {
		t.Fatalf("a peek gave %q", r.Value)
	}
	var rows int
	var inserted bool
	scan := behind(func() (err error) { rows, err = countRows(t.Context(), s, keys[0].Space); return err })
	insert := behind(func() (err error) {
		_, inserted, err = s.Swap(t.Context(), kv.Write{Key: keys[1], Queue: true})
		return err
	})
	wantBlocked(t, func(ctx context.Context) error { _, _, err := s.Swap(ctx, kv.Write{Key: keys[2]}); return err })
	must.Pass(t, x.commit())
	if err := errors.Join(<-scan, <-insert); err != nil || rows != len(keys) || inserted {
		t.Fatalf("the scan saw %d records, and the insert won: %v; error %v", rows, inserted, err)
	}
}

func (s subject) testReads(t *testing.T) {
	keys := spread(t, "")
	overwrite(t, s, keys[0], "there")
	reader := func() *txn {
		x := begin(t, s.Store)
		for _, key := range keys[:4] {
			x.get(key)
		}
		x.put("written", keys[4:]...)
		return x
	}
	for _, changed := range keys[:3] {
		x := reader()
		overwrite(t, s, changed, "changed")
		wantRefusal(t, x.commit(), kv.ErrConflict)
	}
	x, other := reader(), begin(t, s.Store)
	other.put("locked", keys[0])
	wantRefusal(t, x.commit(), kv.ErrConflict)
	must.Pass(t, other.commit())
	wantValues(t, s, "", keys[4:]...)

	x = reader()
	x.put("read and then written", keys[0], keys[3])
	must.Pass(t, x.commit())
	wantValues(t, s, "written", keys[4:]...)
}

func (s subject) testClaim(t *testing.T) {
	keys := spread(t, "")
	claim := kv.Write{Key: keys[0], Value: []byte("running"), Expiry: kv.Expiry{TrimAfter: time.Hour, DeleteAfter: time.Hour}}
	x, rival := &txn{Txn: kv.NewTxn(keys[0].Slot(), 1), t: t, s: s.Store}, kv.NewTxn(keys[0].Slot(), 2)
	r, won, err := x.BeginWith(t.Context(), s, claim)
	_, rivalWon, rivalErr := rival.BeginWith(t.Context(), s, claim)
	must.Pass(t, errors.Join(err, rivalErr))
	if !won || rivalWon || !must.Have(x.Pending(t.Context(), s))(t) || must.Have(rival.Pending(t.Context(), s))(t) {
		t.Fatal("the first claim, and only that, must win and begin its transaction")
	}
	x.put("done", keys[1:]...)
	x.Writes = []kv.Write{{Key: keys[0], If: r.Revision, Value: []byte("done"), Expiry: claim.Expiry}}
	must.Pass(t, x.commit())
	wantValues(t, s, "done", keys...)

	late := beginIn(t, s.Store, x.Slot)
	late.put("late", keys[1:]...)
	late.Writes = x.Writes
	wantRefusal(t, late.commit(), kv.ErrConflict)
	wantValues(t, s, "done", keys...)
}

func (s subject) testCounters(t *testing.T) {
	keys, plain := spread(t, kv.CounterPrefix), outside(t, s.Store)
	first, second := begin(t, s.Store), begin(t, s.Store)
	for _, key := range keys[:4] {
		plain.give(key, 10)
		if !first.take(key, 6) || !second.take(key, 3) || first.take(key, 5) {
			t.Fatal("10 must suffice for 6 and 3, and not for 6 and 5")
		}
		plain.wantCount(key, 1, 10)
		first.wantCount(key, 1, 4)
	}
	var taken bool
	waiter := behind(func() (err error) { taken, _, err = plain.Take(t.Context(), s, kv.Writer{}, keys[0], 4); return err })
	must.Pass(t, first.commit())
	must.Pass(t, second.Abort(t.Context(), s.Store, second.Keys))
	if err := <-waiter; err != nil || !taken {
		t.Fatalf("a take of what an abort gave back was told %v, %v", taken, err)
	}
	plain.wantCount(keys[0], 0, 0)
	plain.wantCount(keys[1], 4, 4)
	wantRefusal(t, plain.Give(t.Context(), s, kv.Writer{}, keys[1], kv.MaxQuantity), kv.ErrOverflow)
	wantRefusal(t, plain.Give(t.Context(), s, kv.Writer{}, keys[1], -1), kv.ErrInvalid)
}

// A take that fell short conflicts only with gives that would have made up for it.
func (s subject) testShort(t *testing.T) {
	keys, plain := spread(t, kv.CounterPrefix), outside(t, s.Store)
	for given, want := range map[int64]error{2: nil, 3: kv.ErrConflict} {
		x := begin(t, s.Store)
		x.give(keys[given], 2)
		if x.take(keys[given], 5) {
			t.Fatal("5 were taken of 2")
		}
		x.give(keys[given], 10)
		plain.give(keys[given], given)
		if err := x.commit(); !errors.Is(err, want) {
			t.Fatalf("after a give of %d, the commit gave %v, want %v", given, err, want)
		}
		must.Pass(t, kv.DeleteCounter(t.Context(), s, kv.Writer{}, keys[given]))
		if plain.take(keys[given], 1) {
			t.Fatal("something was taken of a deleted counter")
		}
	}
}

func (s subject) testDeadlock(t *testing.T) {
	keys, older, younger := spread(t, ""), begin(t, s.Store), begin(t, s.Store)
	younger.put("younger", keys[0])
	if aborted := must.Have(new(kv.Deadlocks).Unblock(t.Context(), s, keys[0], []kv.Txn{older.Txn, younger.Txn}))(t); len(aborted) > 0 {
		t.Fatal("a transaction was aborted for its wait for the lock that it holds")
	}
	waiting := behind(func() error { return older.tryPut(keys[0], "older") })
	wantBlocked(t, func(ctx context.Context) error { _, _, err := older.Get(ctx, s, keys[0]); return err })
	must.Pass(t, younger.commit()) // It kept an older one waiting, and was in no deadlock.
	must.Pass(t, <-waiting)

	younger = begin(t, s.Store)
	younger.put("younger", keys[1:]...)
	waiting = behind(func() error { return older.tryPut(keys[1], "older") })
	if err := younger.tryPut(keys[0], "younger"); !errors.Is(err, kv.ErrAborted) {
		t.Fatalf("the younger of a deadlock got %v", err)
	}
	must.Pass(t, <-waiting)
	must.Pass(t, older.commit())
	wantValues(t, s, "older", keys[:2]...)
	wantValues(t, s, "", keys[2:]...)
}

func (s subject) testFence(t *testing.T) {
	keys, x := spread(t, ""), begin(t, s.Store)
	x.put("fenced", keys...)
	x.Version = 99
	must.Pass(t, s.raiseFloor(t.Context(), 100))
	wantRefusal(t, x.commit(), kv.ErrFenced)

	x = begin(t, s.Store)
	x.put("dismissed", keys...)
	x.Holder = kv.NewHolder("job")
	overwrite(t, s, kv.Permit(x.Holder), "permit")
	must.Pass(t, s.Dismiss(t.Context(), x.Holder))
	wantRefusal(t, x.commit(), kv.ErrDismissed)
	wantValues(t, s, "", keys...)
}

func (s subject) testTxnLimits(t *testing.T) {
	keys, x := spread(t, ""), begin(t, s.Store)
	largest := string(bytes.Repeat([]byte("v"), kv.MaxValue))
	x.put(largest, keys[:5]...)
	must.Pass(t, x.commit())
	wantValues(t, s, largest, keys[:5]...)

	x = begin(t, s.Store)
	x.put("too many", keys[5])
	x.Reads = make([]kv.Read, kv.MaxTxnKeys)
	wantRefusal(t, x.commit(), kv.ErrInvalid)
	wantValues(t, s, "", keys[5])
}

func TestTransactionsAwaitTheFormat(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	c.addShard(1, "")
	wantRefusal(t, kv.NewTxn(0, 1).Begin(t.Context(), c.store(), kv.Writer{}), kv.ErrOldFormat)
	wantRefusal(t, kv.Txn{}.Give(t.Context(), c.store(), kv.Writer{}, kv.Key{Space: kv.CounterPrefix}, 1), kv.ErrOldFormat)
}
