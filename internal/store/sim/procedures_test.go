package sim

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/base/sleep"
	"github.com/placewell/placewell/internal/manager/admin"
	"github.com/placewell/placewell/internal/replica"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/manage"
	"github.com/placewell/placewell/internal/transport/pki"
)

const (
	// replicated is longer than a healthy follower lags, and than a reply is on its way.
	replicated = 100 * time.Millisecond
	// moved is longer than the move of a shard's slots takes.
	moved = 5 * time.Second
)

// slotsOf returns a test for the slots that one of so many shards owns.
func slotsOf(shard, shards int) func(int) bool {
	layout := &kv.Map{Shards: make([][]string, shards)}
	return func(slot int) bool { return layout.Owner(slot) == shard }
}

func everySlot(int) bool { return true }

func (w *world) beginAddShard() (finish func()) {
	shard := w.startGroup(pki.Store)
	w.shards = append(w.shards, shard)
	return w.add(shard)
}

// beginAddShardThroughLoss is for an operator whose command may fail at a lost shard, and who asks again at the end.
func (w *world) beginAddShardThroughLoss() (finish func()) {
	group := w.startGroup(pki.Store)
	w.shards = append(w.shards, group)
	ctx, cancel := context.WithCancel(w.Context())
	operator := w.operator()
	go func() { _ = operator.AddShard(ctx, addresses(group)) }()
	return func() {
		cancel()
		w.add(group)()
	}
}

func (w *world) add(shard []*server) (finish func()) {
	members := addresses(shard)
	return w.begin(fmt.Sprint("shard add ", members), func(ctx context.Context) error { return w.operator().AddShard(ctx, members) })
}

func (w *world) addShard() { w.beginAddShard()() }

func (w *world) health() (health admin.StoreHealth) {
	w.do("check the store", func(ctx context.Context) (err error) {
		health, err = w.operator().AwaitStore(ctx)
		return err
	})
	w.note("it is %+v", health)
	return health
}

func (w *world) reset() {
	w.do("shard reset", func(ctx context.Context) error {
		_, err := w.operator().ResetShards(ctx)
		return err
	})
	w.lossAccepted = time.Now()
}

func (w *world) awaitTrusted(group []*server) {
	members := addresses(group)
	w.do(fmt.Sprint("wait for ", members), func(ctx context.Context) error {
		return replica.Operator{Dialer: w.adminDialer, Role: group[0].role, Members: members}.AwaitHealthy(ctx, members...)
	})
}

// restart crashes a member and starts it on its disk, which must lose nothing.
func (w *world) restart(group []*server) {
	w.awaitTrusted(group)
	s := pick(w, group...)
	w.note("%s crashes", s.address)
	s.crash()
	w.start(s)
}

// cutOff isolates a host for a while, which must lose nothing.
func (w *world) cutOff(address string) {
	w.note("%s is cut off for a while", address)
	w.network.Isolate(address, true)
	w.serve()
	w.network.Isolate(address, false)
}

// replace moves a store replica to a new address, which changes the map.
func (w *world) replace() {
	shard := pick(w, w.shards...)
	w.awaitTrusted(shard)
	seat, fresh := w.random.IntN(groupSize), w.newServer(pki.Store)
	old := shard[seat]
	shard[seat] = fresh
	for _, s := range shard {
		s.members = addresses(shard)
	}
	w.start(fresh)
	w.do("replace "+old.address+" "+fresh.address, func(ctx context.Context) error { return w.operator().Replace(ctx, old.address, fresh.address) })
	w.destroy(old)
}

// outlive cuts one member of a group off, runs meanwhile, loses the others with
// their disks, and recovers. It returns the span of time whose writes may be lost.
func (w *world) outlive(group []*server, meanwhile func()) (from, to time.Time) {
	w.awaitTrusted(group)
	seat := w.random.IntN(groupSize)
	survivor, lost := group[seat], slices.Delete(slices.Clone(group), seat, seat+1)
	from = time.Now()
	time.Sleep(replicated)
	w.note("%s is cut off", survivor.address)
	w.network.Isolate(survivor.address, true)
	meanwhile()
	to = w.wipe(lost...)
	w.network.Isolate(survivor.address, false)
	if !w.recover(lost) {
		w.serve()
		w.wipe(group...)
		w.reset()
		return time.Time{}, to
	}
	return from, to
}

// recover reports whether the group has kept its disk. A shard that is refused must say why, and is reset.
func (w *world) recover(lost []*server) (kept bool) {
	var refusal error
	w.do(fmt.Sprint("recover ", addresses(lost)), func(ctx context.Context) error {
		err := w.operator().Recover(ctx, addresses(lost))
		if err != nil && w.mayPredate && strings.Contains(err.Error(), "before the last `shard add`") {
			refusal, err = err, nil
		}
		return err
	})
	if lost[0].role == pki.Store {
		w.lossAccepted = time.Now()
	}
	return refusal == nil
}

// serve lets the clients write for long enough that a group elects a new leader.
func (w *world) serve() { w.wait(4 * time.Second) }

