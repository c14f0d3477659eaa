//go:build scenarios

package scenario

import (
	"flag"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/trial/local"
)

var (
	waitingTasks = flag.Int("tasks.waiting", 1_000_000, "how many tasks wait throughout BenchmarkTasks")
	taskRate     = flag.Int("tasks.rate", 5000, "how many more are sent, and fall due, each second")
	taskSeconds  = flag.Int("tasks.seconds", 120, "for how long")
	taskDelay    = flag.Duration("tasks.delay", 30*time.Second, "how long after its sending each is due")
	taskKeys     = flag.Int("tasks.keys", 0, "how many keys those have, with uneven shares")
	taskCancels  = flag.Bool("tasks.cancel", false, "give each a key of its own, and cancel all but the last 400")
	taskPostgres = flag.Bool("tasks.postgres", false, "keep them in PostgreSQL")
	taskProfiles = flag.String("tasks.profiles", "", "a `directory` for the store servers' profiles of the last 10 s")
)

// BenchmarkTasks measures how late tasks start, on one machine and one shard of three replicas.
func BenchmarkTasks(b *testing.B) {
	binaries := os.Getenv(binariesEnv)
	options := local.Options{Binary: filepath.Join(binaries, "placewell"), Machines: 1}
	if *taskPostgres {
		database := postgres(b)
		options.Postgres, options.PostgresNoFailover = []string{database.URL(database.Address)}, true
	}
	c := must.Have(local.Start(b.Context(), options))(b)
	defer c.Close()
	must.Have(c.Run(b.Context(), "deploy", filepath.Join(binaries, "errands")))(b)
	post := func(format string, args ...any) string {
		response, err := http.Post(c.Gateways()[0]+fmt.Sprintf(format, args...), "", nil)
		must.Pass(b, err)
		defer response.Body.Close()
		body := must.Have(io.ReadAll(response.Body))(b)
		if response.StatusCode != http.StatusOK {
			b.Fatalf("%s: %s", response.Status, body)
		}
		return string(body)
	}
	began := time.Now()
	post("/timers/%d/24h/1us", *waitingTasks)
	b.ReportMetric(float64(*waitingTasks)/time.Since(began).Seconds(), "sent/s")

	count, before := *taskRate**taskSeconds, c.CPUByMember()
	var profiles sync.WaitGroup
	for _, m := range c.Shards[0] {
		profiles.Go(func() {
			if *taskProfiles != "" {
				time.Sleep(time.Duration(*taskSeconds-10) * time.Second)
				must.Get(c.Run(b.Context(), "profile", "store", m.Address, "-o", filepath.Join(*taskProfiles, m.Name+".pprof")))
			}
		})
	}
	runs, query := count, fmt.Sprint("keys=", *taskKeys)
	if began = time.Now(); *taskCancels {
		runs, query = 400, "cancel"
	}
	post("/timers/%d/%v/%v?%s", count, *taskDelay, time.Second/time.Duration(*taskRate), query)
	b.ReportMetric(float64(count)/time.Since(began).Seconds(), "paced/s")
	time.Sleep(*taskDelay)
	profiles.Wait()
	var started, median, p99, most float64
	for int(started) < runs {
		time.Sleep(time.Second)
		must.Have(fmt.Sscan(post("/lateness"), &started, &median, &p99, &most))(b)
	}
	b.ReportMetric(median, "p50-late-ms")
	b.ReportMetric(p99, "p99-late-ms")
	b.ReportMetric(most, "max-late-ms")
	after := c.CPUByMember()
	for _, m := range append(c.Shards[0], c.Machines...) {
		b.ReportMetric(float64((after[m.Name]-before[m.Name]).Microseconds())/float64(count), m.Name+"-µs/task")
	}
}
