package sim

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/base/sleep"
	"github.com/placewell/placewell/internal/manager/admin"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/manage"
	"github.com/placewell/placewell/internal/testing/bubble"
	"github.com/placewell/placewell/internal/transport/pki"
)

// accounts is how many records, and how many counters, the transfers use.
const accounts = 24

func account(n int) kv.Key { return kv.Key{Space: "accounts", Name: fmt.Sprint("account-", n)} }

func stock(n int) kv.Key {
	return kv.Key{Space: kv.CounterPrefix + "stock", Name: fmt.Sprint("stock-", n)}
}

// newTxnStore returns a world with two shards that take transactions, and a client.
func newTxnStore(t *testing.T, seed int) (*world, *manage.Client) {
	w := newStore(t, uint64(seed), nearby)
	w.addShard()
	w.newGeneration()
	return w, w.txnClient("auditor")
}

func (w *world) newGeneration() {
	w.do("shard resume", func(ctx context.Context) error { return w.operator().BeginGeneration(ctx, admin.Resumed) })
}

func (w *world) txnClient(host string) *manage.Client {
	client := w.newClient(pki.Process, w.network.Join(w.Context(), host, nearby))
	client.SetMap(must.Have(w.operator().Stores(w.Context()))(w))
	go (&machine{node: client, client: client}).followMap(w.Context(), w.operator(), time.Second)
	return client
}

// transfer moves one unit from an account to a counter, so their sum stays 0.
func transfer(ctx context.Context, s kv.Store, t kv.Txn, from, to kv.Key) error {
	r, err := t.Lock(ctx, s, kv.Writer{}, from)
	if err != nil {
		return err
	}
	_, _, _, err = t.Swap(ctx, s, kv.Write{Key: from, If: r.Revision, Value: strconv.AppendInt(nil, numberIn(r)-1, 10)})
	return errors.Join(err, t.Give(ctx, s, kv.Writer{}, to, 1))
}

// transferred waits until nothing is left of any transaction, and returns how many units have been moved.
func (w *world) transferred(s kv.Store) (units int64) {
	for _, space := range []string{kv.TxnSpace, "@lock"} {
		w.do("wait for the hunt in "+space, func(ctx context.Context) error {
			for {
				err := s.Scan(ctx, space, func(name string, _ kv.Record) error { return fmt.Errorf("%q is left", name) })
				if err == nil || !sleep.For(ctx, time.Second) {
					return err
				}
			}
		})
	}
	var debt int64
	must.Pass(w, s.Scan(w.Context(), account(0).Space, func(_ string, r kv.Record) error { debt -= numberIn(r); return nil }))
	for n := range accounts {
		least, most, err := kv.Txn{}.Count(w.Context(), s, stock(n))
		if units += least; err != nil || least != most {
			w.Fatalf("counter %d is from %d to %d: %v", n, least, most, err)
		}
	}
	if units != debt {
		w.Fatalf("%d units have left the accounts, and %d have reached the counters", debt, units)
	}
	return units
}

// keepTransferring runs transfers until ctx ends, and abandons a few.
func keepTransferring(ctx context.Context, s kv.Store, random *rand.Rand) {
	for sleep.For(ctx, time.Duration(random.Int64N(int64(100*time.Millisecond)))) {
		t, keys := kv.NewTxn(random.IntN(kv.Slots), random.Uint64()|1), []kv.Key{account(random.IntN(accounts)), stock(random.IntN(accounts))}
		if t.Begin(ctx, s, kv.Writer{}) == nil && transfer(ctx, s, t, keys[0], keys[1]) == nil && random.IntN(200) > 0 {
			_ = t.Commit(ctx, s, kv.Decision{Keys: keys}) // The sum must hold either way.
		}
	}
}

// keepFinishing is keepTransferring with the gives deferred. Each transfer takes two units, for two counters.
func keepFinishing(ctx context.Context, s kv.Store, random *rand.Rand) {
	for sleep.For(ctx, time.Duration(random.Int64N(int64(100*time.Millisecond)))) {
		t, n, luck := kv.NewTxn(random.IntN(kv.Slots), random.Uint64()|1), random.IntN(accounts), random.Uint64()
		if d, err := beginDeferredTransfer(ctx, s, t, n); err == nil && finish(ctx, s, t, d, luck) != nil {
			t.GiveUp(ctx, s, d.AllKeys())
		}
	}
}

