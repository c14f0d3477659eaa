package supervisor

import (
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/clock"
	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/cluster/lease"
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

func TestARenewedLeaseOverrulesStaleOrders(t *testing.T) {
	f := newFixture(t)
	f.order(f.version(1, control.Alone, 1))
	f.await(1, running(1))
	for _, c := range []struct {
		rights lease.Rights
		want   control.Stage
	}{
		{lease.Rights{Newer: lease.Window{Version: 2, From: clock.Now().Add(time.Hour)}}, control.Alone},
		{lease.Rights{Newer: lease.Window{Version: 2}}, control.Draining},
		{lease.Rights{Newer: lease.Window{Version: 2}, Standby: 1}, control.Standby},
	} {
		f.SetRights(c.rights)
		if got := f.told(1).Versions[0].Stage; got != c.want {
			t.Errorf("with %+v the process is told %v, not %v", c.rights, got, c.want)
		}
	}
}

// lingering starts version 1 with a route of the given timeout, in a process that
// ignores SIGTERM as if it had a request to finish.
func (f fixture) lingering(timeout time.Duration) control.VersionOrders {
	f.closeTimeout = 50 * time.Millisecond
	orders := f.version(1, control.Alone, lingerer)
	orders.Release.Program.Routes = []control.Route{{Timeout: time.Millisecond}, {Timeout: timeout}}
	f.order(orders)
	f.await(1, running(1))
	return orders
}

func (f fixture) exited() bool { s := f.Status(); return len(s) == 0 || len(s[0].Processes) == 0 }

func TestAStoppingProcessHasItsLongestRouteTimeout(t *testing.T) {
	const timeout = time.Second
	for name, stop := range map[string]func(fixture, control.VersionOrders){
		"its slot is dropped": func(f fixture, orders control.VersionOrders) { orders.Slots = nil; f.order(orders) },
		"the node stops":      func(f fixture, _ control.VersionOrders) { f.Close() },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			orders := f.lingering(timeout)
			began := time.Now()
			stop(f, orders)
			must.Eventually(t, "the process is killed", f.exited)
			if lasted := time.Since(began); lasted < timeout+f.closeTimeout {
				t.Errorf("it was killed after %v", lasted)
			}
		})
	}
}

func TestAStoppingProcessKeepsItsLeaseAndPeersUntilItsVersionIsRetired(t *testing.T) {
	for name, closed := range map[string]bool{"its slot is dropped": false, "the node stops": true} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			orders := f.lingering(time.Hour)
			defer f.order()
			if f.change(func() { f.closed = closed }); !closed {
				orders.Slots = nil
				f.order(orders)
			}
			orders.Peers = &control.Peers{Fleet: 3}
			f.order(orders)
			f.SetRights(lease.Rights{Until: 12345})
			if told := f.told(1); told.LeasedUntil != 12345 || told.Versions[0].Peers != orders.Peers {
				t.Errorf("its orders are %+v", told.Versions[0])
			}
			f.order()
			must.Eventually(t, "the process is killed without waiting for the hour", f.exited)
		})
	}
}
