package gateway

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/cluster/lease"
	"github.com/placewell/placewell/internal/testing/bubble"
	"github.com/placewell/placewell/internal/transport/relay"
)

func TestCausesAreToldOnlyIfTheProgramAsks(t *testing.T) {
	for cause, handler := range map[string]http.HandlerFunc{
		"no seats": func(http.ResponseWriter, *http.Request) {
			panic(relay.Result{Outcome: relay.Failed, Cause: "no seats"})
		},
		"no reply": func(http.ResponseWriter, *http.Request) {
			panic(relay.Result{Outcome: relay.Unknown, Cause: "no reply"})
		},
		"deadline exceeded": func(http.ResponseWriter, *http.Request) { time.Sleep(routeTimeout + time.Second) },
	} {
		bubble.Test(t, func(t *testing.T) {
			r := newRig(t, handler)
			expect := func(key string, told bool) {
				for _, attempt := range []string{"first", "replay"} {
					if body := r.post("/only", "", keyHeader, key).Body.String(); strings.Contains(body, cause) != told {
						t.Errorf("%s attempt with key %s got %q", attempt, key, body)
					}
				}
			}
			expect("quiet", false)
			r.program.TellCauses = true
			r.add(2, handler)
			r.SetRights(lease.Rights{Until: forever, Newer: lease.Window{Version: 2, Until: forever}})
			expect("told", true)
		})
	}
}
