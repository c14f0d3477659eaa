package rpc

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
)

// BenchmarkEcho runs both ends in one process. TCP is with TLS.
func BenchmarkEcho(b *testing.B) {
	for _, network := range []string{"tcp", "datagrams", "unix"} {
		for _, size := range []int{128, 2 << 10, 6 << 10, 64 << 10, 10 << 20} {
			for _, callers := range []int{1, 64} {
				if size*callers < maxAssembling {
					b.Run(fmt.Sprintf("%s/bytes=%d/callers=%d", network, size, callers), func(b *testing.B) {
						benchmarkEcho(b, network, size, callers)
					})
				}
			}
		}
	}
}

func benchmarkEcho(b *testing.B, network string, size, callers int) {
	conn, _ := connect(b, network, echo)
	request := make([]byte, size)
	var made atomic.Int64
	var all sync.WaitGroup
	b.SetBytes(2 * int64(size))
	b.ReportAllocs()
	b.ResetTimer()
	for range callers {
		all.Go(func() {
			reply := make([]byte, 0, size)
			for made.Add(1) <= int64(b.N) {
				if got, err := conn.Call(b.Context(), 0, request, reply); len(got) != size {
					b.Error(err)
					return
				}
			}
		})
	}
	all.Wait()
}

// BenchmarkSmallBehindLarge times small calls on a connection that 10 MiB calls keep full.
func BenchmarkSmallBehindLarge(b *testing.B) {
	conn, _ := connect(b, "tcp", echo)
	var stop atomic.Bool
	var large sync.WaitGroup
	large.Go(func() {
		for request, reply := make([]byte, 10<<20), make([]byte, 0, 10<<20); !stop.Load(); {
			if _, err := conn.Call(b.Context(), 0, request, reply); err != nil {
				b.Error(err)
				return
			}
		}
	})
	var took []time.Duration
	for request := make([]byte, 128); b.Loop(); {
		began := time.Now()
		must.Get(conn.Call(b.Context(), 0, request, nil))
		took = append(took, time.Since(began))
	}
	stop.Store(true)
	large.Wait()
	slices.Sort(took)
	b.ReportMetric(float64(took[len(took)*99/100]), "p99-ns")
}
