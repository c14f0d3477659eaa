package storekeeper

import (
	"context"
	"io"
	"log/slog"
	"net"
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/base/sleep"
	"github.com/placewell/placewell/internal/cluster/notice"
	"github.com/placewell/placewell/internal/manager/fleet"
	"github.com/placewell/placewell/internal/manager/records"
	"github.com/placewell/placewell/internal/manager/rollout"
	"github.com/placewell/placewell/internal/replica"
	"github.com/placewell/placewell/internal/store"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/manage"
	"github.com/placewell/placewell/internal/transport/pki"
	"github.com/placewell/placewell/internal/transport/rpc"
)

// A watchedShard is a real shard of one server, and the log of the managers that watch it.
type watchedShard struct {
	t         *testing.T
	authority *pki.Authority
	address   string
	shards    *kv.Map
	log       sync.Map
	client    *manage.Client
	// confirm, if set, says whether the manager still leads.
	confirm   func() error
	witnesses []Witness
}

func (w *watchedShard) Get(key []byte) ([]byte, io.Closer, error) {
	if value, found := w.log.Load(string(key)); found {
		return value.([]byte), io.NopCloser(nil), nil
	}
	return nil, nil, pebble.ErrNotFound
}

func (w *watchedShard) dialer(role pki.Role) *rpc.Dialer {
	return &rpc.Dialer{Credential: must.Have(w.authority.Issue(role, "test"))(w.t)}
}

// background runs work until the returned function is called, or the test ends.
func background(t *testing.T, work func(context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	running.Go(func() { work(ctx) })
	stop = func() { cancel(); running.Wait() }
	t.Cleanup(stop)
	return stop
}

func (w *watchedShard) serve(dir string) (stop func()) {
	listener, dialer := must.Have(net.Listen("tcp", w.address))(w.t), w.dialer(pki.Store)
	w.address = listener.Addr().String()
	config := store.Config{
		Listener: listener, Address: w.address, Replicas: []string{w.address}, Dir: dir, CacheBytes: 8 << 20,
		Credential: dialer.Credential, Dialer: dialer, Logger: slog.New(slog.NewTextHandler(w.t.Output(), nil)),
	}
	return background(w.t, func(ctx context.Context) {
		if err := store.Run(ctx, config); err != nil {
			w.t.Error(err)
		}
	})
}

// leadUntil runs a new leader of the managers until a condition holds, and its log has what it knows.
func (w *watchedShard) leadUntil(what string, holds func(*Keeper) bool) {
	ctx, cancel := context.WithCancel(w.t.Context())
	k := New(ctx, Leader{
		Logger: slog.New(slog.DiscardHandler), Dialer: w.dialer(pki.Manager), Notices: new(notice.Board), Changed: new(sleep.Bell),
		Log: func() replica.Getter { return w }, Upgraded: func() bool { return true },
		Rollouts: func() *rollout.State { return &rollout.State{Lease: time.Hour} }, Fleet: func() fleet.Snapshot { return fleet.Snapshot{} },
		Witnesses: func() []Witness { return w.witnesses },
		Confirm: func(context.Context) error {
			if w.confirm == nil {
				return nil
			}
			return w.confirm()
		},
		Commit: func(writes ...records.Write) error {
			for _, write := range writes {
				w.log.Store(write.Key, write.Value)
			}
			return nil
		},
	}, w.shards)
	defer k.client.Close()
	defer background(w.t, func(context.Context) { k.remindServers() })()
	defer cancel()
	must.Eventually(w.t, what, func() bool { return k.watch(ctx) == nil && holds(k) })
	must.Pass(w.t, k.logProgress(ctx))
}

// withOldDisk returns a stopped shard, its disk, and an older copy of that. The log has a commit that the copy lacks.
func withOldDisk(t *testing.T) (w *watchedShard, present, old string, seen kv.Mark) {
	w = &watchedShard{t: t, authority: must.Have(pki.NewAuthority())(t), address: "127.0.8.1:0"}
	present, old = t.TempDir(), t.TempDir()
	stop := w.serve(present)
	w.client = manage.NewClient(w.dialer(pki.Manager), 1)
	t.Cleanup(w.client.Close)
	first := must.Have((*kv.Map)(nil).Add([]string{w.address}))(t)
	must.Pass(t, w.client.Install(t.Context(), first))
	w.shards = first.Settled()
	seen = w.seenSince(kv.Mark{})
	stop()
	must.Pass(t, os.CopyFS(old, os.DirFS(present)))
	defer w.serve(present)()
	return w, present, old, w.seenSince(seen)
}

// seenSince returns a mark that the shard has shown since it started again.
func (w *watchedShard) seenSince(earlier kv.Mark) (seen kv.Mark) {
	w.leadUntil("the shard has shown a commit", func(k *Keeper) bool {
		seen = k.progress.seen(w.shards.ID(0))
		return seen.Clock != earlier.Clock && !k.hasLostWrites()
	})
	return seen
}

func TestManagersThatWentBackWithAShardLearnOfThatFromAnother(t *testing.T) {
	w, _, old, seen := withOldDisk(t)
	twoShards := must.Have(w.shards.Add([]string{"other:1"}))(t)
	var toOther manage.Reminder
	w.leadUntil("another shard would be told of this one", func(k *Keeper) bool {
		toOther = k.reminderFor(twoShards, 1)
		return slices.Contains(toOther.Others, seen)
	})
	w.log.Clear()
	w.serve(old)
	must.Eventually(t, "the server stands in for the other shard's", func() bool {
		_, err := w.client.Remind(t.Context(), w.address, toOther)
		return err == nil
	})
	w.leadUntil("the shard has stopped", (*Keeper).hasLostWrites)
}

func TestEveryLaterLeaderKnowsWhatAShardHasLost(t *testing.T) {
	w, present, old, seen := withOldDisk(t)
	stop := w.serve(t.TempDir())
	w.leadUntil("the shard has been seen empty", func(k *Keeper) bool { return k.latest().Lost(0) && k.hasLostWrites() })
	stop()
	stop = w.serve(old)
	w.leadUntil("the old disk has stopped the shard", func(k *Keeper) bool { return k.latest().Stopped() != nil && k.hasLostWrites() })
	stop()
	w.leadUntil("the silent shard still counts as lacking writes", (*Keeper).hasLostWrites)
	w.serve(present)
	w.seenSince(seen)
}

func (k *Keeper) hasLostWrites() bool { return len(k.LostWrites()) > 0 }
