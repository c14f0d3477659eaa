//go:build scenarios

package scenario

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/manager/admin"
	"github.com/placewell/placewell/internal/trial/local"
)

// shortLease makes a rollout take 3 s. It is for tests that are not about leases.
const shortLease = 2 * time.Second

// keepIfFailed moves the members' logs out of a directory that is about to go.
func keepIfFailed(t testing.TB, logs, dir string) {
	if t.Failed() && os.Rename(logs, dir+"-logs") == nil {
		t.Logf("the members' logs are in %s-logs", dir)
	}
}

// rig is a cluster that serves unruly.
type rig struct {
	*local.Cluster
	t    *testing.T
	turn atomic.Int64
	// binaries is the directory with the placewell command and the programs.
	binaries string
}

func newRig(t *testing.T, o local.Options) *rig {
	r := newEmptyRig(t, o)
	must.Pass(t, r.deploy(r.binary("old")))
	r.awaitService()
	return r
}

// newEmptyRig returns a rig with nothing deployed.
func newEmptyRig(t *testing.T, o local.Options) *rig {
	r := &rig{t: t, binaries: os.Getenv(binariesEnv)}
	r.begin(o)
	return r
}

// begin starts the cluster.
func (r *rig) begin(o local.Options) {
	t := r.t
	o.Binary, o.Cores = r.binary("placewell"), 1
	r.Cluster = must.Have(local.Start(t.Context(), o))(t)
	t.Cleanup(func() {
		for _, m := range r.Members() {
			if err := m.Err(); err != nil {
				t.Error(err)
			}
		}
		keepIfFailed(t, r.file("logs"), r.Dir)
		r.Close()
	})
	must.Pass(t, os.WriteFile(r.file("config"), fmt.Appendf(nil, "[worker]\nDir = %q\n", r.Dir), 0o600))
	must.Eventually(t, "every machine is up", func() bool { return len(r.status().Machines) == len(r.Machines) })
}

func (r *rig) binary(name string) string { return filepath.Join(r.binaries, name) }
func (r *rig) file(name string) string   { return filepath.Join(r.Dir, name) }

func (r *rig) run(args ...string) ([]byte, error) {
	ctx, cancel := context.WithTimeout(r.t.Context(), 2*time.Minute)
	defer cancel()
	return r.Run(ctx, args...)
}

func (r *rig) deploy(binary string, flags ...string) error {
	_, err := r.run(append([]string{"deploy", binary, "--again", "--config", r.file("config")}, flags...)...)
	return err
}

func (r *rig) status() (s admin.Status) {
	must.Pass(r.t, json.Unmarshal(must.Have(r.run("status", "--json"))(r.t), &s))
	return s
}

func (r *rig) awaitService() {
	r.t.Helper()
	for _, gateway := range r.Gateways() {
		must.Eventually(r.t, gateway+" serves", func() bool { return send(gateway+"/do/nothing/probe").outcome == "done" })
	}
}

// runs counts the worker's executions of each request.
func (r *rig) runs() map[string]int {
	counts := map[string]int{}
	for id := range strings.FieldsSeq(string(must.Have(os.ReadFile(r.file("runs")))(r.t))) {
		counts[id]++
	}
	return counts
}

// reply is a response. Without one, the outcome is "lost" and the body says why.
type reply struct {
	status        int
	outcome, body string
	header        http.Header
}

// Without reused connections, Go's client never resends a request.
var client = &http.Client{Timeout: 30 * time.Second, Transport: &http.Transport{DisableKeepAlives: true}}

// send posts to a URL, with headers given as names and values in turn.
func send(url string, headers ...string) reply {
	request, _ := http.NewRequest(http.MethodPost, url, nil)
	for pair := range slices.Chunk(headers, 2) {
		request.Header[pair[0]] = pair[1:]
	}
	response, err := client.Do(request)
	if err != nil {
		return reply{outcome: "lost", body: err.Error()}
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err != nil {
		return reply{outcome: "lost", body: err.Error()}
	}
	return reply{response.StatusCode, response.Header.Get("Placewell-Outcome"), string(body), response.Header}
}

// send takes the gateways in turn.
func (r *rig) send(path string, headers ...string) reply {
	return send(r.Machines[int(r.turn.Add(1))%len(r.Machines)].Gateway+path, headers...)
}

// keepAsking sends a request every 20 ms, until stop is called. Each must be
// done, on one version, which is none older than the last request's.
func (r *rig) keepAsking() (stop func()) {
	ctx, cancel := context.WithCancel(r.t.Context())
	var wg sync.WaitGroup
	wg.Go(func() {
		for newest := 0; ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
			got := r.send("/do/nothing/steady")
			var front, worker int
			if _, err := fmt.Sscan(got.body, &front, &worker); err != nil || got.outcome != "done" || front != worker || front < newest {
				r.t.Errorf("at %s, after version %d: %+v", time.Now().Format(time.TimeOnly), newest, got)
			}
			newest = max(newest, front)
		}
	})
	stop = func() { cancel(); wg.Wait() }
	r.t.Cleanup(stop)
	return stop
}