// beginDeferredTransfer takes two units from an account, and returns the decision that gives them to two counters.
func beginDeferredTransfer(ctx context.Context, s kv.Store, t kv.Txn, n int) (d kv.Decision, err error) {
	d.Keys = []kv.Key{account(n)}
	for _, to := range []int{n, (n + 1) % accounts} {
		d.Deferred = append(d.Deferred, kv.Rider{Kind: kv.StepGive, Number: 1, Write: kv.Write{Key: stock(to)}})
	}
	if err := t.Begin(ctx, s, kv.Writer{}); err != nil {
		return d, err
	}
	r, err := t.Lock(ctx, s, kv.Writer{}, account(n))
	if err == nil {
		_, _, _, err = t.Swap(ctx, s, kv.Write{Key: account(n), If: r.Revision, Value: strconv.AppendInt(nil, numberIn(r)-2, 10)})
	}
	return d, err
}

// keepDeferring is keepTransacting for transactions that defer writes.
func keepDeferring(ctx context.Context, s kv.Store, random *rand.Rand, histories []txnHistory) {
	for began := time.Now(); sleep.For(ctx, time.Duration(random.Int64N(int64(200*time.Millisecond)))); {
		h := &histories[int(time.Since(began)/time.Second)%len(histories)]
		h.transact(ctx, s, event{actions: h.drawDeferring(random, []int{0, 1, 2, 3, 4}), luck: random.Uint64()}, func() {})
	}
}

// keepTransacting adds to one history after another until ctx ends.
func keepTransacting(ctx context.Context, s kv.Store, random *rand.Rand, histories []txnHistory) {
	pause := func() { sleep.For(ctx, time.Duration(random.Int64N(int64(30*time.Millisecond)))) }
	for began := time.Now(); ctx.Err() == nil; pause() {
		h := &histories[int(time.Since(began)/time.Second)%len(histories)]
		draw := func() action { return h.draw(random, []int{0, 1, 2, 3, 4}) }
		if random.IntN(2) == 0 {
			_ = h.call(ctx, s, draw())
		} else {
			h.transact(ctx, s, event{actions: []action{draw(), draw(), draw()}, discarded: random.IntN(6) == 0}, pause)
		}
	}
}

func TestTransactionsThroughFaults(t *testing.T) {
	for seed := range (*seeds + 3) / 4 {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			bubble.Test(t, func(t *testing.T) { runTransactions(t, seed) })
		})
	}
}

func runTransactions(t *testing.T, seed int) {
	w, auditor := newTxnStore(t, seed)
	histories := make([]txnHistory, 30)
	for i := range histories {
		histories[i].name = fmt.Sprint(i)
	}
	ctx, stop := context.WithCancel(w.Context())
	defer stop()
	var clients sync.WaitGroup
	for i := range machines {
		s := w.txnClient(fmt.Sprint("machine-", i))
		first, second := rand.New(rand.NewPCG(w.random.Uint64(), 0)), rand.New(rand.NewPCG(w.random.Uint64(), 0))
		clients.Go(func() { keepTransferring(ctx, s, first) })
		clients.Go(func() { keepTransacting(ctx, s, second, histories) })
		third, fourth := rand.New(rand.NewPCG(uint64(seed), uint64(2*i))), rand.New(rand.NewPCG(uint64(seed), uint64(2*i+1)))
		clients.Go(func() { keepFinishing(ctx, s, third) })
		clients.Go(func() { keepDeferring(ctx, s, fourth, histories) })
	}
	fault := func() {
		group := pick(w, slices.DeleteFunc(slices.Clone(w.shards), func(group []*server) bool { return group == nil })...)
		pick(w, func() { w.restart(group) }, func() { w.cutOff(pick(w, group...).address) }, func() { w.cutOff("machine-0") }, func() {
			w.note("%v crash together", addresses(group))
			for _, s := range group {
				s.crash()
			}
			for _, s := range group {
				w.start(s)
			}
			w.awaitTrusted(group)
		})()
	}
	for round := range 4 {
		w.serve()
		finish := func() {}
		if round%2 == 1 {
			finish = w.beginChange()
			w.wait(time.Second)
		}
		fault()
		finish()
	}
	w.serve()
	w.backUpStore()
	stop()
	clients.Wait()
	units, commits := w.transferred(auditor), 0
	for i := range histories {
		commits += must.Have(histories[i].check(w.Context(), auditor))(w)
	}
	if w.note("%d transfers and %d other transactions were decided", units, commits); min(int(units), commits) < 20 {
		w.Error("that is too few to show anything")
	}
	w.restoreStore(w.wipe(slices.Concat(w.shards...)...))
	w.note("the backup has %d transfers", w.transferred(w.txnClient("after the restore")))
}

