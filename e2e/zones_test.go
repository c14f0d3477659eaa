package e2e

import (
	"errors"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/manager/admin"
	"github.com/placewell/placewell/internal/trial/local"
)

func passesHealthCheck(m *local.Member) bool {
	response, err := http.Get(m.Gateway + "/.placewell/health")
	if err != nil {
		return false
	}
	defer response.Body.Close()
	return response.StatusCode == http.StatusOK
}

func TestEachZoneIsDrainedInTurnUnderLoad(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Managers: 3, Machines: 3, Zones: 3})
	c.awaitSettled()
	finish := load(t, fresh, always(c.Machines[0].Gateway))
	contains(t, c.ok("status"), "zones     the fleet would")
	contains(t, c.fails("drain", "--zone", "nowhere"), `a zone named "nowhere"`)
	for _, m := range c.Machines {
		contains(t, c.ok("drain", "--zone", m.Zone), "drained zones: "+m.Zone)
		c.awaitStatus("the zone runs and leads nothing", func(s status) bool {
			leads := func(r admin.Replica) bool { return r.Zone == m.Zone && r.State == "leader" }
			return s.machine(m.Name).State == admin.MachineDrained && !slices.ContainsFunc(slices.Concat(s.Managers, s.Shards[0]), leads)
		})
		if passesHealthCheck(m) {
			t.Errorf("the gateway of %s passes its health check", m.Zone)
		}
		c.ok("drain", "--zone", m.Zone, "--undo")
	}
	for _, m := range c.Machines {
		must.Eventually(t, m.Name+" passes its health check", func() bool { return passesHealthCheck(m) })
	}
	c.ok("drain", "--zone", "zone2")
	c.ok("drain", "--zone", "zone3")
	contains(t, c.fails("drain", "--zone", "zone1"), "no machine outside zone zone1")
	finish()
}

func TestRestartInBatchesUnderLoad(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Managers: 3, Machines: 3})
	c.awaitSettled()
	finish := load(t, fresh, always(c.Machines[0].Gateway))
	contains(t, c.fails("restartable", "typo"), `"typo"`)
	var left []string
	members := map[string]*local.Member{}
	for _, m := range slices.Concat(c.Managers, c.Shards[0]) {
		left, members[m.Address] = append(left, m.Address), m
	}
	for _, m := range c.Machines[1:] {
		left, members[m.Name] = append(left, m.Name), m
	}
	batches := 0
	for ; len(left) > 0; batches++ {
		batch := strings.Fields(c.ok(append([]string{"restartable"}, left...)...))
		var restarting sync.WaitGroup
		for _, name := range batch {
			restarting.Go(func() {
				if err := errors.Join(members[name].Stop(), members[name].Start()); err != nil {
					t.Error(err)
				}
			})
		}
		restarting.Wait()
		c.ok(append([]string{"await"}, batch...)...)
		left = slices.DeleteFunc(left, func(name string) bool { return slices.Contains(batch, name) })
	}
	if batches < 3 || batches >= len(members) {
		t.Errorf("%d members took %d batches", len(members), batches)
	}
	finish()
}
