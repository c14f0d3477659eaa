package gateway

import (
	"net/http"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/placewell/placewell/internal/cluster/control"
)

func TestRunsLeaveOutRefusalsAndReplays(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, func(w http.ResponseWriter, r *http.Request) {
			status, _ := strconv.Atoi(r.URL.Query().Get("status")) // the test sends only numbers
			w.WriteHeader(status)
		})
		r.post("/app/0s/?status=200", "")
		r.post("/app/0s/?status=404", "")
		time.Sleep(600 * time.Millisecond)
		for range 2 {
			r.expect(r.post("/app/0s/?status=503", "", "Idempotency-Key", "k"), 500, "done")
		}
		r.refusals.Store(3)
		r.expect(r.post("/app/0s/?status=200", ""), 503, "refused")

		got := r.TakeProfiles()[0].Routes[0]
		runs := control.Runs{All: [control.Ages]uint64{0: 2, 2: 1}, Errors: [control.Ages]uint64{2: 1}}
		if statuses := (control.Statuses{1: 1, 3: 1, 4: 3}); got.Runs != runs || got.Statuses != statuses {
			t.Errorf("got %+v", got)
		}
	})
}