// Transfers that were committed and not yet resolved must be finished, and those that were open must be all or nothing.
func TestOpenAndDecidedTransactionsSurvive(t *testing.T) {
	for name, c := range map[string]struct {
		procedure func(*world)
		open      error
	}{
		"a move":           {(*world).addShard, nil},
		"a new generation": {(*world).newGeneration, kv.ErrAborted},
		"a restore": {func(w *world) {
			w.backUpStore()
			w.restoreStore(w.wipe(slices.Concat(w.shards...)...))
		}, kv.ErrAborted},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			bubble.Test(t, func(t *testing.T) { survive(t, c.procedure, c.open) })
		})
	}
}

func survive(t *testing.T, procedure func(*world), open error) {
	w, s := newTxnStore(t, 0)
	first, second := addresses(w.shards[0]), addresses(w.shards[1])
	w.network.Sever(func(from, to string) bool {
		return slices.Contains(first, from) && slices.Contains(second, to) || slices.Contains(second, from) && slices.Contains(first, to)
	})
	commit := func(n int, t kv.Txn) error {
		return t.Commit(w.Context(), s, kv.Decision{Keys: []kv.Key{account(n), stock(n)}})
	}
	var txns []kv.Txn
	for n := range accounts {
		txns = append(txns, kv.NewTxn(n*kv.Slots/accounts, uint64(n+1)))
		must.Pass(w, txns[n].Begin(w.Context(), s, kv.Writer{}))
		must.Pass(w, transfer(w.Context(), s, txns[n], account(n), stock(n)))
		if n%2 == 0 {
			must.Pass(w, commit(n, txns[n]))
		}
	}
	procedure(w)
	s = w.txnClient("later")
	want := int64(accounts / 2)
	for n := 1; n < accounts; n += 2 {
		if err := commit(n, txns[n]); !errors.Is(err, open) {
			w.Fatalf("the commit of an open transaction gave %v, want %v", err, open)
		} else if err == nil {
			want++
		}
	}
	w.network.Sever(nil)
	if units := w.transferred(s); units != want {
		w.Errorf("%d transfers took effect, want %d", units, want)
	}
}

// A slowToSeek file holds a restore up after it has prepared the shards, and before it loads them.
type slowToSeek struct{ io.ReadSeeker }

func (f slowToSeek) Seek(offset int64, whence int) (int64, error) {
	time.Sleep(2 * kv.MaxTxnTime)
	return f.ReadSeeker.Seek(offset, whence)
}

// The shards hunt in vain just before the locks arrive, and no client ever meets those.
func TestRestoredLocksAreClearedWithNoClientsHelp(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		w, s := newTxnStore(t, 0)
		open := kv.NewTxn(0, 1)
		must.Pass(w, open.Begin(w.Context(), s, kv.Writer{}))
		must.Pass(w, transfer(w.Context(), s, open, account(0), stock(0)))
		w.backUpStore()
		w.wipe(slices.Concat(w.shards...)...)
		w.do("restore slowly", func(ctx context.Context) error {
			file := slowToSeek{bytes.NewReader(w.storeBackups[0].file)}
			return w.withStore(ctx, func(c *manage.Client) error { return w.operator().RestoreStore(ctx, c, file) })
		})
		restored := time.Now()
		if units, took := w.transferred(w.txnClient("later")), time.Since(restored); units != 0 || took > 3*kv.MaxTxnTime {
			t.Errorf("%d transfers took effect, and their locks stayed for %v", units, took)
		}
	})
}
