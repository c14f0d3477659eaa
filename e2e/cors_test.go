package e2e

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/trial/local"
)

func TestABrowserReadsEveryOutcome(t *testing.T) {
	t.Parallel()
	page := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, "<p>") }))
	defer page.Close()
	b := openTab(t, page.URL)
	program, settings := filepath.Join(t.TempDir(), "crossorigin"), filepath.Join(t.TempDir(), "settings.toml")
	if out, err := exec.Command("go", "build", "-o", program, "./crossorigin").CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	must.Pass(t, os.WriteFile(settings, fmt.Appendf(nil, "[shop]\norigin = %q", page.URL), 0o600))
	c := startEmpty(t, local.Options{Machines: 2})
	must.Eventually(t, "every machine is up", func() bool { return len(c.status().Machines) == 2 })
	c.ok("deploy", program, "--config", settings)

	// As behind a balancer, the gateway that speaks has seen no preflight.
	balancer := httptest.NewServer(&httputil.ReverseProxy{Rewrite: func(r *httputil.ProxyRequest) {
		gateway := c.Machines[0].Gateway
		if r.In.Method == http.MethodOptions {
			gateway = c.Machines[1].Gateway
		}
		r.SetURL(must.Get(url.Parse(gateway)))
		r.Out.Host = r.In.Host
	}})
	defer balancer.Close()
	fetch := func(path, key, body string) string {
		return fmt.Sprintf(`fetch(%q, {method: "POST", credentials: "include", body: %q, headers: {"Idempotency-Key": %q}}).then(
			(r) => [r.status, ...["Placewell-Outcome", "Placewell-Original-Version", "Placewell-Mismatch", "Retry-After"].map(
				(name) => r.headers.get(name))].filter(Boolean).join(" "), String)`, balancer.URL+path, body, key)
	}
	b.expect(fetch("/app/fail", "f", ""), "500 failed")
	b.expect(fetch("/brief/lose", "u", ""), "504 unknown")
	b.expect(fetch("/app/fail", "f", "other"), "422 mismatch request")
	b.expect("Promise.race(["+fetch("/app/wait", "w", "")+","+fetch("/app/wait", "w", "")+"])", "409 running 1")
	for _, name := range []string{"ok", "303", "307"} {
		b.expect(fetch("/app/"+name, name, "order"), "200 done")
		b.expect(fetch("/app/"+name, name, "order"), "200 done 1")
	}

	for _, member := range c.Shards[0] {
		member.Kill()
	}
	b.expect(fetch("/brief/ok", "k", ""), "503 refused 1")
	expect(t, c.Machines[0].Gateway+"/finish", fmt.Sprint(3+1+2+2))
}
