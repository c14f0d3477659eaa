package gateway

import (
	"net/http"
	"testing"

	"github.com/placewell/placewell/internal/cluster/lease"
)

func TestTheHealthCheckSaysWhichRoutesRunHere(t *testing.T) {
	r := newRig(t, func(http.ResponseWriter, *http.Request) {})
	r.expect(r.post(HealthPath+"?path=/app/a/b", ""), 200, "done")
	r.expect(r.post(HealthPath+"?method=POST&path=/only", ""), 421, "refused")
	r.expect(r.post(HealthPath+"?weight&method=POST&path=/only", ""), 421, "refused")
	for _, unrouted := range []string{"path=/only", "path=/none", "path=", "path=app", "path=/app/a/../b", "method=CONNECT&path=%00"} {
		r.expect(r.post(HealthPath+"?"+unrouted, ""), 404, "refused")
	}
	r.expectRuns(0)
	r.SetCutOff(true)
	r.expect(r.post(HealthPath, ""), 503, "refused")
	r.SetCutOff(false)
	r.expect(r.post(HealthPath, ""), 200, "done")
	r.SetRights(lease.Rights{})
	r.expect(r.post(HealthPath+"?path=/app/a/b", ""), 503, "refused")
}
