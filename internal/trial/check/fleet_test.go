package check

import (
	"encoding/json"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"strconv"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/trial/history"
	"github.com/placewell/placewell/internal/trial/workload"
)

// BenchmarkFleet checks what 30 hosts see of Larkspur's 250,000 requests/s in five
// minutes, then merges and judges it. It takes several minutes.
func BenchmarkFleet(b *testing.B) {
	const hosts, perSecond, seconds = 30, 250_000 / 30, 300
	w, err := workload.Load("../../../workloads/larkspur.json")
	if err != nil {
		b.Fatal(err)
	}
	for b.Loop() {
		random, counts, dir := rand.New(rand.NewPCG(1, 2)), map[Record]int64{}, b.TempDir()
		var adding time.Duration
		var paths []string
		for host := range hosts {
			c := NewCollector(false, 0.002)
			for n := range perSecond * seconds {
				route := w.Routes[[]int{0, 0, 1, 1, 1, 1, 1, 2, 2, 3}[n%10]]
				r := &history.Request{ID: fmt.Sprint("t-", host, "-", n), Route: route, Key: int64(math.Pow(1e6, random.Float64())) - 1}
				r.Due = time.Duration(host*seconds)*s + time.Duration(n)*s/perSecond // hosts take turns, so that counts are in order
				want := route.Expect("b1", r.Key, r.ID)
				for i, op := range want.Counts {
					if want.Counts[i].Count = 1; op.Key != r.ID {
						record := Record{op.Table, op.Key}
						counts[record] += map[string]int64{"add": 1}[op.Op]
						want.Counts[i].Count = counts[record]
					}
				}
				body, _ := json.Marshal(workload.Answer{Build: "b1", Digest: want.Digest, Price: want.Price, Counts: want.Counts})
				r.Attempts = []history.Attempt{{
					Gateway: strconv.Itoa(random.IntN(600)), Sent: r.Due, Ended: r.Due + time.Duration(random.ExpFloat64()*1e7),
					Status: 200, Outcome: history.Done, Version: 1, Body: body,
				}}
				began := time.Now()
				c.Add(r)
				adding += time.Since(began)
			}
			paths = append(paths, filepath.Join(dir, strconv.Itoa(host)))
			if err := c.Finish(time.Millisecond, nil).SaveFile(paths[host]); err != nil {
				b.Fatal(err)
			}
		}
		began := time.Now()
		all, err := MergeFiles(paths)
		if err != nil {
			b.Fatal(err)
		}
		b.ReportMetric(time.Since(began).Seconds(), "s-to-merge")
		began = time.Now()
		if v := Judge(all, &history.Timeline{FirstVersion: 1}); v.Total() > 0 {
			b.Fatal(v.Total(), " violations")
		}
		saved, err := os.Stat(paths[0])
		if err != nil {
			b.Fatal(err)
		}
		var memory runtime.MemStats
		runtime.ReadMemStats(&memory)
		b.ReportMetric(float64(adding.Microseconds())/hosts/perSecond/seconds, "µs/request")
		b.ReportMetric(float64(saved.Size())/(1<<20), "MiB/host")
		b.ReportMetric(time.Since(began).Seconds(), "s-to-judge")
		b.ReportMetric(float64(memory.Sys>>20), "MiB-memory")
	}
}
