package store_test

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/cluster/copied"
	"github.com/placewell/placewell/internal/node/copier"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/transport/pki"
	"github.com/placewell/placewell/internal/transport/rpc"
)

const (
	copiedTable = "rates"
	copiedAge   = time.Second
)

// A copyingNode is the part of a node that keeps copied tables.
type copyingNode struct {
	*copier.Copier
	*kv.Client
	host, address string
	reader        *copied.Reader
	// scanned counts the bytes that the store has sent it in scans.
	scanned atomic.Int64
	stop    func()
}

func (n *copyingNode) Follow(ctx context.Context, shard int, tables []kv.Following) ([]kv.Followed, error) {
	replies, err := n.Client.Follow(ctx, shard, tables)
	for _, reply := range replies {
		n.scanned.Add(int64(len(reply.Rows)))
	}
	return replies, err
}

func (c *cluster) copyingNode(limit int64, sources ...string) *copyingNode {
	c.hosts++
	n, file := &copyingNode{host: fmt.Sprintf("127.0.8.%d", c.hosts)}, must.Get(copied.NewFile())
	dialer := c.dialer(pki.Node, n.host)
	n.Client, n.reader = kv.NewClient(dialer, rand.Uint64()), must.Get(copied.OpenView(file)).Reader(copiedTable, copiedAge)
	n.SetMap(c.shards)
	n.Copier = copier.New(copier.Config{File: file, Store: n, Dialer: dialer, Limit: limit})
	server, listener := &rpc.Server{Credential: dialer.Credential}, listen(c.t, n.host)
	n.address = c.network.proxy(c.t, n.host, listener.Addr().String)
	n.Serve(server)
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { _ = server.Serve(listener) })
	running.Go(func() { n.Run(ctx) })
	n.stop = sync.OnceFunc(func() { cancel(); server.Close(); running.Wait(); n.Close(); file.Close() })
	c.t.Cleanup(n.stop)
	n.follow(sources...)
	return n
}

func (n *copyingNode) follow(sources ...string) {
	n.Apply(control.CopiedTables{Tables: []string{copiedTable}, Serving: 1, InUse: 1, Sources: sources})
}

// shows waits until the copy answers for every key as wanted.
func (n *copyingNode) shows(t *testing.T, want map[string]string) {
	t.Helper()
	must.Eventually(t, "the copy on "+n.host+" is right", func() bool {
		for key, value := range want {
			if got, _, ok := n.reader.Read(key); !ok || string(got) != value {
				return false
			}
		}
		return true
	})
}

func fillCopied(t *testing.T, s kv.Store, count int) map[string]string {
	values := map[string]string{}
	var writers errgroup.Group
	for i := range count {
		w := kv.Write{Key: kv.Key{Space: copiedTable, Name: strconv.Itoa(i)}, Value: fmt.Appendf(nil, "%100d", i)}
		values[w.Key.Name] = string(w.Value)
		writers.Go(func() error { _, _, err := s.Swap(t.Context(), w); return err })
	}
	must.Pass(t, writers.Wait())
	return values
}

// rates are keys whose numbers rise. Every third number is stored as no record, and every other key is written in transactions.
type rates struct {
	t *testing.T
	// acknowledged has, for each key, when the write of each number was known to be done.
	mu           sync.Mutex
	acknowledged [64][]time.Time
	writes       atomic.Int64
	stop         func()
}

func rateValue(number int) string {
	if number%3 == 0 {
		return ""
	}
	return strconv.Itoa(number)
}

// startRates writes until stop, and fails the test if a copy gives a value that was replaced over copiedAge ago.
func startRates(t *testing.T, s kv.Store, nodes ...*copyingNode) *rates {
	r := &rates{t: t}
	ctx, cancel := context.WithCancel(t.Context())
	var all sync.WaitGroup
	for key := range r.acknowledged {
		r.acknowledged[key] = []time.Time{{}}
		all.Go(func() {
			for number := 1; ctx.Err() == nil; number++ {
				for r.write(s, key, rateValue(number)) != nil && t.Context().Err() == nil {
					time.Sleep(10 * time.Millisecond)
				}
				r.mu.Lock()
				r.acknowledged[key] = append(r.acknowledged[key], time.Now())
				r.mu.Unlock()
				r.writes.Add(1)
				time.Sleep(rand.N(time.Duration(key+1) * 30 * time.Millisecond))
			}
		})
	}
	for _, n := range nodes {
		all.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(time.Millisecond) {
				r.check(n, rand.N(len(r.acknowledged)))
			}
		})
	}
	r.stop = sync.OnceFunc(func() { cancel(); all.Wait() })
	t.Cleanup(r.stop)
	return r
}

func (r *rates) write(s kv.Store, key int, value string) error {
	k := kv.Key{Space: copiedTable, Name: fmt.Sprint("rate ", key)}
	if key%2 == 0 {
		return rewriteAll(r.t, s, kv.NewTxn(rand.N(kv.Slots), rand.Uint64()|1), []kv.Key{k}, value)
	}
	_, _, err := s.Swap(r.t.Context(), kv.Write{Key: k, Always: true, Value: []byte(value), Delete: value == ""})
	return err
}

