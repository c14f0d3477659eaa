package sim

import (
	"context"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/agent/table"
	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/testing/bubble"
	"github.com/placewell/placewell/internal/transport/pki"
	"github.com/placewell/placewell/state/statetest"
)

var (
	latencies = flag.Bool("latencies", false, "measure updates in simulated time")
	roundTrip = flag.Duration("round-trip", 2400*time.Microsecond, "the mean in those measurements")
)

var counters = statetest.NewTable[int]("counters")

// A traffic is updates that arrive at random, whether or not earlier ones have ended.
type traffic struct {
	name     string
	rate     float64 // a second
	keys     int     // drawn by Zipf's law
	machines int
	// writers is how many machines share each key evenly.
	writers int
	// strays is the share of updates that go to the machine after those.
	strays float64
	// cut replaces each machine's process, and leaves a tenth of the updates to the old one.
	cut bool
}

// TestLatencies prints how long updates take on a real shard, with simulated round
// trips and no time for CPU or disks. So a busy host does not disturb it.
func TestLatencies(t *testing.T) {
	if !*latencies {
		t.Skip("it is a measurement, which -latencies asks for")
	}
	for _, load := range []traffic{
		{name: "zipf", rate: 1835, keys: 1e6, machines: 4, writers: 1},
		{name: "zipf-cut", rate: 1835, keys: 1e6, machines: 4, writers: 1, cut: true},
		{name: "zipf-strays", rate: 1835, keys: 1e6, machines: 4, writers: 1, strays: 0.05},
		{name: "zipf-2-writers", rate: 1835, keys: 1e6, machines: 4, writers: 2},
		{name: "3000-1-writer", rate: 3000, keys: 1, machines: 1, writers: 1},
		{name: "3000-cut", rate: 3000, keys: 1, machines: 1, writers: 1, cut: true},
		{name: "3000-2-writers", rate: 3000, keys: 1, machines: 2, writers: 2},
		{name: "3000-4-writers", rate: 3000, keys: 1, machines: 4, writers: 4},
		{name: "3000-8-writers", rate: 3000, keys: 1, machines: 8, writers: 8},
		{name: "3000-8-writers-cut", rate: 3000, keys: 1, machines: 8, writers: 8, cut: true},
		{name: "3000-3-writers", rate: 3000, keys: 1, machines: 3, writers: 3},
		{name: "30000-8-writers", rate: 30000, keys: 1, machines: 8, writers: 8},
		{name: "30000-1-writer", rate: 30000, keys: 1, machines: 1, writers: 1},
	} {
		t.Run(load.name, func(t *testing.T) {
			t.Parallel()
			bubble.Test(t, load.measure)
		})
	}
}

// A counted store counts the writes that are sent to it.
type counted struct {
	kv.Store
	writes *atomic.Int64
}

func (s counted) Swap(ctx context.Context, w kv.Write) (kv.Record, bool, error) {
	s.writes.Add(1)
	return s.Store.Swap(ctx, w)
}

// startProcess returns a context with a session for counters, on a new machine.
func (w *world) startProcess(writes *atomic.Int64) context.Context {
	return w.startProcessAt(fmt.Sprint("machine-", w.random.Uint64()), writes)
}

func (w *world) startProcessAt(address string, writes *atomic.Int64) context.Context {
	client := w.newClient(pki.Process, w.network.Join(w.Context(), address, w.latency))
	client.SetMap(must.Have(w.operator().Stores(w.Context()))(w))
	session := table.NewSession(table.Config{Store: counted{client, writes}, Tables: []table.Any{counters}})
	w.Cleanup(session.Close)
	return context.WithValue(w.Context(), table.SessionKey{}, session)
}

// A sample is one update. Each run of its function is followed by a round trip.
type sample struct {
	rank, runs   int
	queued, took time.Duration
}

func (load traffic) measure(t *testing.T) {
	const warmUp, measured = 40_000, 6000
	w := newStore(t, 1, *roundTrip/6)
	var writes atomic.Int64
	start := func() (processes []context.Context) {
		for range load.machines {
			processes = append(processes, w.startProcess(&writes))
		}
		return processes
	}
	blue, green := start(), start()
	time.Sleep(time.Second)

	random, rank := rand.New(rand.NewPCG(1, 1)), zipf(load.keys)
	samples := make([]sample, min(warmUp, 100*load.keys)+measured)
	first := len(samples) - measured
	var updates sync.WaitGroup
	for i := range samples {
		time.Sleep(time.Duration(random.ExpFloat64() / load.rate * float64(time.Second)))
		s := &samples[i]
		s.rank = rank(random)
		machine, processes := s.rank+random.IntN(load.writers), blue
		if random.Float64() < load.strays {
			machine = s.rank + load.writers
		}
		if i == first {
			writes.Store(0)
		}
		if load.cut && i >= first && random.IntN(10) > 0 {
			processes = green
		}
		updates.Go(func() { s.update(processes[machine%load.machines], t) })
	}
	updates.Wait()
	report := fmt.Sprintf("%s: %.2f writes an update\n", load.name, float64(writes.Load())/measured)
	for _, ranks := range [][2]int{{1, 1e6}, {1, 1}, {2, 10}, {11, 1000}, {1001, 1e6}} {
		if load.keys > 1 || ranks[1] == 1 {
			report += summary(samples[first:], ranks[0], ranks[1])
		}
	}
	fmt.Print(report)
}

func (s *sample) update(ctx context.Context, t *testing.T) {
	began := time.Now()
	_, err := counters.Update(ctx, fmt.Sprint(s.rank), func(n *int, _ bool) error {
		if s.runs++; s.runs == 1 {
			s.queued = time.Since(began)
		}
		*n++
		return nil
	})
	if s.took = time.Since(began); err != nil {
		t.Error(err)
	}
}

// zipf returns a function that draws a rank from 1 to keys, with the exponent 0.99.
func zipf(keys int) func(*rand.Rand) int {
	cumulative, total := make([]float64, keys), 0.0
	for i := range cumulative {
		total += math.Pow(float64(i+1), -0.99)
		cumulative[i] = total
	}
	return func(r *rand.Rand) int { return 1 + sort.SearchFloat64s(cumulative, r.Float64()*total) }
}

func summary(samples []sample, from, to int) string {
	var queued, took []float64
	var trips [3]float64
	for _, s := range samples {
		if from <= s.rank && s.rank <= to {
			queued, took = append(queued, s.queued.Seconds()*1000), append(took, s.took.Seconds()*1000)
			trips[min(s.runs, len(trips))-1]++
		}
	}
	slices.Sort(queued)
	slices.Sort(took)
	n := len(took)
	percent := 100 / float64(n)
	return fmt.Sprintf("  ranks %4d-%-7d  p50 %4.1f  p99 %4.1f  max %4.1f ms  queued p99 %4.1f ms  1, 2, 3+ trips: %5.1f %5.1f %4.1f%%\n",
		from, to, took[n/2], took[n*99/100], took[n-1], queued[n*99/100], trips[0]*percent, trips[1]*percent, trips[2]*percent)
}
