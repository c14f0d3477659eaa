package store_test

import (
	"bytes"
	"fmt"
	"strconv"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/cluster/copied"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/transport/pki"
	"github.com/placewell/placewell/internal/transport/rpc"
)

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
	root.shows(t, kept)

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
	for _, n := range []*copyingNode{root, left, right, leaf} {
		n.shows(t, kept)
		n.scanned.Store(0) // On a busy host it may have turned to the store before the root had loaded.
	}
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

func TestNoLimitedRoleCanFollowATableAndNobodyAnotherSpace(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	server := c.addShard(1, "")[0].config.Address
	c.raiseFormat()
	follow := func(role pki.Role, space string) error {
		target := rpc.Target{Role: pki.Store, Service: kv.Service}
		_, err := kv.OpFollow.CallOnce(t.Context(), c.dialer(role, clientHost), server, target, []kv.Following{{Table: space}})
		return err
	}
	node := c.copyingNode(1<<30, control.TheStore)
	node.shows(t, fillCopied(t, c.store(), 1))
	if follow(pki.Node, "/ledger") == nil {
		t.Error("a space that is no table was followed")
	}
	for _, role := range []pki.Role{pki.Viewer, pki.Reader, pki.Deployer} {
		conn, err := c.dialer(role, clientHost).Dial(t.Context(), node.address, rpc.Target{Role: pki.Node, Service: "copied-tables"})
		if err == nil {
			conn.Close()
		}
		if err == nil || follow(role, copiedTable) == nil {
			t.Errorf("a %s can follow a node or the store", role)
		}
	}
}
