package store_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/replica"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/manage"
	"github.com/placewell/placewell/internal/transport/pki"
	"github.com/placewell/placewell/internal/transport/rpc"
)

// movingName returns the name of a record that moves from the first shard to the last of so many.
func movingName(shards int) string {
	for i := 0; ; i++ {
		slot := kv.Slot(fmt.Sprint(i))
		if kv.Unlisted(shards-1).Owner(slot) == 0 && kv.Unlisted(shards).Owner(slot) == shards-1 {
			return fmt.Sprint(i)
		}
	}
}

// The new shard's address leads to the second shard from the moment at which the first sends it a page.
// An embedded server knows its own name. One on PostgreSQL does not, so there only the shard's ID tells.
func TestAMoveOutlastsAnAddressThatLeadsToAnotherShard(t *testing.T) {
	t.Parallel()
	for engine, database := range map[string]func(*testing.T) string{
		"embedded": func(*testing.T) string { return "" },
		"postgres": func(t *testing.T) string { p := startPostgres(t); return p.URL(p.Address) },
	} {
		t.Run(engine, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t)
			giver, stranger := c.addShard(1, "")[0], c.addShard(1, database(t))[0]
			_, taker := c.startServers(1, "")
			const pageBytes, strayPieces = 16 << 10, 40
			var strayed atomic.Int64 // is 1 once the page has been sent, and then counts what is exchanged with the stranger
			astray := func() bool { return strayed.Load() > 0 && strayed.Load() < strayPieces }
			detour := proxy(t, clientHost, func() string {
				if astray() {
					return stranger.config.Address
				}
				return taker[0]
			}, func(string) filter {
				toStranger := astray()
				return func(piece []byte, _ bool) bool {
					if toStranger {
						return strayed.Add(1) < strayPieces
					}
					return len(piece) < pageBytes/2 || !strayed.CompareAndSwap(0, 1)
				}
			})
			giver.stop()
			giver.config.Dialer.Network = detoured(map[string]string{taker[0]: detour})
			giver.start()
			swap(t, c.store(), kv.Write{Key: kv.Key{Space: "s", Name: movingName(3)}, Value: make([]byte, pageBytes)}, true)
			want := contents(t, c.store(), "s")

			c.shards = must.Have(c.shards.Add(taker))(t)
			must.Pass(t, c.manager.SetUpNewest(t.Context(), setMap(c.manager, c.shards)))
			must.Pass(t, c.manager.Configure(t.Context(), kv.Settings{Index: 2, Format: kv.RowFormat}))
			must.Pass(t, c.manager.Configure(t.Context(), kv.Settings{Map: c.shards, Index: 0}))
			must.Eventually(t, "the first shard has given up its slots", func() bool {
				return c.manager.Inspect(t.Context(), c.shards.Shards[0]).Settings.Settled
			})
			if strayed.Load() < strayPieces {
				t.Fatal("the address never led astray")
			}
			newest := c.manager.Inspect(t.Context(), taker)
			if slot := kv.Slot(movingName(3)); !slices.ContainsFunc(newest.Keeps, func(s kv.Span) bool { return s.Has(slot) }) {
				t.Fatalf("the record's slot went to no shard")
			}
			must.Pass(t, c.manager.Install(t.Context(), c.shards))
			wantContents(t, c.store(), "s", want)
		})
	}
}

func setMap(client *manage.Client, m *kv.Map) *kv.Map {
	client.SetMap(m)
	return m
}

