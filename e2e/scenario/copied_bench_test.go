//go:build scenarios

package scenario

import (
	"flag"
	"fmt"
	"io"
	"maps"
	"net/http"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/trial/local"
)

var (
	copiedRows     = flag.Int("copied-rows", 0, "the size of the table on which TestTheSpeedOfACopiedTable runs")
	copiedRate     = flag.Int("copied-rate", 5000, "how many of its rows change each second")
	copiedQuotes   = flag.Int("copied-quotes", 0, "how many requests a second read seven rows each meanwhile")
	copiedShards   = flag.Int("copied-shards", 1, "its number of shards")
	copiedMachines = flag.String("copied-machines", "12,120", "the sizes to which its fleet grows")
)

func TestTheSpeedOfACopiedTable(t *testing.T) {
	if *copiedRows == 0 {
		t.Skip("it is a benchmark; pass -copied-rows")
	}
	flags := []string{"--no-memory-reserve", "--cores", "1", "--module-memory-mib", "4096"}
	r := newEmptyRig(t, local.Options{Machines: 2, Shards: *copiedShards, NodeFlags: flags})
	timed := func(what string, args ...string) {
		began := time.Now()
		must.Get(r.Run(t.Context(), args...))
		t.Logf("%s: %.2f s", what, time.Since(began).Seconds())
	}
	deploy := func(what, name string) {
		timed(what, "deploy", r.binary(name), "--again", "--judge-for", "0", "--urgent", "--config", r.file("config"))
	}
	deploy("the first deploy", "uncopied")
	timed("the import", "import", "lanes", r.lanesFile(*copiedRows, ""))
	must.Pass(t, os.Remove(r.file("lanes.jsonl")))
	for range 3 {
		r.churn("with no copy", nil)
	}
	deploy("a deploy with no copy", "uncopied")
	deploy("a deploy that adds the copy", "unlisted")
	t.Logf("the copy takes %.0f MiB", metric(r.Machines[0], "copied_table_bytes")/(1<<20))
	for _, keys := range []int{1000, 1 << 20} {
		for range 3 {
			t.Logf("a read, among %d keys: %s", keys, r.post(r.Machines[0], fmt.Sprint("/do/time/all?rows=", *copiedRows, "&of=", keys)))
		}
	}
	for range 3 {
		deploy("a deploy to no copy", "uncopied")
		timed("a rollback to the copy", "rollback")
	}

	for size := range strings.SplitSeq(*copiedMachines, ",") {
		for len(r.Machines) < must.Get(strconv.Atoi(size)) {
			name, began := fmt.Sprint("added", len(r.Machines)), time.Now()
			m := r.NewMember("node", name, append(flags, "--name", name)...)
			must.Pass(t, m.Start())
			r.Machines = append(r.Machines, m)
			must.Eventually(t, name+" has the copy", func() bool { return metric(m, "copied_table_age_seconds") > 0 })
			if len(r.Machines) <= 6 {
				loaded := time.Since(began)
				must.Eventually(t, name+" runs the module", func() bool { return r.replicas("worker")[name] != 0 })
				t.Logf("a new node has the copy after %.2f s, and serves after %.2f s", loaded.Seconds(), time.Since(began).Seconds())
			}
		}
		must.Eventually(t, "every machine runs the module", func() bool { return len(r.replicas("worker")) == len(r.Machines) })
		// The last machines are the deepest in the tree.
		watchers := slices.Concat(r.Machines[:1], r.Machines[max(1, len(r.Machines)-11):])
		for range 3 {
			r.churn(fmt.Sprint("on ", len(r.Machines), " machines"), watchers)
		}
	}
}

// post is send with no time limit. The request must succeed.
func (r *rig) post(m *local.Member, path string) string {
	response, err := http.Post(m.Gateway+path, "", nil)
	if err != nil {
		r.t.Error(err)
		return ""
	}
	defer response.Body.Close()
	body := string(must.Get(io.ReadAll(response.Body)))
	if response.StatusCode != http.StatusOK {
		r.t.Errorf("%s on %s: %s", path, m.Name, body)
	}
	return body
}

// quote sends requests to the machines in turn at -copied-quotes a second, or as fast as they answer, and counts those that are done.
func (r *rig) quote(done *atomic.Int64, length time.Duration) {
	const senders = 64
	reusing := &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: senders}}
	defer reusing.CloseIdleConnections()
	var sending sync.WaitGroup
	began := time.Now()
	for first := range senders {
		sending.Go(func() {
			for i := first; time.Since(began) < length; i += senders {
				time.Sleep(time.Until(began.Add(time.Duration(i) * time.Second / time.Duration(*copiedQuotes))))
				response, err := reusing.Post(fmt.Sprint(r.Machines[i/senders%len(r.Machines)].Gateway, "/do/quote/any?rows=", *copiedRows), "", nil)
				if err != nil {
					r.t.Error(err)
					return
				}
				if _, err := io.Copy(io.Discard, response.Body); response.Body.Close() == nil && err == nil && response.StatusCode == http.StatusOK {
					done.Add(1)
				}
			}
		})
	}
	sending.Wait()
}

// churn changes rows for a while, and reports the CPU that this took, and how long the slowest watcher took to see each change.
func (r *rig) churn(what string, watchers []*local.Member) {
	const seconds = 10
	cpu := func(members []*local.Member) (sum time.Duration) {
		for _, m := range members {
			sum += local.TreeCPU(m.PID())
		}
		return sum
	}
	var (
		watching sync.WaitGroup
		mu       sync.Mutex
		slowest  = map[int64]int64{}
	)
	for _, m := range watchers {
		watching.Go(func() {
			for seen := range strings.FieldsSeq(r.post(m, fmt.Sprint("/do/watch/all?seconds=", seconds+2))) {
				var change, lag int64
				_, _ = fmt.Sscanf(seen, "%d:%d", &change, &lag) // post has reported any other text.
				mu.Lock()
				slowest[change] = max(slowest[change], lag)
				mu.Unlock()
			}
		})
	}
	stores, idle := slices.Concat(r.Shards...), except(r.Machines[2:], watchers)
	idleCPU, storeCPU, began := cpu(idle), cpu(stores), time.Now() // The first takes seconds in a large fleet.
	var quotes atomic.Int64
	if watchers != nil && *copiedQuotes > 0 {
		watching.Go(func() { r.quote(&quotes, seconds*time.Second) })
	}
	changed := r.post(r.Machines[1], fmt.Sprintf("/do/churn/all?rows=%d&rate=%d&seconds=%d", *copiedRows, *copiedRate, seconds))
	took := time.Since(began).Seconds()
	storeCPU = cpu(stores) - storeCPU
	report := fmt.Sprintf("%s: %s changes in %.1f s; the store used %.3f cores", what, changed, took, storeCPU.Seconds()/took)
	if done := quotes.Load(); done > 0 {
		report += fmt.Sprintf(", or %d µs for each of %d requests", storeCPU.Microseconds()/done, done)
	}
	if len(idle) > 0 {
		report += fmt.Sprintf(", and a machine with no requests %.4f", (cpu(idle)-idleCPU).Seconds()/took/float64(len(idle)))
	}
	watching.Wait()
	if lags := slices.Sorted(maps.Values(slowest)); len(lags) > 0 {
		report += fmt.Sprintf("; of %d changes, p50 %d ms, p99 %d ms, most %d ms", len(lags), lags[len(lags)/2]/1000, lags[len(lags)*99/100]/1000, lags[len(lags)-1]/1000)
	}
	r.t.Log(report)
}
