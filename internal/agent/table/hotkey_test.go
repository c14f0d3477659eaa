package table_test

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/agent/table"
	"github.com/placewell/placewell/internal/store"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/manage"
	"github.com/placewell/placewell/internal/transport/pki"
	"github.com/placewell/placewell/internal/transport/rpc"
)

// startShard runs three embedded replicas with TLS and real disks, and returns
// a function that makes clients of them.
func startShard(b *testing.B) func() kv.Store {
	check := func(err error) {
		if err != nil {
			b.Fatal(err)
		}
	}
	authority, err := pki.NewAuthority()
	check(err)
	dialer := func(role pki.Role) *rpc.Dialer {
		credential, err := authority.Issue(role, "bench")
		check(err)
		return &rpc.Dialer{Credential: credential}
	}
	var listeners []net.Listener
	var addresses []string
	for range 3 {
		l, err := net.Listen("tcp", "127.0.0.1:0")
		check(err)
		listeners, addresses = append(listeners, l), append(addresses, l.Addr().String())
	}
	for i, l := range listeners {
		var running sync.WaitGroup
		d := dialer(pki.Store)
		config := store.Config{
			Listener: l, Credential: d.Credential, Dialer: d, Logger: slog.New(slog.DiscardHandler),
			Replicas: addresses, Address: addresses[i], Dir: b.TempDir(),
		}
		running.Go(func() {
			if err := store.Run(b.Context(), config); err != nil {
				b.Error(err)
			}
		})
		b.Cleanup(running.Wait)
	}
	shards, err := (*kv.Map)(nil).Add(addresses)
	check(err)
	manager := manage.NewClient(dialer(pki.Manager), rand.Uint64())
	defer manager.Close()
	check(manager.Install(b.Context(), shards))
	return func() kv.Store {
		client := manage.NewClient(dialer(pki.Process), rand.Uint64())
		b.Cleanup(client.Close)
		client.SetMap(shards)
		return client
	}
}

// withoutTurns is the alternative in which writers simply race.
type withoutTurns struct{ kv.Store }

func (s withoutTurns) Swap(ctx context.Context, w kv.Write) (kv.Record, bool, error) {
	w.Queue = false
	return s.Store.Swap(ctx, w)
}

// BenchmarkHotKey offers one key 30,000 updates a second, open-loop, from several
// processes of two versions, and other keys 1,000. Run it with -benchtime 300000x.
func BenchmarkHotKey(b *testing.B) {
	for _, turns := range []bool{true, false} {
		for _, owners := range []int{1, 2, 4, 8} {
			b.Run(fmt.Sprintf("turns=%v/owners=%d", turns, owners), func(b *testing.B) {
				connect := startShard(b)
				var processes []context.Context
				for range owners {
					client := connect()
					if !turns {
						client = withoutTurns{client}
					}
					ctx := process(b, table.Config{Store: client})
					_, _, _ = blue.Get(ctx, "opens the connection")
					processes = append(processes, ctx)
				}
				hotKey(b, processes)
			})
		}
	}
}

// never is the latency that a failed update counts as.
const never = time.Hour

func hotKey(b *testing.B, processes []context.Context) {
	const rate, coldEvery = 30_000, 30
	hot, cold := make([]time.Duration, b.N), make([]time.Duration, (b.N+coldEvery-1)/coldEvery)
	var group sync.WaitGroup
	update := func(i int, key string, due time.Time, latency *time.Duration) {
		var err error
		if owner := i % len(processes); owner%2 == 0 {
			_, err = blue.Update(processes[owner], key, increment)
		} else {
			_, err = green.Update(processes[owner], key, func(t *tenths, _ bool) error { t.Tenths += 10; return nil })
		}
		if *latency = time.Since(due); err != nil {
			*latency = never
		}
	}
	b.ResetTimer()
	start := time.Now()
	for i := range b.N {
		due := start.Add(time.Duration(i) * time.Second / rate)
		time.Sleep(time.Until(due))
		group.Go(func() { update(i, "hot", due, &hot[i]) })
		if i%coldEvery == 0 {
			group.Go(func() { update(i/coldEvery, fmt.Sprint(i), due, &cold[i/coldEvery]) })
		}
	}
	group.Wait()
	b.StopTimer()

	done, worstOwner := 0, 0.0
	for owner := range min(len(processes), b.N) {
		var own []time.Duration
		for i := owner; i < b.N; i += len(processes) {
			if own = append(own, hot[i]); hot[i] < never {
				done++
			}
		}
		worstOwner = max(worstOwner, quantile(own, 0.99))
	}
	if count, _, err := blue.Get(processes[0], "hot"); count != done || err != nil {
		b.Fatalf("the count is %d (%v) after %d updates", count, err, done)
	}
	for unit, value := range map[string]float64{
		"updates/s": float64(done) / b.Elapsed().Seconds(), "failed": float64(b.N - done),
		"p50-ms": quantile(hot, 0.5), "p99-ms": quantile(hot, 0.99), "p99.9-ms": quantile(hot, 0.999),
		"worst-owner-p99-ms": worstOwner, "other-keys-p99-ms": quantile(cold, 0.99),
	} {
		b.ReportMetric(value, unit)
	}
}

func quantile(latencies []time.Duration, q float64) float64 {
	return slices.Sorted(slices.Values(latencies))[int(q*float64(len(latencies)-1))].Seconds() * 1000
}
