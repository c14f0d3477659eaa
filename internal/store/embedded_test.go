package store_test

import (
	"context"
	"errors"
	"os"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/store/kv"
)

func TestLosingTheLeaderFailsNothing(t *testing.T) {
	t.Parallel()
	for name, rule := range map[string]func(leader, from, to string) bool{
		"paused": func(leader, from, to string) bool { return from == leader || to == leader },
		"cut off from replicas": func(leader, from, to string) bool {
			return (from == leader || to == leader) && from != clientHost && to != clientHost
		},
		"cut off from clients": func(leader, from, to string) bool {
			return from == leader && to == clientHost || from == clientHost && to == leader
		},
		"unheard": func(leader, from, _ string) bool { return from == leader },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t)
			servers := c.addShard(3, "")
			leader := c.serving(servers).host()
			tr := startTraffic(t, c.busyStore)
			awaitRelays(t, servers)
			tr.advance(30)
			c.network.block(func(from, to string) bool { return rule(leader, from, to) })
			tr.advance(100)
			c.network.block(nil) // What was held back now arrives, late.
			tr.verify()
		})
	}
}

func TestRestartsLoseNothing(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	servers := c.addShard(3, "")
	want := fill(t, c.store(), "kept", 600)
	tr := startTraffic(t, c.store)
	tr.advance(30)

	leader := c.serving(servers)
	leader.stop()
	tr.advance(30)
	must.Pass(t, os.RemoveAll(leader.config.Dir))
	leader.start()
	tr.advance(100)

	tr.allDown.Store(true)
	for _, s := range servers {
		s.stop()
	}
	for _, s := range servers {
		s.start()
	}
	c.serving(servers)
	tr.advance(10)
	tr.allDown.Store(false)
	tr.verify()
	wantContents(t, c.store(), "kept", want)
}

func TestAWriteIsRefusedOnlyIfItCannotHaveArrived(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	only := c.addShard(1, "")[0]
	s := c.store()
	write := func(name string) error {
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		defer cancel()
		_, _, err := s.Swap(ctx, kv.Write{Key: kv.Key{Space: "doubt", Name: name}})
		return err
	}
	swap(t, s, kv.Write{Key: kv.Key{Space: "doubt", Name: "first"}}, true)

	c.network.block(func(from, _ string) bool { return from == only.host() })
	if err := write("sent"); !errors.Is(err, outcome.ErrUnknown) || errors.Is(err, outcome.ErrRefused) {
		t.Errorf("a write without a reply gave %v", err)
	}
	// A client that is starved of CPU is late to give its connection up, and sends the next write too.
	unsent := "second"
	err := write(unsent)
	if errors.Is(err, outcome.ErrUnknown) {
		unsent = "third"
		err = write(unsent)
	}
	wantRefusal(t, err, context.DeadlineExceeded)
	c.network.block(nil)
	if found := contents(t, s, "doubt"); found["sent"] == "" || found[unsent] != "" {
		t.Errorf("the shard has %v", found)
	}
}
