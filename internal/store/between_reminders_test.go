package store_test

import (
	"context"
	"errors"
	"os"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/testing/knownbug"
)

// checkNotAbsent gives an error if a record is said not to exist. A shard that refuses to say is right.
func checkNotAbsent(t *testing.T, s kv.Store, confirmed kv.Key) error {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	for ; ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
		if record, err := s.Get(ctx, confirmed); err == nil && record.Revision == 0 {
			return errors.New("a confirmed record reads as absent")
		} else if err == nil {
			break
		}
	}
	return nil
}

func TestDisksThatLackOnlyTheCommitsSinceTheLastReminderDoNotServe(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	servers := c.addRemindedShard(3, "")
	seen := c.shownMark()
	restartTogether(servers, func(dir string) error { return os.CopyFS(dir+".old", os.DirFS(dir)) })
	c.remind(seen, servers...)
	overwrite(t, c.store(), anyKey, "confirmed")

	// The servers stop before the managers have looked again.
	restartTogether(servers, func(dir string) error { return errors.Join(os.RemoveAll(dir), os.Rename(dir+".old", dir)) })
	c.remind(seen, servers...)
	c.wantStopBeforeAbsence(c.store(), anyKey)
}

// storeWithout returns a client that cannot reach one server.
func (c *cluster) storeWithout(s *server) kv.Store {
	hangsUp := proxy(c.t, clientHost, func() string { return "" }, nil)
	c.detours = map[string]string{s.config.Address: hangsUp}
	defer func() { c.detours = nil }()
	return c.store()
}

func TestServersThatAreCutApartDoNotServeTwoDatabases(t *testing.T) {
	t.Parallel()
	original, c := startPostgres(t), newCluster(t)
	servers := c.addRemindedShard(2, original.URL(original.Address))
	staying, moved := servers[0], servers[1]
	seen := c.shownMark()
	moved.stop()
	c.network.block(func(from, to string) bool { return from != to && from != clientHost && to != clientHost })
	moved.restartOn(copyOf(t, original))
	ofOriginal, ofCopy := c.storeWithout(moved), c.storeWithout(staying)

	// The managers go on reminding, but have yet to see the write.
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	seen.Shard = c.shards.ID(0)
	go func() {
		for ; ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
			for _, s := range servers {
				_, _ = c.manager.Remind(ctx, s.config.Address, kv.Reminder{Seen: seen, Lasting: true})
			}
		}
	}()
	must.Eventually(t, "the original confirms a write", func() bool {
		_, won, _ := ofOriginal.Swap(ctx, kv.Write{Key: anyKey, Always: true, Value: []byte("confirmed")})
		return won
	})
	knownbug.Expect(t, "postgres-servers-serve-two-copies", checkNotAbsent(t, ofCopy, anyKey))
}
