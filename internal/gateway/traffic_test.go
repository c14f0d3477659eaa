package gateway

import (
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/placewell/placewell/internal/testing/bubble"
)

func TestARemovedVersionsLastRequestsAreReported(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t, func(w http.ResponseWriter, request *http.Request) {
			w.WriteHeader(http.StatusInternalServerError)
			napping(w, request)
		})
		expectReport := func(want uint64) {
			t.Helper()
			synctest.Wait()
			profiles := r.TakeProfiles()
			if len(profiles) != 1 || len(profiles[0].Routes) != 1 || profiles[0].Routes[0].Done5xx != want {
				t.Fatalf("reported %+v, want %d that were done with a 500", profiles, want)
			}
		}
		r.expect(r.post("/app/0s/", ""), 500, "done")
		r.expect(r.post("/app/0s/", ""), 500, "done")
		slow := r.start("/app/2s/")
		time.Sleep(time.Second)
		r.RemoveVersion(1)
		expectReport(2)
		r.expect(<-slow, 500, "done")
		expectReport(1)
		if len(r.unreported) > 0 {
			t.Error("the version is kept after its last report")
		}
	})
}
