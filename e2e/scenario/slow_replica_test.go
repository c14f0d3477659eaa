//go:build scenarios

package scenario

import (
	"strconv"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
)

// The cold replica is offered three times what it can serve, so its queue would pass the route's timeout within 3 s.
func TestASlowReplicaKeepsOnlyTheCallsThatItCanServe(t *testing.T) {
	if testing.Short() {
		t.Skip("it needs replicas that are otherwise quick, and so cores of its own")
	}
	t.Parallel()
	r := newSicklyRig(t)
	for _, c := range []struct{ path, module string }{{"/local", "pricing"}, {"/remote", "tariffs"}, {"/stock/", "depot"}} {
		stop := r.openLoop(c.path, 10*time.Millisecond)
		victim := must.Have(strconv.Atoi(r.send(c.path).body))(t)
		r.tell(victim, "cold")
		struck := time.Now()
		must.Eventually(t, c.path+" is limited", func() bool { return len(r.notices("calls_slow")) > 0 })
		limited := time.Now()
		time.Sleep(5 * time.Second)
		if found := r.notices("calls_slow"); len(found) != 1 || found[0].Module != c.module {
			t.Errorf("%s: the status says %+v", c.path, found)
		}
		r.tell(victim, "")
		must.Eventually(t, "the condition is over", func() bool { return len(r.notices("calls_slow")) == 0 })

		all := stop()
		count, last, slowest := failures(all, struck)
		t.Logf("%s: limited after %v; %d of %d failed; slowest %v", c.path, limited.Sub(struck), count, len(all), slowest)
		if last > limited.Sub(struck) {
			t.Errorf("%s: requests went on failing", c.path)
		}
	}
	if restarts := r.restarts(); restarts > 0 {
		t.Errorf("%d processes were replaced", restarts)
	}
}

// With ten machines, most replicas stay quick while all four that a call tries have the slow key's calls.
func TestAKeyThatIsSlowEverywhereFailsNoCall(t *testing.T) {
	if testing.Short() {
		t.Skip("it needs replicas that are otherwise quick, and so cores of its own")
	}
	t.Parallel()
	r := newSicklyFleet(t, 10)
	stopOthers, stop := r.openLoop("/stock/", 5*time.Millisecond), r.openLoop("/stock/slow", 15*time.Millisecond)
	time.Sleep(15 * time.Second)
	if count, _, slowest := failures(append(stop(), stopOthers()...), time.Now()); count > 0 {
		t.Errorf("%d requests failed, and the slowest of the others took %v", count, slowest)
	}
}
