package gateway

import (
	"testing"
	"testing/synctest"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/cluster/lease"
	"github.com/placewell/placewell/internal/testing/bubble"
)

func TestAnAdoptedRequestHoldsOnlyTheVersionThatHasItsProcesses(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t, napping)
		slow := r.start("/app/2s/")
		synctest.Wait()
		for _, release := range []control.Release{{Version: 2}, {Version: 3, Adopts: 1}, {Version: 5, Adopts: 3}} {
			must.Pass(t, r.AddVersion(&release, nil))
			r.RemoveVersion(release.Adopts)
		}
		r.SetRights(lease.Rights{Until: forever, Newer: lease.Window{Version: 7, Until: forever}})
		if idle, inherited := r.Own(2); r.Drained(2) || !idle || inherited != 0 {
			t.Errorf("version 2 is drained: %v, by itself: %v, and has inherited from %d", r.Drained(2), idle, inherited)
		}
		if _, inherited := r.Own(5); inherited != 1 {
			t.Errorf("version 5 has inherited from %d", inherited)
		}
		<-slow
	})
}
