// Package copier keeps a node's copied tables up to date. The nodes form a tree. Its root follows the shards'
// change logs, and every other node follows another, so the store's work does not depend on the fleet's size.
//
// One goroutine follows the present source, and applies what that sends. The handlers that serve other nodes
// only read. One mutex covers both, and processes need none; see package copied.
package copier

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/placewell/placewell/internal/base/clock"
	"github.com/placewell/placewell/internal/base/metrics"
	"github.com/placewell/placewell/internal/base/sleep"
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/cluster/copied"
	"github.com/placewell/placewell/internal/cluster/notice"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/transport/rpc"
)

const (
	// roundEvery is how often the root asks the shards. Each round goes down the tree at once.
	roundEvery = 200 * time.Millisecond
	// A node turns to its next source once its copies have gained nothing for a time that doubles between
	// these bounds. Most often a shard is down, and no source can do better.
	firstPatience, lastPatience = 2 * time.Second, 16 * time.Second
	// returnAfter is how long a node follows the store when that is not its first choice.
	returnAfter = 30 * time.Second
	// retryTooLarge is how long a copy that was given up stays so.
	retryTooLarge = time.Minute
	// staleAfter is the age of a copy from which the operator is told.
	staleAfter = 10 * time.Second
)

// Store is the part of a kv.Client that the root uses.
type Store interface {
	Map() *kv.Map
	Follow(ctx context.Context, shard int, tables []kv.Following) ([]kv.Followed, error)
}

// Config describes a Copier.
type Config struct {
	// File is from copied.NewFile.
	File   *os.File
	Store  Store
	Dialer *rpc.Dialer
	// Limit is the size of the copies from which writes are refused. They are given up at a quarter more.
	Limit   int64
	Notices *notice.Board
}

// A Copier does nothing until it has orders with a table.
type Copier struct {
	config Config
	// ordered holds a token when the choice of a source must begin again.
	ordered chan struct{}

	mu     sync.Mutex
	orders control.CopiedTables
	memory *copied.Memory // nil until it is needed
	tables []*table
	// round changes, and news rings, when there is something to pass on.
	round uint64
	news  sleep.Bell
	// interrupt ends the following of source.
	source     string
	interrupt  context.CancelFunc
	conditions notice.Conditions
	// changes counts those of all copies.
	changes uint64
}

// New returns a Copier, which needs Run.
func New(config Config) *Copier {
	return &Copier{config: config, ordered: make(chan struct{}, 1), round: rand.Uint64() | 1, interrupt: func() {}}
}

// Apply replaces the orders.
func (c *Copier) Apply(orders control.CopiedTables) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.orders.Equal(orders) {
		return
	}
	// When a zone is lost, most nodes get another second or third source. That alone is no reason to compare digests.
	sameFirst := len(c.orders.Sources) > 0 && len(orders.Sources) > 0 && c.orders.Sources[0] == orders.Sources[0]
	if !sameFirst || !slices.Contains(orders.Sources, c.source) {
		c.interrupt()
		sleep.Wake(c.ordered)
	}
	if c.orders = orders; c.memory == nil && len(orders.Tables) > 0 {
		memory, err := copied.OpenMemory(c.config.File)
		if err != nil {
			slog.Error("this node can keep no copied table", "cause", err)
			return
		}
		c.memory = memory
	}
	old := c.tables
	for _, t := range old {
		if !slices.Contains(orders.Tables, t.name) {
			t.copy.Remove()
		}
	}
	c.tables = make([]*table, len(orders.Tables))
	for i, name := range orders.Tables {
		if c.tables[i] = find(old, name); c.tables[i] == nil {
			c.tables[i] = c.newTable(name)
		}
	}
	c.review()
}

func find(tables []*table, name string) *table {
	if i := slices.IndexFunc(tables, func(t *table) bool { return t.name == name }); i >= 0 {
		return tables[i]
	}
	return nil
}

// followed returns the tables that have not been given up.
func (c *Copier) followed() []*table {
	return slices.DeleteFunc(slices.Clone(c.tables), func(t *table) bool { return t.givenUp != 0 })
}

// publish ends a round, and returns when the copy that has gone longest without a gain last had one.
func (c *Copier) publish() (gained clock.Time) {
	c.round += 2
	c.news.Ring()
	c.review()
	gained = clock.Now()
	for _, t := range c.followed() {
		gained = min(gained, t.gained)
	}
	return gained
}

