package gateway

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/testing/bubble"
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
	bubble.Test(t, func(t *testing.T) {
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

func formOf(boundary, value string) string {
	return fmt.Sprintf("--%s\r\nContent-Disposition: form-data; name=a\r\n\r\n%s\r\n--%[1]s--\r\n", boundary, value)
}

func (r *rig) postKeyedForm(key, boundary, value string) *httptest.ResponseRecorder {
	return r.post("http://10.0.0.1/only", formOf(boundary, value), keyHeader, key, "Content-Type", "multipart/form-data; boundary="+boundary)
}

func TestAFormIsReplayedWhateverItsBoundary(t *testing.T) {
	r := newRig(t, echo)
	r.expect(r.postKeyedForm("k", "first", "1"), 200, "done")
	r.expect(r.postKeyedForm("k", "second", "1"), 200, "done", OriginalVersionHeader, "1")
	r.expectWithheld(r.postKeyedForm("k", "second", "2"), "request")
	r.expect(r.postKeyedForm("in the data", "a", "\r\n--ab"), 200, "done")
	r.expect(r.postKeyedForm("in the data", "b", "\r\n--bb"), 422, "mismatch")
	r.expectRuns(2)
}

func TestValidatorsMayChangeUnlessTheAnswerDependsOnThem(t *testing.T) {
	r := newRig(t, func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Etag", `"1"`)
		http.ServeContent(w, r, "", time.Time{}, strings.NewReader("the order"))
	})
	get := func(key string, headers ...string) *httptest.ResponseRecorder {
		return r.send(http.MethodGet, "/app/order/", "", append(headers, keyHeader, key)...)
	}
	r.expect(get("stale", "If-None-Match", `"0"`), 200, "done")
	r.expect(get("stale", "If-None-Match", `"1"`), 200, "done")
	for range 2 {
		r.expect(get("fresh", "If-None-Match", `"1"`), 304, "done")
	}
	r.expect(get("fresh", "If-None-Match", `"0"`), 422, "mismatch")
	r.expect(get("fresh"), 422, "mismatch")
	r.expectRuns(2)
}

// expectCircular checks that a request is told not to follow its redirect.
func (r *rig) expectCircular(w *httptest.ResponseRecorder) {
	r.t.Helper()
	if r.expectWithheld(w, "credentials"); !strings.Contains(w.Body.String(), "straight to the final URL") {
		r.t.Errorf("the second hop is told %q", w.Body)
	}
}

func TestAKeyedRequestCannotFollowARedirectToItsOwnPath(t *testing.T) {
	for _, c := range []struct {
		first, location string
		// next and nextHeaders are how the second hop arrives.
		next        string
		nextHeaders []string
	}{
		{"http://acme.example", "http://WWW.acme.example:80", "http://www.acme.example", nil},
		{"http://127.0.0.1", "//localhost", "http://localhost", nil},
		{"http://127.0.0.1:8001", "http://127.0.0.1:8002", "http://127.0.0.1:8002", nil},
		{"http://acme.example", "https://acme.example", "https://acme.example", nil},
		{"http://acme.example", "https://acme.example", "http://acme.example", []string{"X-Forwarded-Proto", "https"}},
		{"http://127.0.0.1", "https://acme.example", "http://127.0.0.1", []string{"Forwarded", "host=acme.example;proto=https"}},
	} {
		for _, method := range []string{"PUT", "DELETE", "POST", "PATCH", "GET"} {
			for _, status := range []int{301, 302, 303, 307, 308} {
				r := newRig(t, func(w http.ResponseWriter, r *http.Request) { http.Redirect(w, r, c.location+r.URL.Path, status) })
				first, next := c.first+"/app/order/", c.next+"/app/order/"
				for range 2 {
					r.expect(r.send(method, first, "", keyHeader, "k"), status, "done")
					r.expectCircular(r.send(method, next, "", append(c.nextHeaders, keyHeader, "k")...))
				}
				r.expectWithheld(r.send(method, first, "", keyHeader, "k", "Authorization", "new"), "credentials")
				r.expectCircular(r.send(method, next, "other", append(c.nextHeaders, keyHeader, "k", "Authorization", "new")...))
				r.expectRuns(1)
			}
		}
	}
}

func TestARedirectThatOnlySetsACookieDoesNotGoRoundInACircle(t *testing.T) {
	for _, status := range []int{http.StatusTemporaryRedirect, http.StatusSeeOther} {
		r := newRig(t, func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set("Set-Cookie", "seen=1")
			http.Redirect(w, r, "http://example.com"+r.URL.Path, status)
		})
		for range 2 {
			r.expect(r.post("/app/order/", "", keyHeader, "k"), status, "done")
		}
		if w := r.post("/app/order/", "", keyHeader, "k", "Cookie", "seen=1"); status == http.StatusSeeOther {
			r.expect(w, status, "done") // It is a retry, since a GET would have followed.
		} else {
			r.expectCircular(w)
		}
		r.expectRuns(1)
	}
}

func TestTwoHostsThatRedirectToEachOtherRunOnce(t *testing.T) {
	other := map[string]string{"a.example": "b.example", "b.example": "a.example"}
	r := newRig(t, func(w http.ResponseWriter, r *http.Request) {
		http.Redirect(w, r, "http://"+other[r.Host]+r.URL.Path, http.StatusPermanentRedirect)
	})
	for _, token := range []string{"old", "old", "new"} {
		for _, host := range []string{"a.example", "b.example"} {
			r.send(http.MethodDelete, "http://"+host+"/app/order/", "", keyHeader, "k", "Authorization", token)
		}
	}
	r.expectRuns(1)
}
