package store_test

import (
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
	"github.com/placewell/placewell/internal/store/manage"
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
	*manage.Client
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
	n.Client, n.reader = manage.NewClient(dialer, rand.Uint64()), must.Get(copied.OpenView(file)).Reader(copiedTable, copiedAge)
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
