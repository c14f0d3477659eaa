package e2e

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/placewell/placewell/internal/base/must"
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
	c := startEmpty(t, local.Options{Machines: 3})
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
}
