package audit

import (
	"context"
	"net/http"
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/placewell/placewell/e2e/audit/wire"
	"github.com/placewell/placewell/internal/base/must"
)

// requireUsualPriority looks at the subprocesses that open has started.
func (s *site) requireUsualPriority() {
	usual := must.Have(unix.SchedGetAttr(0, 0))(s.t)
	for _, gateway := range s.Cluster.Gateways() {
		helper := must.Have(strconv.Atoi(s.send(ask{target: "/helper", gateway: gateway}).body))(s.t)
		if got := must.Have(unix.SchedGetAttr(helper, 0))(s.t); got.Policy != usual.Policy || got.Nice != usual.Nice {
			s.t.Errorf("a subprocess has policy %d and niceness %d", got.Policy, got.Nice)
		}
	}
}

func testStandbyDoesNothingAndRemembersNothing(t *testing.T) {
	s := startSite(t, "")
	setAll := func(target, value string) {
		for item := range 12 {
			s.expect(http.MethodPost, target+strconv.Itoa(item)+"?set="+value, value)
		}
	}
	setAll("/price/", "10")
	s.shipUnjudged(wire.New, "", firstKey)
	stoodBy := wire.Now()
	setAll("/price/", "20")
	time.Sleep(2 * newsTravels)
	if slices.ContainsFunc(s.events(wire.Consumed), func(e wire.Event) bool { return e.Build == wire.Old && e.At > stoodBy+newsTravels }) {
		t.Error("a consumer of the old build went on after the deploy")
	}

	s.do("rollback")
	for item := range 12 {
		s.expect(http.MethodGet, "/price/"+strconv.Itoa(item), "20")
	}
	s.requireUsualPriority()
	time.Sleep(newsTravels)
	type replica struct {
		process int
		address string
	}
	for r, runs := range groupBy(s.events(wire.Migrated), func(e wire.Event) replica { return replica{e.Process, e.Attempt} }) {
		if len(runs) > 1 {
			t.Errorf("a replica in process %d repeated background work that had returned nil", r.process)
		}
	}

	// A version that came from a standby becomes one again, and the deploy after that closes it.
	s.shipUnjudged(wire.New, "", firstKey)
	modules := []string{"prices", "keeper"}
	for _, module := range modules {
		s.expect(http.MethodPost, "/note/"+module+"?set=newer", "newer")
	}
	s.shipUnjudged(wire.Renamed, "", firstKey)
	for _, module := range modules {
		s.expect(http.MethodGet, "/note/"+module, "newer")
	}
}

func testRollbackKeepsARotatedKeyAndCanBeUndone(t *testing.T) {
	s := startSite(t, "")
	const rotated = "rotated-key"
	s.shipUnjudged(wire.New, "", rotated)
	if said, status := s.command("rollback"); status != 0 || !strings.Contains(said, "front.key") || strings.Contains(said, rotated) {
		t.Errorf("the rollback must name the setting that it keeps, and not its value; it ended with %d and said:\n%s", status, said)
	}
	s.expectServing(wire.Old, rotated)
	s.do("rollback", "2")
	s.expectServing(wire.New, rotated)
	s.do("rollback", "1")
	s.expectServing(wire.Old, rotated)
	s.do("deploy", binary(wire.Renamed), "--judge-for", "0")
	s.expectServing(wire.Renamed, rotated)
	s.do("rollback", "1", "--with-settings")
	s.expectServing(wire.Old, firstKey)
}

func testRollbackWhileAModulesDatabaseIsDown(t *testing.T) {
	fullOnly(t)
	s := startSite(t, "")
	s.shipUnjudged(wire.New, wire.Fails, firstKey)
	down := s.file("events.json.down")
	must.Pass(t, os.WriteFile(down, nil, 0o600))
	if s.try(s.shipping(wire.Renamed, "", firstKey)...) == nil {
		t.Error("a hotfix whose module cannot open was deployed")
	}
	if said, status := s.command("rollback", "--with-settings"); status != 0 || !strings.Contains(said, "vault") {
		t.Errorf("the rollback must work, and name the module that it lacks; it ended with %d and said:\n%s", status, said)
	}
	s.expectServing(wire.Old, firstKey)
	must.Pass(t, os.Remove(down))
	s.await("the module opens by itself", func() bool { return s.send(ask{target: "/vault"}).body == wire.Old })
}

// The first version has a request of a minute, and the second has work that never ends.
// Neither the rollback nor the fix may wait for them, and that request must still be answered.
func testRollbackAndFixWaitForNoOlderVersion(t *testing.T) {
	fullOnly(t)
	s := startSite(t, "")
	const length = time.Minute
	began := time.Now()
	for _, gateway := range s.Cluster.Gateways() {
		defer background(func(context.Context) {
			if got := s.send(ask{target: "/report?hold=" + length.String(), gateway: gateway, patience: 2 * length}); got.body != wire.Old {
				t.Errorf("a long request gave %+v", got)
			}
		})()
	}
	time.Sleep(time.Second)
	for _, step := range []struct {
		build   string
		command []string
	}{
		{wire.New, s.shipping(wire.New, wire.WorkSticks, firstKey)},
		{wire.Old, []string{"rollback", "--with-settings"}},
		{wire.Renamed, s.shipping(wire.Renamed, "", firstKey)},
	} {
		go s.command(step.command...) // it may wait for the older versions, and ends with the test
		s.awaitServing(step.build)
		s.logf("%s serves", step.build)
	}
	if waited := time.Since(began); waited > length {
		t.Errorf("the fix served only after %v, when the long requests had ended", waited)
	}
}

func testSecondRollbackDropsADeployThatIsStarting(t *testing.T) {
	fullOnly(t)
	s := startSite(t, "")
	s.shipUnjudged(wire.New, "", firstKey)
	s.do("rollback")
	dropped := background(func(context.Context) {
		if s.try(s.shipping(wire.Renamed, wire.OpensSlowly, firstKey)...) == nil {
			t.Error("the deploy was not dropped")
		}
	})
	s.await("the deploy is starting", func() bool {
		rollouts := s.status().Rollouts
		return len(rollouts) > 0 && rollouts[len(rollouts)-1].State == "starting"
	})
	s.do("rollback")
	dropped()
	s.expectServing(wire.Old, firstKey)
}
