package e2e

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/placewell/placewell/client"
	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/store/localpg"
	"github.com/placewell/placewell/internal/trial/local"
)

// order posts with curl, follows redirects, and returns the last body and outcome.
func order(t *testing.T, url, key string, flags ...string) string {
	args := []string{"-q", "-sSL", "--noproxy", "*", "-b", "", "-d", "order", "-H", "Idempotency-Key: " + key,
		"-w", " %{http_code} %header{placewell-outcome} %header{placewell-mismatch}", url}
	out, err := exec.CommandContext(t.Context(), needProgram(t, "curl"), append(args, flags...)...).Output()
	must.Pass(t, err)
	return string(out)
}

func TestKeysWithCurlThroughGatewaysAndProxies(t *testing.T) {
	t.Parallel()
	needProxies(t)
	c := startEmpty(t, local.Options{Machines: 3, NodeFlags: []string{"--trusted-proxy", "127.0.0.1"}})
	must.Eventually(t, "every machine is up", func() bool { return len(c.status().Machines) == len(c.Machines) })
	c.ok("deploy", must.Get(filepath.Abs("till")))
	one, two, three := c.Machines[0].Gateway, c.Machines[1].Gateway, c.Machines[2].Gateway
	doors := append(startProxies(t, one, two, three), one, two)

	const alice, bob = "-HX-Auth-Token: alice", "-HX-Auth-Token: bob"
	for query, want := range map[string]string{
		"":             "run 1: POST /order for alice 200 done",
		"redirect=301": "run 2: GET /receipt for alice 200 done",
		"redirect=302": "run 2: GET /receipt for alice 200 done",
		"redirect=303": "run 2: GET /receipt for alice 200 done",
		"redirect=307": "run 2: POST /receipt for alice 200 done",
		"redirect=308": "run 2: POST /receipt for alice 200 done",
	} {
		path, key := "/order?"+query, "order-"+query
		for i, door := range doors {
			contains(t, order(t, door+path, key, alice, fmt.Sprint("-HX-Request-Id: ", i)), want)
			contains(t, order(t, door+path, key, bob), "422 mismatch credentials")
			contains(t, order(t, door+path, key), "422 mismatch credentials")
		}
		contains(t, order(t, three+path, key, alice, "--compressed", "--http1.0"), want)
	}
	contains(t, order(t, three+"/order?", "order-", alice, "--http2-prior-knowledge"), "run 1: POST /order for alice 200 done")
	contains(t, c.ok("lookup", "order-redirect=303"), "status 303", "after its redirect", "run 2: GET /receipt")

	// The redirect leads to the client's own URL, as it is in front of a proxy that strips /shop.
	const back, prefix = "/order?redirect=303&back=/shop", "-HX-Forwarded-Prefix: /shop"
	contains(t, order(t, one+back, "refreshed", alice, prefix, "--no-location"), "303 done")
	for _, token := range []string{"-HX-Auth-Token: second", "-HX-Auth-Token: third"} {
		contains(t, order(t, two+back, "refreshed", token, prefix, "--no-location"), "422 mismatch credentials")
	}
	contains(t, order(t, three+"/receipt", "refreshed", alice, "--get"), "run 2: GET /receipt for alice 200 done")

	for _, door := range doors {
		contains(t, order(t, door+"/order", "tenant", alice, "-HHost: acme.example"), "run 1: POST /order for alice 200 done")
		contains(t, order(t, door+"/order", "tenant", alice, "-HHost: globex.example"), "422 mismatch credentials")
		contains(t, order(t, door+"/order", "tenant", alice, "-HHost: acme.example:8001"), "422 mismatch credentials")
	}

	// The proxies connect from 127.0.0.1, and these clients from other addresses.
	for i, first := range doors {
		key := fmt.Sprint("office-", i)
		for _, door := range append([]string{first}, doors...) {
			contains(t, order(t, door+"/order", key, "--interface", "127.0.0.2"), "run 1:", "200 done")
			for _, claim := range []string{"-HX-Forwarded-For:", "-HX-Forwarded-For: 127.0.0.2", "-HForwarded: for=127.0.0.2"} {
				contains(t, order(t, door+"/order", key, "--interface", "127.0.0.3", claim), "422 mismatch credentials")
			}
		}
	}
}