// review keeps the copies within their limit, and tells processes and the operator how they stand.
func (c *Copier) review() {
	now, limit, conditions := clock.Now(), c.config.Limit, map[notice.Subject]string{}
	var sum, serving, inUse int64
	for i, t := range c.tables {
		tooLarge := sum+t.copy.Bytes() > limit+limit/4
		if tooLarge || t.givenUp != 0 && now.Sub(t.givenUp) > retryTooLarge && i < c.orders.InUse {
			t.copy.Remove()
			if c.tables[i] = c.newTable(t.name); tooLarge {
				c.tables[i].givenUp = now
			}
			c.tables[i].wasTooLarge = true
		}
		if sum += c.tables[i].copy.Bytes(); i < c.orders.Serving {
			serving = sum
		}
		if i < c.orders.InUse {
			inUse = sum
		}
	}
	for i, t := range c.tables {
		oldest, about := t.noteGain(now), notice.Subject{Kind: "copied_table_full", Job: "copy of " + t.name}
		status := copied.Status{State: copied.Loaded, Limit: limit, Fallbacks: c.orders.Fallbacks}
		switch t.wasTooLarge = t.wasTooLarge && oldest == 0; {
		case t.wasTooLarge:
			status.State = copied.TooLarge
			conditions[about] = fmt.Sprintf("table %q is no longer copied, since the copied tables would take over %d MiB", t.name, (limit+limit/4)>>20)
		case oldest == 0:
			status.State = copied.Loading
		case serving > limit || i >= c.orders.Serving && inUse > limit:
			status.State = copied.Full
			conditions[about] = fmt.Sprintf("writes that add to table %q are refused, since the copied tables take over %d MiB", t.name, limit>>20)
		}
		if about.Kind = "copied_table_stale"; t.givenUp == 0 && now.Sub(t.gained) > staleAfter {
			conditions[about] = fmt.Sprintf("a part of the copy of table %q has had no news for over %v; see the store's shards and the links between nodes", t.name, staleAfter)
		}
		t.copy.SetStatus(status)
	}
	c.conditions.Set(c.config.Notices, conditions)
}

// Run follows one source after another until ctx ends. The Copier is then closed.
func (c *Copier) Run(ctx context.Context) {
	defer c.close()
	patience := firstPatience
	for choice := 0; ctx.Err() == nil; choice++ {
		following, stop := context.WithCancel(ctx)
		c.mu.Lock()
		sources := c.orders.Sources
		c.interrupt = stop
		select {
		case <-c.ordered:
			choice = 0
		default:
		}
		if len(sources) > 0 {
			choice %= len(sources)
			c.source = sources[choice]
		}
		c.mu.Unlock()
		if len(sources) == 0 {
			<-following.Done()
			continue
		}
		began := clock.Now()
		worthwhile := func(gained clock.Time) bool {
			now := clock.Now()
			if gained > began {
				patience = firstPatience
			}
			if len(sources) > 1 && now.Sub(max(gained, began)) > patience {
				patience = min(2*patience, lastPatience)
				return false
			}
			return choice == 0 || sources[choice] != control.TheStore || now.Sub(began) < returnAfter
		}
		if sources[choice] == control.TheStore {
			c.followStore(following, worthwhile)
		} else if err := c.followNode(following, sources[choice], worthwhile); err != nil && following.Err() == nil {
			slog.Debug("a source of copied tables failed", "source", sources[choice], "cause", err)
			c.mu.Lock()
			c.review()
			c.mu.Unlock()
			sleep.For(following, roundEvery-clock.Now().Sub(began))
		}
		stop()
	}
}

func (c *Copier) close() {
	c.Apply(control.CopiedTables{})
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.memory != nil {
		_ = c.memory.Close() // The mapping is a whole one.
		c.memory = nil
	}
}

// Measure adds the copies to a scrape.
func (c *Copier) Measure(p metrics.Page) {
	c.mu.Lock()
	defer c.mu.Unlock()
	p.Counter("copied_records_total", "Records that were loaded into or changed in the copied tables here.", float64(c.changes))
	for _, t := range c.tables {
		p.Gauge("copied_table_bytes", "Memory that the records of a copied table take here.", float64(t.copy.Bytes()), "table", t.name)
		if t.oldest != 0 {
			p.Gauge("copied_table_age_seconds", "Age of the oldest part of a table's copy, once it is loaded.", clock.Now().Sub(t.oldest).Seconds(), "table", t.name)
		}
	}
}
