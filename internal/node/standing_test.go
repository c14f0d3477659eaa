package node

import (
	"slices"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/clock"
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/cluster/lease"
)

func TestAfterALapseOnlyFreshOrdersCount(t *testing.T) {
	now := clock.Time(time.Hour)
	var published clock.Time
	var doubting, ended bool
	s := &standing{publish: func(r lease.Rights) { published = r.Until }, doubt: func(d bool) { doubting = d }}
	connect := func() {
		ended = false
		s.beginSession(now, func() { ended = true })
	}
	grant := func(after time.Duration, log uint64) {
		now = now.Add(after)
		s.takeRights(now, lease.Rights{Until: now.Add(10 * time.Second), Log: log})
	}
	expect := func(when string, wantLeased, wantDoubting, wantEnded bool) {
		t.Helper()
		if leased := published > now; leased != wantLeased || doubting != wantDoubting || ended != wantEnded {
			t.Fatalf("%s: leased %v, doubting %v, session ended %v", when, leased, doubting, ended)
		}
	}
	connect()
	grant(0, 1)
	s.noteOrders()
	grant(9*time.Second, 1)
	expect("with an unbroken lease", true, false, false)

	grant(time.Minute, 1)
	s.noteOrders() // These may have waited in the socket.
	expect("after a pause", true, true, true)
	connect()
	s.noteOrders()
	expect("with fresh orders", true, false, false)

	now = now.Add(time.Minute)
	connect()
	grant(0, 2)
	grant(time.Second, 2)
	expect("under other managers", false, true, false)
	s.noteOrders()
	expect("with their orders", true, false, false)
}

func TestAVersionIsItsNumberWithItsBinaryAndSettings(t *testing.T) {
	orders := func(release control.Release) control.Orders {
		return control.Orders{Versions: []control.VersionOrders{{Version: release.Version, Release: &release}}}
	}
	running := orders(control.Release{Version: 1, Binary: "a", Config: []byte("x")})
	for _, c := range []struct {
		release control.Release
		want    []control.Version
	}{
		{control.Release{Version: 1, Binary: "a", Config: []byte("x")}, nil},
		{control.Release{Version: 1, Binary: "b", Config: []byte("x")}, []control.Version{1}},
		{control.Release{Version: 1, Binary: "a", Config: []byte("y")}, []control.Version{1}},
		{control.Release{Version: 2, Binary: "b"}, nil},
		{control.Release{Version: 3, Adopts: 1, Binary: "a", Config: []byte("x")}, nil},
		{control.Release{Version: 3, Adopts: 1, Binary: "b", Config: []byte("x")}, []control.Version{1}},
	} {
		if got := impostors(running, orders(c.release)); !slices.Equal(got, c.want) {
			t.Errorf("%+v evicts %v", c.release, got)
		}
	}
}
