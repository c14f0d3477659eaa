package gateway

import (
	"testing"
	"testing/synctest"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/cluster/lease"
)

func TestAnAdoptedRequestHoldsOnlyTheVersionThatHasItsProcesses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, napping)
		slow := r.start("/app/2s/")
		synctest.Wait()
		for _, release := range []control.Release{{Version: 3, Adopts: 1}, {Version: 5, Adopts: 3}} {
			must.Pass(t, r.AddVersion(&release, nil))
			r.RemoveVersion(release.Adopts)
		}
		r.SetRights(lease.Rights{Until: forever, Newer: lease.Window{Version: 7, Until: forever}})
		if r.Drained(5) || !r.Drained(4) || !r.Drained(6) {
			t.Errorf("versions 4 to 6 are drained: %v, %v, %v", r.Drained(4), r.Drained(5), r.Drained(6))
		}
		<-slow
	})
}
