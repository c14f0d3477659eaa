package gateway

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/placewell/placewell/internal/transport/relay"
)

// withCORS allows one origin with credentials, and fails if the path says so.
func withCORS(allowed string) http.HandlerFunc {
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
		if r.PathValue("name") == "fail" {
			panic(relay.Result{Outcome: relay.Failed, Cause: "the cause"})
		}
	}
}

func TestNoticesAllowAnOriginNoMoreThanIsSafe(t *testing.T) {
	const shop, public, evil = "https://shop.test", "https://public.test", "https://evil.test"
	r := newRig(t, withCORS(shop))
	r.declare(withCORS(shop), func() { r.program.TellCauses = true })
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
	r := newRig(t, withCORS(shop))
	r.post("/only", "", "Origin", shop, keyHeader, "k")
	r.declare(withCORS("https://other.test"), func() { r.program.CallerHeader = rigCallerHeader })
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