func (r *rates) check(n *copyingNode, key int) {
	oldest := time.Now().Add(-copiedAge)
	value, _, ok := n.reader.Read(fmt.Sprint("rate ", key))
	r.mu.Lock()
	defer r.mu.Unlock()
	times := r.acknowledged[key]
	for number := len(times); ok && rateValue(number) != string(value); number-- {
		if number < len(times) && times[number].Before(oldest) {
			r.t.Errorf("on %s, rate %d is %q, though it has been %d for %v", n.host, key, value, number, time.Since(times[number]))
			return
		}
	}
}

// flow waits until some more writes have been made, and each node has since had all of its copy up to date.
func (r *rates) flow(nodes ...*copyingNode) {
	r.t.Helper()
	enough := r.writes.Load() + 100
	must.Eventually(r.t, "rates are written", func() bool { return r.writes.Load() >= enough })
	for _, n := range nodes {
		must.Eventually(r.t, "the copy on "+n.host+" can be read", func() bool {
			for key := range r.acknowledged {
				if _, _, ok := n.reader.Read(fmt.Sprint("rate ", key)); !ok {
					return false
				}
			}
			return true
		})
	}
}

// end returns the final values, with some others.
func (r *rates) end(others map[string]string) map[string]string {
	r.stop()
	for key, times := range r.acknowledged {
		others[fmt.Sprint("rate ", key)] = rateValue(len(times) - 1)
	}
	return others
}

func TestCopiesAreNeverTooOldWhileSlotsMoveAndServersFail(t *testing.T) {
	t.Parallel()
	database, c := startPostgres(t), newCluster(t)
	rivals, embedded := c.addShard(2, database.URL(database.Address)), c.addShard(3, "")
	c.raiseFormat()
	kept := fillCopied(t, c.store(), 2000)
	root := c.copyingNode(1<<30, control.TheStore)
	leaf := c.copyingNode(1<<30, root.address)
	r := startRates(t, c.store(), root, leaf)
	r.flow(root, leaf)

	loaded := root.scanned.Load()
	for _, s := range []*server{c.serving(embedded), rivals[0]} {
		s.stop()
		r.flow(root, leaf)
		s.start()
	}
	if again := root.scanned.Load() - loaded; again > 0 {
		t.Errorf("other servers took over, and %d bytes were scanned again", again)
	}

	// The root misses a move there and back, and a deletion in between.
	move := func(change func(*kv.Map) (*kv.Map, error)) {
		next := must.Get(change(c.manager.Map()))
		must.Pass(t, c.manager.Install(t.Context(), next))
		c.shards = next.Settled()
		c.manager.SetMap(c.shards)
	}
	most := kv.Span{From: 1, To: kv.Slots - 1}
	move(func(m *kv.Map) (*kv.Map, error) { return m.Move(most, 1) })
	r.flow(root, leaf)
	root.follow()
	move(func(m *kv.Map) (*kv.Map, error) { return m.Move(most, 0) })
	swap(t, c.store(), kv.Write{Key: kv.Key{Space: copiedTable, Name: "7"}, Always: true, Delete: true}, true)
	kept["7"] = ""
	move(func(m *kv.Map) (*kv.Map, error) { return m.Move(most, 1) })
	root.follow(control.TheStore)
	r.flow(root, leaf)
	move(func(m *kv.Map) (*kv.Map, error) { return m.Remove(0) })
	root.SetMap(c.shards)
	r.flow(root, leaf)
	want := r.end(kept)
	root.shows(t, want)
	leaf.shows(t, want)
}

func TestCopiesOutlastTheLossOfAnyNodeWithNoScan(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	c.addShard(1, "")
	c.raiseFormat()
	kept := fillCopied(t, c.store(), 2000)
	root := c.copyingNode(1<<30, control.TheStore)
	left, right := c.copyingNode(1<<30, root.address, control.TheStore), c.copyingNode(1<<30, root.address, control.TheStore)
	leaf := c.copyingNode(1<<30, left.address, right.address)
	r := startRates(t, c.store(), root, left, right, leaf)
	r.flow(root, left, right, leaf)
	tooOld := func(n *copyingNode) {
		must.Eventually(t, "the copy on "+n.host+" is too old", func() bool { _, _, ok := n.reader.Read("0"); return !ok })
	}

	// The root still answers, and has no news.
	c.network.block(func(from, to string) bool { return from == root.host && to != left.host && to != right.host })
	tooOld(root)
	r.flow(left, right, leaf)
	c.network.block(func(from, to string) bool { return from == left.host || to == left.host })
	tooOld(left)
	r.flow(root, right, leaf)

	// A source that is behind, or empty, must not take the copy back with it.
	c.network.block(func(from, to string) bool { return from == left.host && to != leaf.host })
	for _, source := range []*copyingNode{left, c.copyingNode(1 << 30)} {
		leaf.follow(source.address)
		tooOld(leaf)
		leaf.follow(right.address)
		r.flow(leaf)
	}
	c.network.block(nil)
	root.stop()
	leaf.follow(control.TheStore)
	r.flow(left, right, leaf)
	want := r.end(kept)
	for _, n := range []*copyingNode{left, right, leaf} {
		if n.shows(t, want); n.scanned.Load() > 0 {
			t.Errorf("%s scanned %d bytes", n.host, n.scanned.Load())
		}
	}
}

