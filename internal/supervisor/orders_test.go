package supervisor

import (
	"testing"
	"time"

	"github.com/placewell/placewell/internal/clock"
	"github.com/placewell/placewell/internal/control"
	"github.com/placewell/placewell/internal/lease"
	"github.com/placewell/placewell/internal/must"
)

// told returns the latest orders of a version's process.
func (f fixture) told(number control.Version) control.ProcessOrders {
	f.mu.Lock()
	defer f.mu.Unlock()
	c := f.versions[number].slots["main"].process.channel
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.orders
}

func TestAProcessHearsOfItsCutOnlyAfterTheInstant(t *testing.T) {
	f := newFixture(t)
	serves := func() bool { return f.told(2).Versions[0].Stage == control.Serving }
	cutAt := func(instant clock.Time) {
		f.SetRights(lease.Rights{Older: lease.Window{Version: 1, Until: instant}, Newer: lease.Window{Version: 2, From: instant}})
	}
	f.SetRights(lease.Rights{Newer: lease.Window{Version: 1}})
	f.order(f.version(1, control.Draining, 1), f.version(2, control.Serving, 1))
	if f.await(2, running(1)); serves() {
		t.Fatal("the orders alone started the version")
	}
	if cutAt(clock.Now().Add(time.Hour)); serves() {
		t.Fatal("the version started an hour before its cut")
	}
	instant := clock.Now().Add(200 * time.Millisecond)
	cutAt(instant)
	must.Eventually(t, "the version starts with no further news", serves)
	if early := instant.Sub(clock.Now()); early > 0 {
		t.Errorf("the version started %v early", early)
	}
}
