package main

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/placewell/placewell/internal/base/sleep"
	"github.com/placewell/placewell/internal/replica"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/manage"
	"github.com/placewell/placewell/internal/store/walk"
	"github.com/placewell/placewell/internal/transport/pki"
)

const (
	table    = "/fill"
	fillStep = 5_000_000
	// fillers is how many operations are under way while the table is filled or checked.
	fillers = 4096
	// checked is about how many of its records are read back at the end.
	checked = 50_000
	// rowOverhead is what a row's key, revision and date add to its value.
	rowOverhead = 45
)

// filled returns one of the table's records, whose value does not compress.
func (o options) filled(number int) kv.Write {
	seed, value := sha256.Sum256(fmt.Append(nil, number)), make([]byte, o.size)
	_, _ = rand.NewChaCha8(seed).Read(value) // It never fails.
	return kv.Write{Key: kv.Key{Space: table, Name: string(seed[:16])}, Value: value}
}

// eachFilled visits every so many of the table's records that have from <= number < to.
func (l *load) eachFilled(from, to, every int, visit func(kv.Store, kv.Write) error) error {
	var next atomic.Int64
	var visiting errgroup.Group
	for i := range min(fillers, l.fill) {
		visiting.Go(func() (err error) {
			for err == nil {
				number := from + int(next.Add(1)-1)*every
				if number >= to {
					break
				}
				err = visit(l.stores[i%len(l.stores)], l.filled(number))
			}
			return err
		})
	}
	return visiting.Wait()
}

// fillTable reports what each fillStep records cost, which shows whether that grows with the shard.
func (l *load) fillTable(ctx context.Context, s *shard) (err error) {
	for from := 0; from < l.fill && err == nil; from += fillStep {
		before, to := s.usage(), min(from+fillStep, l.fill)
		err = l.eachFilled(from, to, 1, func(store kv.Store, w kv.Write) error {
			_, _, err := store.Swap(ctx, w)
			return err
		})
		now := s.usage()
		fmt.Printf("%d records: %v of CPU for each, max RSS %d MiB, disk %d MiB\n",
			to, (now.cpu-before.cpu)/time.Duration(to-from), now.resident>>20, now.disk>>20)
	}
	if err != nil || l.save == "" {
		return err
	}
	file, err := os.Create(l.save)
	if err != nil {
		return err
	}
	return errors.Join(l.stores[0].(*manage.Client).Backup(ctx, file), file.Close())
}

func (l *load) checkTable(ctx context.Context) error {
	if strings.Contains(l.upkeep, "expire") {
		return nil
	}
	return l.eachFilled(0, l.fill, l.fill/checked+1, func(s kv.Store, w kv.Write) error {
		r, err := s.Get(ctx, w.Key)
		if err == nil && !bytes.Equal(r.Value, w.Value) {
			return fmt.Errorf("the record %q has been lost or changed", w.Key.Name)
		}
		return err
	})
}

// An upkeep does one piece of maintenance after another under the load, each with a line of its own in the report.
type upkeep struct {
	shard   *shard
	options options
	store   *manage.Client
	left    []string
	reports int
	running bool
	ended   chan string
	failed  error
}

func newUpkeep(s *shard, o options, store *manage.Client) *upkeep {
	return &upkeep{shard: s, options: o, store: store, left: strings.Fields(strings.ReplaceAll(o.upkeep, ",", " ")), ended: make(chan string, 1)}
}

// startIfDue starts the next piece at each second report. It reports whether the last one is over.
func (u *upkeep) startIfDue(ctx context.Context) (over bool) {
	u.reports++
	if u.reports%2 != 0 || len(u.left) == 0 {
		return len(u.left) == 0 && u.options.upkeep != ""
	}
	name := u.left[0]
	u.left, u.running = u.left[1:], true
	go func() {
		began := time.Now()
		records, err := u.do(ctx, name)
		u.failed = errors.Join(u.failed, err)
		u.options.printRate(name, records, began)
		u.ended <- name
	}()
	return false
}

func (o options) printRate(name string, records int, began time.Time) {
	seconds := time.Since(began).Seconds()
	rate := float64(records) / seconds
	fmt.Printf("%s took %.1f s, at %.0f records/s and %.1f MiB/s\n", name, seconds, rate, rate*float64(o.size+rowOverhead)/(1<<20))
}

// do returns how many of the table's records it has worked on.
func (u *upkeep) do(ctx context.Context, name string) (records int, err error) {
	switch s, all := u.shard, u.options.fill; name {
	case "add":
		share := all / (len(s.shards.Present()) + 1)
		return share, s.addShard(ctx, u.options)
	case "remove":
		share := all / len(s.shards.Present())
		if s.shards, err = s.shards.Remove(len(s.shards.Shards) - 1); err != nil {
			return 0, err
		}
		return share, s.install(ctx)
	case "backup":
		return all, s.startBackup(ctx, u.store)
	case "catch-up":
		return all, u.catchUp(ctx)
	case "evict":
		go s.evictTables(ctx)
		sleep.For(ctx, u.options.every)
		return 0, nil
	case "sweep":
		return u.sweep(ctx)
	case "expire":
		return all, walk.Expiry{Table: table, KeepFor: time.Second}.Pass(ctx, u.store)
	}
	return 0, fmt.Errorf("there is no upkeep %q", name)
}

// catchUp empties a follower of the first shard, and waits until it is healthy again.
func (u *upkeep) catchUp(ctx context.Context) error {
	group := replica.Operator{Dialer: u.shard.dialer, Role: pki.Store, Members: u.shard.shards.Shards[0]}
	for i, before := range group.Statuses(ctx) {
		if before.Leading {
			continue
		}
		_ = u.store.Vacate(ctx, before.Address, before.Group) // It may stop before it answers.
		for sleep.For(ctx, 100*time.Millisecond) {
			if now := group.Statuses(ctx)[i]; !now.Unreachable && now.Incarnation != before.Incarnation {
				break
			}
		}
		return group.AwaitHealthy(ctx, before.Address)
	}
	return errors.New("catch-up needs a follower")
}

// sweep rewrites records for as long as four reports take, since all of a large table would take too long.
func (u *upkeep) sweep(ctx context.Context) (records int, err error) {
	var rewritten atomic.Int64
	end := time.Now().Add(4 * u.options.every)
	err = walk.All(ctx, u.store, table, func(ctx context.Context, from kv.Listing, _ int) (kv.Listing, bool, error) {
		if time.Now().After(end) {
			return kv.Listing{Slot: kv.Slots}, false, nil
		}
		page, err := u.store.List(ctx, from)
		if err == nil {
			_, err = u.store.Tend(ctx, kv.Chore{Page: kv.Page{Next: from, Entries: page.Entries}})
		}
		rewritten.Add(int64(len(page.Entries)))
		return page.Next, false, err
	})
	return int(rewritten.Load()), err
}