func TestACopyDoesNotVouchForALockThatMayHaveCommitted(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	c.addShard(1, "")
	c.addShard(1, "")
	c.raiseFormat()
	s, want := c.store(), fillCopied(t, c.store(), 20)
	root := c.copyingNode(1<<30, control.TheStore)
	leaf := c.copyingNode(1<<30, root.address)
	leaf.shows(t, want)

	// The deciding shard cannot reach the other, so the lock stays after the commit.
	key := kv.Key{Space: copiedTable, Name: "0"}
	home := c.shards.Spans(1 - c.shards.Owner(key.Slot()))[0].From
	decider := hostOf(c.shards.Shards[c.shards.Owner(home)][0])
	x := kv.NewTxn(home, 1)
	must.Pass(t, x.Begin(t.Context(), s, kv.Writer{}))
	_, _, _, err := x.Swap(t.Context(), s, kv.Write{Key: key, Always: true, Value: []byte("new")})
	must.Pass(t, err)
	if got := must.Get(kv.Committed(t.Context(), s, key)); string(got.Value) != want["0"] {
		t.Errorf("before the commit, the store gives %q", got.Value)
	}
	c.network.block(func(from, to string) bool {
		return from == decider && to == hostOf(c.shards.Shards[c.shards.Owner(key.Slot())][0])
	})
	must.Pass(t, x.Commit(t.Context(), s, kv.Decision{Keys: []kv.Key{key}}))
	late := c.copyingNode(1<<30, leaf.address)
	delete(want, "0")
	for _, n := range []*copyingNode{root, leaf, late} {
		must.Eventually(t, "the locked record is too old", func() bool { _, _, ok := n.reader.Read("0"); return !ok })
		n.shows(t, want)
		if value, _, ok := n.reader.Read("0"); ok {
			t.Errorf("the locked record reads as %q on %s", value, n.host)
		}
	}
	if got := must.Get(kv.Committed(t.Context(), s, key)); string(got.Value) != "new" {
		t.Errorf("after the commit, the store gives %q", got.Value)
	}
	late.shows(t, map[string]string{"0": "new"})
}

func TestACopyGoesBackWithARestoredStore(t *testing.T) {
	t.Parallel()
	old, fresh := newCluster(t), newCluster(t)
	fresh.authority, fresh.hosts, fresh.shards = old.authority, 100, &kv.Map{Epoch: 1 << 32}
	fresh.manager = fresh.client(pki.Manager)
	old.addShard(1, "")
	old.raiseFormat()
	want := fillCopied(t, old.store(), 500)
	var backup bytes.Buffer
	must.Pass(t, old.client(pki.Admin).Backup(t.Context(), &backup))
	root := old.copyingNode(1<<30, control.TheStore)
	leaf := old.copyingNode(1<<30, root.address)
	lost := map[string]string{"0": "lost", "added": "lost"}
	for name, value := range lost {
		swap(t, old.store(), kv.Write{Key: kv.Key{Space: copiedTable, Name: name}, Always: true, Value: []byte(value)}, true)
	}
	leaf.shows(t, lost)

	fresh.addShard(1, "")
	fresh.addShard(1, "")
	must.Pass(t, fresh.client(pki.Admin).Restore(t.Context(), bytes.NewReader(backup.Bytes()), fresh.beginGeneration))
	root.SetMap(fresh.shards)
	want["added"] = ""
	leaf.shows(t, want)
}

func TestCopiesOverTheirLimitAreFullAndThenGivenUp(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	c.addShard(1, "")
	c.raiseFormat()
	s, small := c.store(), c.copyingNode(1<<20, control.TheStore)
	large := c.copyingNode(1<<30, small.address, control.TheStore)
	resize := func(from, to int, want copied.State) {
		var writers errgroup.Group
		for i := min(from, to); i < max(from, to); i++ {
			writers.Go(func() error {
				key := kv.Key{Space: copiedTable, Name: strconv.Itoa(i)}
				_, _, err := s.Swap(t.Context(), kv.Write{Key: key, Always: true, Value: make([]byte, 100<<10), Delete: to < from})
				return err
			})
		}
		must.Pass(t, writers.Wait())
		must.Eventually(t, fmt.Sprint("the state is ", want), func() bool { return small.reader.Status().State == want })
	}
	resize(0, 11, copied.Full)
	resize(11, 9, copied.Loaded)
	resize(9, 14, copied.TooLarge)
	if _, _, ok := small.reader.Read("0"); ok {
		t.Error("a copy that was given up can be read")
	}
	large.shows(t, map[string]string{"13": string(make([]byte, 100<<10))})
}
