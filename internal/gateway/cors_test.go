package gateway

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/transport/relay"
)

// withCORS allows one origin with credentials, and then does as the path's name says.
func withCORS(allowed string, release <-chan struct{}) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		switch origin := r.Header.Get("Origin"); origin {
		case allowed:
			w.Header().Set(allowCredentialsHeader, "true")
			fallthrough
		case "https://public.test":
			w.Header().Set(allowOriginHeader, origin)
			w.Header().Set("Access-Control-Allow-Headers", keyHeader)
			w.Header().Set(exposeHeadersHeader, "Etag")
		}
		if r.Method == http.MethodOptions {
			return
		}
		switch name := r.PathValue("name"); name {
		case "fail":
			panic(relay.Result{Outcome: relay.Failed, Cause: "the cause"})
		case "lose":
			panic(relay.Result{Outcome: relay.Unknown})
		case "wait":
			<-release
		case "303", "307":
			w.Header().Set("Set-Cookie", "saw"+name+"=1; Path=/")
			http.Redirect(w, r, "/app/receipt/", map[string]int{"303": 303, "307": 307}[name])
		}
	}
}

func TestNoticesAllowAnOriginNoMoreThanIsSafe(t *testing.T) {
	const shop, public, evil = "https://shop.test", "https://public.test", "https://evil.test"
	r := newRig(t, withCORS(shop, nil))
	r.declare(withCORS(shop, nil), func() { r.program.TellCauses = true })
	expect := func(origin, allowed, credentials string, toldCause bool, headers ...string) {
		t.Helper()
		w := r.post("/app/fail/", "", append(headers, "Origin", origin)...)
		r.expect(w, 500, "failed", allowOriginHeader, allowed, allowCredentialsHeader, credentials, "Vary", "Origin")
		if strings.Contains(w.Body.String(), "the cause") != toldCause {
			t.Errorf("%s is told %q", origin, w.Body)
		}
	}
	r.expect(r.post("/app/fail/", ""), 500, "failed", allowOriginHeader, "", "Vary", "")
	expect(evil, "*", "", false, "Sec-Fetch-Mode", "cors", "Cookie", "session=1", "Content-Type", "text/plain;application/json")
	expect(evil, "*", "", false, keyHeader, "not from a browser")
	expect(shop, shop, "true", false, "Sec-Fetch-Mode", "cors", keyHeader, "k")

	r.expect(r.post("/only", "", "Origin", shop), 200, "done", exposeHeadersHeader, "Etag, "+ownHeaders)
	r.expect(r.post("/only", "", "Origin", public), 200, "done", exposeHeadersHeader, "Etag, "+ownHeaders)
	r.expect(r.post("/only", "", "Origin", evil), 200, "done", exposeHeadersHeader, "", allowOriginHeader, "")
	r.expect(r.post("/nowhere", "", "Origin", shop), 404, "done", allowOriginHeader, "")
	expect(shop, shop, "true", true)
	expect(public, public, "", true)
	expect(evil, "", "", true, "Sec-Fetch-Mode", "cors", keyHeader, "forged")

	// A notice that comes before a request has a version is covered too.
	r.expect(r.post("/only", "", "Origin", shop, keyHeader, `"open`), 400, "refused", allowOriginHeader, shop)
}

func TestANewVersionCanWithdrawAGrant(t *testing.T) {
	const shop = "https://shop.test"
	r := newRig(t, withCORS(shop, nil))
	r.post("/only", "", "Origin", shop, keyHeader, "k")
	r.declare(withCORS("https://other.test", nil), func() {})
	r.post("/only", "", "Origin", shop)
	r.expect(r.post("/only", "", "Origin", shop, keyHeader, "k"), 200, "done", allowOriginHeader, shop)
	r.expect(r.post("/app/fail/", "", "Origin", shop), 500, "failed", allowOriginHeader, "")
	for i := range 2 * maxOrigins {
		r.post("/only", "", "Origin", fmt.Sprint("https://", i))
	}
	if held := len(r.origins.byOrigin); held > maxOrigins {
		t.Errorf("%d origins are held", held)
	}
}

// browse opens a blank page of the given server, and returns a function that evaluates a promise there.
func browse(t *testing.T, url string) func(script string) string {
	browser, err := exec.LookPath("chromium")
	if err != nil && os.Getenv("CI") != "true" {
		t.Skip("this test needs a browser: put chromium on the PATH")
	}
	ctx, stop := context.WithTimeout(context.Background(), 2*time.Minute)
	ctx, stopBrowser := chromedp.NewExecAllocator(ctx, append(chromedp.DefaultExecAllocatorOptions[:],
		chromedp.ExecPath(browser), chromedp.StartTimeout(time.Minute), chromedp.Flag("no-sandbox", os.Geteuid() == 0),
		chromedp.Flag("disable-component-update", true))...)
	ctx, _ = chromedp.NewContext(ctx)
	t.Cleanup(func() {
		_ = chromedp.Cancel(ctx) // stopBrowser kills one that will not close
		stopBrowser()
		stop()
	})
	must.Pass(t, chromedp.Do(ctx, chromedp.Navigate(url)))
	return func(script string) string {
		text, err := chromedp.Run(ctx, chromedp.Evaluate[string](script, chromedp.EvalAwaitPromise))
		must.Pass(t, err)
		return text
	}
}

func TestABrowserReadsEveryOutcome(t *testing.T) {
	page := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, "<p>") }))
	defer page.Close()
	release := make(chan struct{})
	r, preflights := newRig(t, withCORS(page.URL, release)), newRig(t, withCORS(page.URL, nil))
	// As behind a balancer, the gateway that speaks has seen no preflight.
	balancer := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodOptions {
			preflights.ServeHTTP(w, request)
		} else {
			r.ServeHTTP(w, request)
		}
	}))
	defer balancer.Close()
	defer close(release)
	evaluate := browse(t, page.URL)
	fetch := func(name, key, body string) string {
		return fmt.Sprintf(`fetch("%s/app/%s/", {method: "POST", credentials: "include", body: %q, headers: {"Idempotency-Key": %q}}).then(
			(r) => [r.status, ...["Placewell-Outcome", "Placewell-Original-Version", "Placewell-Mismatch", "Retry-After"].map(
				(name) => r.headers.get(name))].filter(Boolean).join(" "), String)`, balancer.URL, name, body, key)
	}
	expect := func(script, want string) {
		t.Helper()
		if got := evaluate(script); got != want {
			t.Errorf("the page read %q, want %q", got, want)
		}
	}
	expect(fetch("fail", "f", ""), "500 failed")
	expect(fetch("lose", "u", ""), "504 unknown")
	expect(fetch("fail", "f", "other"), "422 mismatch request")
	r.refusals.Store(2)
	expect(fetch("ok", "k", ""), "503 refused 1")
	expect("Promise.race(["+fetch("wait", "w", "")+","+fetch("wait", "w", "")+"])", "409 running 1")
	for _, name := range []string{"ok", "303", "307"} {
		expect(fetch(name, name, "order"), "200 done")
		expect(fetch(name, name, "order"), "200 done 1")
	}
	r.expectRuns(3 + 1 + 2 + 2)
}
