package gateway

import (
	"net/http"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/testing/bubble"
)

func TestOnlyAWaiterThatIsShedFirstIsMarkedAsSurplus(t *testing.T) {
	for name, c := range map[string]struct {
		sheddable bool
		mark      string
	}{"an ordinary route": {false, ""}, "a sheddable route": {true, "route"}} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				r := newRigWithCallers(t, napping, "", func(r *rig) {
					for i := range r.program.Routes {
						if c.sheddable {
							r.program.Routes[i].Priority = -1
						}
					}
				})
				r.expect(r.post("/app/0s/", "", surplusHeader, "caller"), http.StatusOK, "done", surplusHeader, "")
				r.expect(<-r.crowd(time.Second), http.StatusOK, "done", surplusHeader, c.mark)
			})
		})
	}
}