// checkLoss increments twenty counters, each under its own key, while the store is to lose writes.
func checkLoss(t *testing.T, c cluster, lose func()) {
	url := func(n int) string { return fmt.Sprint(c.Machines[0].Gateway, "/count/", n) }
	increment := func(via *http.Client, n int) answer {
		return send(via, http.MethodPost, url(n), client.KeyHeader, fmt.Sprint("key-", n))
	}
	const keys = 20
	for n := range keys {
		if got := increment(retrying, n); got.body != "1" {
			t.Fatalf("increment %d gave %v", n, got)
		}
	}
	lose()
	var unknown int
	for n := range keys {
		got := increment(retrying, n)
		_, isTransports := errors.AsType[*client.Error](got.err)
		switch count := send(retrying, http.MethodGet, url(n)).body; {
		case isTransports && client.MayHaveRun(got.err):
			unknown++
		case got.version == 0 || got.body != count: // Only a key that was itself lost may be done, by running again.
			t.Errorf("retry %d gave %v, and its counter is %s", n, got, count)
		}
	}
	if unknown == 0 {
		t.Error("no key outlived the loss")
	}
	for n := keys; n < 2*keys; n++ {
		if first, retry := increment(retrying, n), increment(fresh, n); first.body != "1" || retry.body != "1" {
			t.Errorf("a new key gave %v, and then %v", first, retry)
		}
	}
}

func TestAnAnswerIsUnknownAfterAShardIsRecovered(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Shards: 2, Lease: shortLease})
	c.awaitSettled()
	survivor, lost := c.Shards[1][0], c.Shards[1][1:]
	survivor.Kill()
	checkLoss(t, c, func() {
		c.wipe(lost...)
		must.Pass(t, survivor.Start())
		must.Eventually(t, "the survivor listens", func() bool { return listening(survivor.Address) })
		c.ok("recover", lost[0].Address, lost[1].Address, "--accept-data-loss")
	})
}

func TestAnAnswerIsUnknownAfterAShardIsReset(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Shards: 2, Lease: shortLease})
	checkLoss(t, c, func() {
		c.wipe(c.Shards[0]...)
		c.ok("shard", "reset", "--accept-data-loss")
	})
}

func startDatabase(t *testing.T) *localpg.Server {
	server, err := localpg.New("shared_buffers = 16MB")
	if errors.Is(err, localpg.ErrNotInstalled) && os.Getenv("CI") != "true" {
		t.Skip(err)
	}
	must.Pass(t, err)
	t.Cleanup(func() { must.Pass(t, server.Close()) })
	return server
}

// resume runs the command that the status names for a shard which has stopped.
func (c cluster) resume() {
	must.Eventually(c.t, "the status names the command", func() bool {
		return strings.Contains(c.status().Store.Fault, "`placewell shard resume --accept-data-loss`")
	})
	c.ok("shard", "resume", "--accept-data-loss")
}

// The only server has lost what it knew, as when its whole machine goes back to a snapshot.
func TestTheManagersNoticeADatabaseThatWentBackWithItsServer(t *testing.T) {
	t.Parallel()
	database := startDatabase(t)
	c := start(t, local.Options{Postgres: []string{database.URL(database.Address)}, PostgresNoFailover: true, Lease: shortLease})
	server := c.Shards[0][0]
	older := must.Have(database.NewCopy())(t)
	t.Cleanup(func() { must.Pass(t, older.Close()) })
	c.ok("shard", "resume", "--accept-data-loss") // The leader looks at the shard until the new version serves.
	server.Kill()
	must.Pass(t, os.Remove(filepath.Join(server.Dir, "shard", "database-start")))
	server.AddFlags("--postgres", older.URL(older.Address))
	must.Pass(t, server.Start())
	c.resume()
}

func TestAnAnswerIsUnknownAfterAPostgresShardIsRestored(t *testing.T) {
	t.Parallel()
	kept, restored := startDatabase(t), startDatabase(t)
	c := start(t, local.Options{Postgres: []string{kept.URL(kept.Address), restored.URL(restored.Address)}, PostgresNoFailover: true})
	must.Pass(t, restored.Exec("CREATE TABLE dump AS TABLE placewell_rows"))
	checkLoss(t, c, func() {
		must.Pass(t, restored.Exec("DELETE FROM placewell_rows; INSERT INTO placewell_rows TABLE dump"))
		c.resume()
	})
}
