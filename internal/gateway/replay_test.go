package gateway

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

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

func TestOnlyARepeatableMethodFollowsARedirectToItsCanonicalHost(t *testing.T) {
	for _, hosts := range [][2]string{{"acme.example", "www.acme.example"}, {"127.0.0.1", "localhost"}} {
		first, canonical := "http://"+hosts[0]+"/app/order/", "http://"+hosts[1]+"/app/order/"
		for method, runs := range map[string]int32{"PUT": 2, "DELETE": 2, "POST": 1, "PATCH": 1} {
			r := newRig(t, func(w http.ResponseWriter, r *http.Request) {
				if r.Host != hosts[1] {
					http.Redirect(w, r, canonical, http.StatusMovedPermanently)
				}
			})
			r.expect(r.send(method, first, "", keyHeader, "k"), 301, "done")
			r.expectWithheld(r.send(method, first, "", keyHeader, "k", "Authorization", "new"), "credentials")
			for range 2 {
				r.expect(r.send(method, first, "", keyHeader, "k"), 301, "done")
				if w := r.send(method, canonical, "", keyHeader, "k"); (w.Code == http.StatusOK) != (runs == 2) {
					t.Errorf("%s %s got %d", method, canonical, w.Code)
				}
			}
			r.expectWithheld(r.send(method, canonical, "", keyHeader, "k", "Authorization", "new"), "credentials")
			r.expectRuns(runs)
		}
	}
}

func TestTwoHostsThatRedirectToEachOtherEachRunOnce(t *testing.T) {
	other := map[string]string{"a.example": "b.example", "b.example": "a.example"}
	r := newRig(t, func(w http.ResponseWriter, r *http.Request) {
		http.Redirect(w, r, "http://"+other[r.Host]+r.URL.Path, http.StatusPermanentRedirect)
	})
	for _, token := range []string{"old", "old", "new"} {
		for _, host := range []string{"a.example", "b.example"} {
			r.send(http.MethodDelete, "http://"+host+"/app/order/", "", keyHeader, "k", "Authorization", token)
		}
	}
	r.expectRuns(2)
}
