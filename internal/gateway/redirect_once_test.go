package gateway

import (
	"net/http"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/gateway/ledger"
	"github.com/placewell/placewell/internal/testing/bubble"
)

func TestAKeyedPutRunsOnceAcrossHosts(t *testing.T) {
	for _, method := range []string{http.MethodPut, http.MethodDelete} {
		for _, status := range []int{300, 302, 303, 307} {
			r := newRig(t, func(w http.ResponseWriter, r *http.Request) { http.Redirect(w, r, "http://b.example/app/a/", status) })
			r.expect(r.send(method, "http://a.example/app/a/", "order", keyHeader, "k"), status, "done")
			r.expectWithheld(r.send(method, "http://b.example/app/a/", "order", keyHeader, "k"), "credentials")
			r.expectRuns(1)
		}
	}
}

func TestALaterHopIsKeptForItsWholeTime(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := siteRig(t, func(w http.ResponseWriter, r *http.Request) {
			if to := map[string]string{"x": "/a/y", "y": "/a/z"}[r.PathValue("name")]; to != "" {
				http.Redirect(w, r, to, http.StatusTemporaryRedirect)
			}
		})
		for _, path := range []string{"/a/x", "/a/y", "/a/z"} {
			r.post(path, "order", keyHeader, "k")
			time.Sleep(ledger.DefaultRetention.Keys - time.Minute)
		}
		r.expect(r.post("/a/z", "order", keyHeader, "k"), 504, "unknown")
		r.expect(r.post("/a/x", "order", keyHeader, "k"), 307, "done")
		r.expectRuns(3)

		time.Sleep(ledger.DefaultRetention.Longest(routeTimeout))
		r.expect(r.post("/a/z", "order", keyHeader, "k"), 200, "done")
	})
}
