package e2e

import (
	"errors"
	"net/http"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/cluster/enrol"
	"github.com/placewell/placewell/internal/manager/admin"
	"github.com/placewell/placewell/internal/transport/pki"
	"github.com/placewell/placewell/internal/transport/rpc"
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
	must.Eventually(t, "there is a forecast", func() bool { return strings.Contains(c.ok("status"), "zones     the fleet would") })
	contains(t, c.fails("drain", "--zone", "nowhere"), `a zone named "nowhere"`)
	for _, m := range c.Machines {
		contains(t, c.ok("drain", "--zone", m.Zone), "drained zones: "+m.Zone)
		c.awaitStatus("the zone runs and leads nothing", func(s status) bool {
			leads := func(r admin.Replica) bool { return r.Zone == m.Zone && r.State == "leader" }
			return s.machine(m.Name).State == admin.MachineDrained && !slices.ContainsFunc(slices.Concat(s.Managers, s.Shards[0]), leads)
		})
		contains(t, c.ok("status"), "Zone "+m.Zone+" is drained. The other machines, 2 of 3,")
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

func TestStatusNamesADeadZoneAndADeadFleet(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Managers: 3, Machines: 3, Zones: 3})
	c.awaitSettled()
	says := func(text string) (status string) {
		must.Eventually(t, "the status says "+text, func() bool { status = c.ok("status"); return strings.HasPrefix(status, text) })
		return status
	}
	c.Machines[0].Kill()
	says("Zone zone1 is down. The other machines, 2 of 3, run every module")
	c.Machines[1].Kill()
	c.Machines[2].Kill()
	if status := says("No machine is up."); strings.Contains(status, "moving") {
		t.Errorf("with no machine, the status is:\n%s", status)
	}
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

func TestTwoZonesAreNotToldThatTheyWouldSurvive(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Managers: 3, Machines: 2, Zones: 2})
	c.awaitStatus("there is a forecast", func(s status) bool { return s.ZoneLoss != nil })
	must.Eventually(t, "the forecast names the managers", func() bool {
		text := c.ok("status")
		if strings.Contains(text, "would survive") {
			t.Fatal(text)
		}
		return strings.Contains(text, "would NOT survive the loss of zone zone1: it would stop the managers")
	})
}

func TestAFleetWhoseServersAreDeadInOneZoneIsNotToldThatItWouldSurvive(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Managers: 3, Machines: 3, Zones: 3})
	c.awaitStatus("the whole fleet would survive", func(s status) bool { return s.ZoneLoss != nil && s.ZoneLoss.Survives })
	c.Managers[0].Kill()
	c.Shards[0][0].Kill()
	// The store server may be missed first, and the forecast then names its shard.
	c.awaitStatus("the forecast counts the dead", func(s status) bool {
		return s.ZoneLoss != nil && !s.ZoneLoss.Survives && s.ZoneLoss.MembersDown == 1 && s.ZoneLoss.Stops == "the managers"
	})
	contains(t, c.ok("status"), "it would stop the managers, with 1 of that group already out of service")
}

func TestZonesThatAreDrainedAtOnceLeaveOne(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Managers: 3, Machines: 3, Zones: 3})
	c.awaitSettled()
	file := must.Have(enrol.Load(c.credential, pki.Admin))(t)
	client := &admin.Client{Dialer: &rpc.Dialer{Credential: must.Get(file.Credential())}, Managers: file.Managers}
	defer client.Close()
	var draining sync.WaitGroup
	for _, m := range c.Machines {
		draining.Go(func() { _, _ = client.DrainZone(t.Context(), m.Zone, true) })
	}
	draining.Wait()
	if drained := c.status().Controls.DrainedZones; len(drained) == len(c.Machines) {
		t.Errorf("%v are all drained", drained)
	}
}

// Hosts that each run a manager and a store server stall together. No zone is cut off then, and the leases outlast the stall.
func TestAStallOfTheManagersAndTheStoreIsNoCutOffZone(t *testing.T) {
	t.Parallel()
	for name, zones := range map[string]int{"one zone": 1, "three zones": 3} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := start(t, local.Options{Managers: 3, Machines: zones, Zones: zones, Lease: 30 * time.Second})
			for _, m := range c.Machines {
				awaitGreeting(t, m.Gateway, "one")
			}
			for _, m := range slices.Concat(c.Managers, c.Shards[0]) {
				m.Signal(syscall.SIGSTOP)
				defer m.Signal(syscall.SIGCONT)
			}
			for began := time.Now(); time.Since(began) < 5*time.Second; time.Sleep(50 * time.Millisecond) {
				if a := send(fresh, http.MethodGet, c.Machines[0].Gateway+"/greet"); a.body != "one" {
					t.Fatalf("after %v, a request that needs no store gave %v", time.Since(began), a)
				}
			}
		})
	}
}
