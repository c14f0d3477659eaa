package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/walk"
)

// fillers is how many writes are under way while the table is filled.
const fillers = 4096

func (l *load) fillTable(ctx context.Context) error {
	var written atomic.Int64
	var filling errgroup.Group
	for i := range min(fillers, l.fill) {
		filling.Go(func() (err error) {
			for err == nil && written.Add(1) <= int64(l.fill) {
				_, _, err = l.stores[i%len(l.stores)].Swap(ctx, kv.Write{Key: fresh(), Value: noise(l.size)})
			}
			return err
		})
	}
	if err := filling.Wait(); err != nil || l.save == "" {
		return err
	}
	file, err := os.Create(l.save)
	if err != nil {
		return err
	}
	return errors.Join(l.stores[0].(*kv.Client).Backup(ctx, file), file.Close())
}

// An upkeep does one piece of maintenance after another under the load, each with a line of its own in the report.
type upkeep struct {
	shard   *shard
	options options
	store   *kv.Client
	left    []string
	reports int
	running bool
	ended   chan string
	failed  error
}

func newUpkeep(s *shard, o options, store *kv.Client) *upkeep {
	return &upkeep{shard: s, options: o, store: store, left: strings.Fields(strings.ReplaceAll(o.upkeep, ",", " ")), ended: make(chan string, 1)}
}

func (u *upkeep) startIfDue(ctx context.Context) {
	u.reports++
	if u.reports%2 != 0 || len(u.left) == 0 {
		return
	}
	name := u.left[0]
	u.left, u.running = u.left[1:], true
	go func() {
		began := time.Now()
		u.failed = errors.Join(u.failed, u.do(ctx, name))
		fmt.Printf("%s took %.1f s\n", name, time.Since(began).Seconds())
		u.ended <- name
	}()
}

func (u *upkeep) do(ctx context.Context, name string) error {
	switch s := u.shard; name {
	case "add":
		return s.addShard(ctx, u.options)
	case "remove":
		next, err := s.shards.Remove(len(s.shards.Shards) - 1)
		if err != nil {
			return err
		}
		s.shards = next
		return s.install(ctx)
	case "sweep":
		return walk.All(ctx, u.store, fresh().Space, u.rewritePage)
	case "expire":
		return walk.Expiry{Table: fresh().Space, KeepFor: time.Second}.Pass(ctx, u.store)
	}
	return fmt.Errorf("there is no upkeep %q", name)
}

func (u *upkeep) rewritePage(ctx context.Context, from kv.Listing, _ int) (kv.Listing, bool, error) {
	page, err := u.store.List(ctx, from)
	if err == nil {
		_, err = u.store.Tend(ctx, kv.Chore{Page: kv.Page{Next: from, Entries: page.Entries}})
	}
	return page.Next, false, err
}