func (w *world) recoverShard(shard int) {
	from, to := w.outlive(w.shards[shard], w.serve)
	w.model.past = append(w.model.past, loss{from: from, to: to, slots: slotsOf(shard, len(w.shards))})
}

// recoverTwice recovers a shard, and then again from a disk that is older than
// that recovery. Both may choose the same term.
func (w *world) recoverTwice() {
	shard := w.random.IntN(len(w.shards))
	group, kept := w.shards[shard], filepath.Join(w.dir, "kept")
	disk := filepath.Join(w.dir, group[0].address)
	w.awaitTrusted(group)
	from := time.Now()
	time.Sleep(replicated)
	group[0].crash()
	must.Pass(w, os.CopyFS(kept, os.DirFS(disk)))
	w.start(group[0])
	w.recoverShard(shard)
	w.serve()

	to := w.destroy(group...)
	must.Pass(w, os.Rename(kept, disk))
	for _, s := range group {
		w.start(s)
	}
	w.recover(group[1:])
	w.model.past = append(w.model.past, loss{from: from, to: to, slots: slotsOf(shard, len(w.shards))})
}

// recoverGiver takes a shard back to before it gave slots away. What a finished
// move has put on the new shard must stay, and a shard that has missed a whole move must be refused.
func (w *world) recoverGiver() {
	shard, finish := w.random.IntN(len(w.shards)), func() {}
	slots := slotsOf(shard, len(w.shards))
	var missedAMove bool
	w.mayPredate = true
	defer func() { w.mayPredate = false }()
	from, to := w.outlive(w.shards[shard], func() {
		if w.serve(); pick(w, true, false, false) {
			w.addShard() // the survivor will be two maps behind
			slots, missedAMove = slotsOf(shard, len(w.shards)), true
		}
		if pick(w, true, false) {
			finish = w.beginAddShardThroughLoss()
			w.wait(2 * time.Second)
		} else {
			w.addShard()
			slots, missedAMove = slotsOf(shard, len(w.shards)), true
			w.serve()
		}
	})
	if missedAMove && !from.IsZero() {
		w.Fatalf("false success: recover took a disk from before a shard was added")
	}
	finish()
	w.model.past = append(w.model.past, loss{from: from, to: to, slots: slots})
}

// recoverInAMove takes a giver back by a part of a move, which must not be refused.
func (w *world) recoverInAMove() {
	shard := w.random.IntN(len(w.shards))
	slots := slotsOf(shard, len(w.shards))
	w.awaitTrusted(w.shards[shard])
	finish := w.beginAddShard()
	w.do("wait for the move", func(ctx context.Context) error { return w.awaitMap(ctx, shard) })
	from, to := w.outlive(w.shards[shard], func() { w.wait(moved) })
	finish()
	w.model.past = append(w.model.past, loss{from: from, to: to, slots: slots})
}

// awaitMap returns once a shard has heard of the newest.
func (w *world) awaitMap(ctx context.Context, shard int) error {
	return w.withStore(ctx, func(store *manage.Client) error {
		for sleep.For(ctx, 10*time.Millisecond) {
			if m := store.Inspect(ctx, addresses(w.shards[shard])).Settings.Map; m != nil && len(m.Shards) == len(w.shards) {
				return nil
			}
		}
		return ctx.Err()
	})
}

// recoverTwoShards loses the majorities of two shards at once. The first must wait for the second.
func (w *world) recoverTwoShards() {
	if len(w.shards) == 1 {
		w.addShard()
	}
	var losses []loss
	second := w.shards[1]
	w.awaitTrusted(second)
	from, to := w.outlive(w.shards[0], func() {
		began := time.Now()
		time.Sleep(replicated)
		w.network.Isolate(second[0].address, true)
		w.serve()
		losses = append(losses, loss{from: began, to: w.wipe(second[1:]...), slots: slotsOf(1, len(w.shards))})
		w.network.Isolate(second[0].address, false)
	})
	if health := w.health(); !slices.Equal(health.Stopped, []int{0}) {
		w.Fatalf("false success: the first shard serves while the second may replay answers to its lost writes")
	}
	w.recover(second[1:])
	w.model.past = append(append(w.model.past, losses...), loss{from: from, to: to, slots: slotsOf(0, len(w.shards))})
}

// recoverTaker takes a new shard back to before it had all its slots. Old records
// may be lost with them, but only if the managers say so.
func (w *world) recoverTaker() {
	finish := w.beginAddShardThroughLoss()
	from, to := w.outlive(w.shards[len(w.shards)-1], w.serve)
	time.Sleep(moved)
	if w.health().Fault != "" {
		w.reset()
		from = time.Time{}
	}
	finish()
	w.model.past = append(w.model.past, loss{from: from, to: to, slots: slotsOf(len(w.shards)-1, len(w.shards))})
}

// recoverManagers makes the managers forget a change to the map, which must lose no data.
func (w *world) recoverManagers() {
	w.outlive(w.managers, func() { pick(w, w.addShard, w.replace)() })
}
