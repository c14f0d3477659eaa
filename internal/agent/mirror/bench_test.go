package mirror_test

import (
	"fmt"
	"net/http"
	"syscall"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/agent/onebox"
	"github.com/placewell/placewell/internal/base/must"
)

// reportCPU reports what the whole process has used for each operation, since the time of one is mostly waiting.
func reportCPU(b *testing.B, operation func(i int)) {
	used := func() time.Duration {
		var usage syscall.Rusage
		must.Pass(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
		return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
	}
	before := used()
	for i := 0; b.Loop(); i++ {
		operation(i)
	}
	b.ReportMetric(float64(used()-before)/float64(b.N), "cpu-ns/op")
}

// An order does no work of its own, so these are the runtime's costs. It takes from a counter in another process, writes two records and sends a task.
func BenchmarkOrder(b *testing.B) {
	for _, what := range []string{"plain", "sampled", "three copies"} {
		b.Run(what, func(b *testing.B) {
			s := openShop(b, layouts["apart"], new(build), new(build))
			must.Pass(b, credit.Give(s.ctx, "ada", 1<<50))
			sample := s.request("/atomic/first", http.StatusCreated)
			if what == "plain" {
				s.old.Gateway.Sample(onebox.Version, nil, nil)
			}
			reportCPU(b, func(i int) {
				if what == "three copies" {
					s.wantDiffering(sample)
				} else {
					s.send(fmt.Sprint("/atomic/", i), http.StatusCreated)
				}
			})
		})
	}
}
