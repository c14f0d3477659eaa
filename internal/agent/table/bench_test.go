package table_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"sort"
	"strconv"
	"testing"

	"github.com/placewell/placewell/internal/agent/table"
	"github.com/placewell/placewell/internal/store/memory"
)

// BenchmarkOperations gives the CPU cost of a table, over a store in memory.
func BenchmarkOperations(b *testing.B) {
	ctx := process(b, table.Config{Store: memory.New()})
	measure := func(name string, operation func()) {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				operation()
			}
		})
	}
	measure("update", func() { _, _ = blue.Update(ctx, "a", increment) })
	measure("update-converted", func() {
		_, _ = green.Update(ctx, "b", func(t *tenths, _ bool) error { t.Tenths += 10; return nil })
	})
	measure("get", func() { _, _, _ = blue.Get(ctx, "a") })
	measure("put", func() { _ = blue.Put(ctx, "c", 1) })
}

// BenchmarkGuesses counts the round trips of an update at one of several owners
// of a million existing keys, drawn from Zipf's law. Run it with -benchtime 1000000x.
func BenchmarkGuesses(b *testing.B) {
	for _, owners := range []int{1, 10, 50} {
		b.Run(fmt.Sprint("owners=", owners), func(b *testing.B) {
			store := newNetwork(0)
			store.oneWay = 0
			loader, ctx := process(b, table.Config{Store: store.Store}), process(b, table.Config{Store: store})
			cumulative, total := make([]float64, 1_000_000/owners), 0.0
			for i := range cumulative {
				total += math.Pow(float64((i+1)*owners), -0.99)
				cumulative[i] = total
				_ = blue.Put(loader, strconv.Itoa(i), 1)
			}
			r := rand.New(rand.NewPCG(1, 1))
			for b.Loop() {
				_, _ = blue.Update(ctx, strconv.Itoa(sort.SearchFloat64s(cumulative, r.Float64()*total)), increment)
			}
			trips := store.trips()
			b.ReportMetric(float64(trips[0]+trips[1])/float64(b.N), "trips/op")
		})
	}
}
