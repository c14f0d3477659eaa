package store_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/transport/pki"
)

func TestAClientUsesNoServerThatAGenerationHasSuperseded(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	only := c.addShard(1, "")[0]
	restartTogether([]*server{only}, copyDisk)
	twin := &server{t: t, config: only.config, stopReminders: func() {}}
	twin.config.Dir += ".old"
	twin.start()
	t.Cleanup(func() { twin.stop() })
	near := c.client(pki.Process)
	c.detours = map[string]string{only.config.Address: twin.backend.Load().(string)}
	connected := c.client(pki.Process)
	overwrite(t, connected, anyKey, "given up")
	overwrite(t, near, anyKey, "kept")

	must.Pass(t, c.beginGeneration(t.Context()))
	later := c.client(pki.Process)
	for _, client := range []*kv.Client{near.Client, connected.Client, later.Client} {
		client.SetGenerations(kv.Generations{c.shards.ID(0): 1})
	}
	overwrite(t, near, anyKey, "confirmed")
	for name, client := range map[string]kv.Store{"was connected": connected, "came later": later} {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if record, err := client.Get(ctx, anyKey); err == nil {
			t.Errorf("a client that %s read %q from the superseded server", name, record.Value)
		}
	}

	// The managers may withdraw what they required of a shard that had stopped, if its later disks return.
	connected.SetGenerations(nil)
	must.Eventually(t, "the client uses the server again", func() bool { return confirms(t, connected, kv.RetryTimeout) })
}

// The taker stands for a majority that was given up, since it has missed the generation. An opening would put it in that.
func TestAShardGivesNoSlotsToASupersededServer(t *testing.T) {
	t.Parallel()
	for name, way := range map[string]struct{ leaderReminded, followersReminded bool }{
		"told in its reminder":       {true, true},
		"told through its followers": {false, true},
		"told with the generation":   {false, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t)
			givers := c.addRemindedShard(3, "")
			c.addShard(1, "")
			leader := c.serving(givers)
			for _, s := range givers {
				if s == leader && !way.leaderReminded || !way.followersReminded {
					s.stopReminders()
				}
			}
			least, next := kv.Generations{c.shards.ID(1): 1}, kv.Generation{Number: 1, Map: c.shards}
			c.required.Store(&least)
			if !way.followersReminded {
				next.Least = least
			}
			must.Pass(t, c.manager.Begin(t.Context(), next, []int{0}, func(int) bool { return true }))

			from := c.shards.Spans(0)[0].From
			moving := must.Have(c.shards.Move(kv.Span{From: from, To: from + 1}, 1))(t)
			brief, cancel := context.WithTimeout(t.Context(), 4*time.Second)
			defer cancel()
			if c.manager.Install(brief, moving) == nil || c.manager.Inspect(t.Context(), c.shards.Shards[1]).Settings.Generation != 0 {
				t.Fatal("the superseded server has been sent slots")
			}

			c.required.Store(nil)
			if !way.followersReminded {
				c.remind(kv.Mark{}, slices.DeleteFunc(givers, func(s *server) bool { return s == leader })...)
			}
			must.Eventually(t, "the slots move once the requirement is withdrawn", func() bool {
				ctx, cancel := context.WithTimeout(t.Context(), kv.RetryTimeout)
				defer cancel()
				return c.manager.Install(ctx, moving) == nil
			})
		})
	}
}