// This tries every operation's number, so it covers those that are added later.
func TestAServerDoesNoWorkThatNamesAnotherShard(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	servers := c.addShard(3, "")
	aboutTheServer := []uint16{
		uint16(kv.OpAwait), uint16(kv.OpDescribe), uint16(kv.OpFound), uint16(kv.OpSubscribe), uint16(manage.OpInspect),
		uint16(manage.OpUsage), uint16(manage.OpHandOver), uint16(manage.OpHeat), uint16(manage.OpAvoid),
	}
	write := kv.Request{Ticket: kv.Ticket{Client: 1}, Write: kv.Write{Key: kv.Key{Space: "s"}, Always: true, Value: []byte("stray")}}
	listing := kv.Listing{From: write.Key}
	requests := map[uint16][]byte{
		kv.OpGet: write.Append(nil), kv.OpSwap: write.Append(nil), kv.OpSwapRelayed: write.Append(nil), kv.OpList: listing.Append(nil),
		kv.OpTend: (&kv.Chore{KeepFor: 1, Page: kv.Page{Next: listing}}).Append(nil),
	}
	pool := kv.NewPool(c.dialer(pki.Admin, clientHost))
	defer pool.Close()
	// call returns the error of an operation at the leader, or through a follower.
	call := func(named kv.ShardID, op, via uint16) error {
		at := slices.Index(servers, c.serving(servers))
		if via != 0 {
			at = (at + 1) % len(servers)
		}
		conn := must.Have(pool.GetFor(t.Context(), servers[at].config.Address, uint64(named)))(t)
		if via != 0 {
			_, _ = kv.Forwarded(kv.OpAwait).Call(t.Context(), conn, struct{}{}) // A failure shows in the call.
		}
		if op == uint16(manage.OpSnapshot) && via == 0 {
			stream := must.Have(manage.OpSnapshot.Open(t.Context(), conn, 0))(t)
			defer stream.Close()
			_, _ = stream.Write([]byte{0, 0}) // These are the client's two signals.
			_, err := stream.Result()
			return err
		}
		request, ok := requests[op]
		if !ok {
			request = []byte{0xf6} // CBOR's null decodes as any type.
		}
		_, err := conn.Call(t.Context(), op|via, request, nil)
		return err
	}
	laterStore := &kv.Map{Epoch: 1 << 32}
	for _, named := range []kv.ShardID{c.shards.ID(1), laterStore.ID(0), kv.ServerOnly} {
		for op := range uint16(64) {
			for _, via := range []uint16{0, kv.ToLeader} {
				if slices.Contains(aboutTheServer, op) {
					continue
				}
				must.Eventually(t, fmt.Sprintf("operation %d for %v is refused as such", op|via, named), func() bool {
					err := call(named, op, via)
					if err == nil && op == uint16(manage.OpLastCommit) {
						return false // A leader that has just been elected has yet to see the rows.
					}
					if err == nil {
						t.Fatalf("operation %d for %v was done", op|via, named)
					}
					return rpc.Op[any, any](op|via).LackedBy(err) || strings.Contains(err.Error(), "the call ")
				})
			}
		}
	}
	wantContents(t, c.store(), "s", nil)
}

func TestAShardIsFoundPastAnAddressThatAnotherHasTaken(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	first, second := c.addShard(1, "")[0].config.Address, c.addShard(1, "")[0].config.Address
	inspect := c.manager.Inspector(t.Context())
	for shard := range 2 {
		if got := inspect(c.shards.ID(shard), []string{first, second}); got.Settings.ID() != c.shards.ID(shard) {
			t.Errorf("asked for %v, and got %+v", c.shards.ID(shard), got)
		}
	}
	_, empty := c.startServers(3, "")
	stale := must.Have(c.shards.Add([]string{empty[0], "127.0.0.1:1", "127.0.0.1:2"}))(t)
	if err := c.manager.SetUpNewest(t.Context(), setMap(c.manager, stale)); err == nil || must.Have(c.manager.Describe(t.Context(), empty[0]))(t).Used {
		t.Errorf("servers that were started for another shard were founded: %v", err)
	}
}

func TestARollCallHearsNoServerOfAnotherShard(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	database := startPostgres(t)
	c.wantRollCallOnlyFromFirstShard(c.addShard(1, database.URL(database.Address))[0])
}

func (c *cluster) wantRollCallOnlyFromFirstShard(s *server) {
	t, servers := c.t, []string{s.config.Address}
	must.Eventually(t, "its own shard hears it", func() bool { return c.manager.CallRoll(t.Context(), c.shards.ID(0), servers)[0].Clock != 0 })
	ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond) // A refusal is taken for silence, and so is waited out.
	defer cancel()
	if heard := c.manager.CallRoll(ctx, c.shards.ID(1), servers)[0]; heard != (manage.RollAnswer{}) {
		t.Errorf("another shard heard %+v, which its rows would lack", heard)
	}
}

func TestAnOperatorTakesNoServerForAnother(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	c.detours = map[string]string{"s2:7410": c.addShard(1, "")[0].config.Address}
	operator := replica.Operator{Dialer: c.dialer(pki.Admin, clientHost), Role: pki.Store, Members: []string{"s2:7410"}}
	must.Eventually(t, "the server says that it is another", func() bool {
		status := operator.Statuses(t.Context())[0]
		return status.Unreachable && strings.Contains(status.Waiting, "not s2:7410")
	})
}
