package gateway

import (
	"errors"
	"fmt"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/placewell/placewell/internal/testing/knownbug"
	"github.com/placewell/placewell/internal/transport/relay"
)

func TestAReplayIsInAnEncodingThatTheRetryAccepts(t *testing.T) {
	r := newRig(t, func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Encoding", "gzip")
		w.Header().Set("Vary", "Origin, Accept-Encoding")
	})
	r.expect(r.post("/only", "", keyHeader, "k", "Accept-Encoding", "gzip"), 200, "done")
	for _, accepts := range []string{"br, GZIP;q=0.5", "*"} {
		r.expect(r.post("/only", "", keyHeader, "k", "Accept-Encoding", accepts), 200, "done")
	}
	for _, accepts := range []string{"identity", "*, gzip; q=0.0"} {
		r.expect(r.post("/only", "", keyHeader, "k", "Accept-Encoding", accepts), 422, "mismatch")
	}
	r.expect(r.post("/only", "", keyHeader, "k"), 422, "mismatch")
	r.expectRuns(1)
}

// redirectThenFail sends /app/first/ on to /app/second/, which fails.
func redirectThenFail(w http.ResponseWriter, r *http.Request) {
	if r.PathValue("name") == "second" {
		panic(relay.Result{Outcome: relay.Failed, Retryable: true})
	}
	http.Redirect(w, r, "/app/second/", http.StatusTemporaryRedirect)
}

func TestAFailureAfterARedirectInvitesNoNewKey(t *testing.T) {
	r := newRig(t, redirectThenFail)
	r.expect(r.post("/app/first/", "", keyHeader, "k"), 307, "done")
	for range 2 {
		r.expect(r.post("/app/second/", "", keyHeader, "k"), 504, "unknown", RetryableHeader, "")
	}
	r.expect(r.post("/app/second/", "", keyHeader, "other"), 500, "failed")
}

func TestARedirectIsKeptAsLongAsItsKey(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, redirectThenFail)
		r.post("/app/first/", "", keyHeader, "k")
		time.Sleep(time.Hour)
		r.expect(r.post("/app/first/", "", keyHeader, "k"), 307, "done")
		r.expectRuns(1)
	})
}

func TestASiteMayHaveSeveralNamesAndPorts(t *testing.T) {
	r := newRig(t, echo)
	r.declare(echo, func() {
		r.program.AttemptHeaders = []string{"Host"}
		r.program.Routes[1].Pattern = "POST acme.example/only"
	})
	r.expect(r.post("http://acme.example/only", "", keyHeader, "k", "X-Forwarded-Host", "acme.example"), 200, "done")
	r.expect(r.post("http://acme.example:8080/only", "", keyHeader, "k", "X-Forwarded-Host", "www.acme.example"), 200, "done")
	r.expectRuns(1)
}

func TestAFormIsReplayedWhateverItsBoundary(t *testing.T) {
	r := newRig(t, echo)
	var wrong error
	for _, boundary := range []string{"first", "second"} {
		form := fmt.Sprintf("--%s\r\nContent-Disposition: form-data; name=a\r\n\r\n1\r\n--%[1]s--\r\n", boundary)
		if w := r.post("/only", form, keyHeader, "k", "Content-Type", "multipart/form-data; boundary="+boundary); w.Code != http.StatusOK {
			wrong = errors.New(w.Body.String())
		}
	}
	r.expectRuns(1)
	knownbug.Expect(t, "browser-retry-gets-mismatch", wrong)
}

func TestAKeyedRequestFollowsARedirectToItsCanonicalHost(t *testing.T) {
	r := newRig(t, func(w http.ResponseWriter, r *http.Request) {
		if r.Host != "www.acme.example" {
			http.Redirect(w, r, "http://www.acme.example/only", http.StatusPermanentRedirect)
		}
	})
	r.expect(r.post("http://acme.example/only", "", keyHeader, "k"), 308, "done")
	var wrong error
	if w := r.post("http://www.acme.example/only", "", keyHeader, "k"); w.Code != http.StatusOK {
		wrong = errors.New(w.Body.String())
	}
	knownbug.Expect(t, "keyed-delete-loops-at-301", wrong)
}
