package audit

import (
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/trial/local"
)

// zoned is a rig in three zones, each of which has spares.
type zoned struct {
	*rig
	spares []*local.Member
}

func startZoned(t *testing.T, managers int, healAfter string) zoned {
	fullOnly(t)
	t.Parallel()
	flags := []string{"--heal-after", healAfter}
	z := zoned{rig: startAs(t, "a", local.Options{Managers: managers, Shards: 2, Machines: 3, Zones: 3, ManagerFlags: flags})}
	for i := range 3 {
		for _, m := range []*local.Member{z.NewMember("manager", fmt.Sprint("spare-manager", i), flags...), z.NewMember("store", fmt.Sprint("spare-store", i))} {
			m.PutInZone(i, 3)
			z.spares = append(z.spares, m)
		}
	}
	t.Cleanup(func() { kill(z.spares...) })
	z.boot(z.spares...)
	z.awaitWhole(3)
	return z
}

func (z zoned) everyone() []*local.Member { return slices.Concat(z.Members(), z.spares) }

func (z zoned) in(zone string) []*local.Member {
	return slices.DeleteFunc(z.everyone(), func(m *local.Member) bool { return m.Zone != zone })
}

func (z zoned) cutOff(zone, direction string) (heal func()) {
	var heals []func()
	for _, m := range z.in(zone) { // The rules for a whole zone do not fit in one message to the kernel.
		heals = append(heals, z.cut(direction, []*local.Member{m}, except(z.everyone(), z.in(zone)...)))
	}
	return func() {
		for _, heal := range heals {
			heal()
		}
	}
}

// awaitWhole waits until every group is healthy and in that many zones. With three, every server without a seat must be a spare.
func (z zoned) awaitWhole(zones int) {
	z.t.Helper()
	z.await(fmt.Sprint("every group is whole, in ", zones, " zones"), func() bool {
		s := z.status()
		for _, group := range append(s.Shards, s.Managers) {
			count := map[string]int{}
			for _, r := range group {
				if count[r.Zone]++; r.State != "leader" && r.State != "follower" || zones == 3 && 2*count[r.Zone] > len(group) {
					return false
				}
			}
			if len(count) != zones {
				return false
			}
		}
		return zones < 3 || len(s.Servers) > 0 && !slices.ContainsFunc(s.Servers, func(s server) bool { return s.State != "member" && s.State != "spare" })
	})
}

// The zone that is cut off keeps running, with its former members and its spares.
func TestAZoneIsCutOffMendedAndReturns(t *testing.T) {
	z := startZoned(t, 5, "4s")
	for i, direction := range directions {
		zone := fmt.Sprint("zone", 1+i)
		z.outage(fmt.Sprintf("cut %s off, %s", zone, direction), func() {
			defer z.cutOff(zone, direction)()
			z.awaitWhole(2)
		})
		z.fault(Fault{Name: "the layout returns", Harmless: true}, func(*Fault) { z.awaitWhole(3) })
	}
	z.finish()
}

func TestCleanRestartsWhileAZoneIsCutOff(t *testing.T) {
	z := startZoned(t, 3, "1h")
	z.outage("cut zone1 off, and restart the other servers in turn", func() {
		defer z.cutOff("zone1", "both ways")()
		z.await("the other zones lead", func() bool {
			s := z.status()
			leaders := slices.DeleteFunc(slices.Concat(append(s.Shards, s.Managers)...), func(r replica) bool {
				return r.State != "leader" || r.Waiting != "" || r.Zone == "zone1"
			})
			return len(leaders) == 1+len(z.Shards)
		})
		for _, m := range slices.Repeat(except(slices.Concat(z.Managers, slices.Concat(z.Shards...)), z.in("zone1")...), 2) {
			must.Pass(t, m.Stop())
			z.boot(m)
			z.do("await", m.Address)
		}
	})
	z.awaitWhole(3)
	z.finish()
}

// A gateway that had only lost its lease would give another reason.
func TestACutOffZoneKnowsItAndServesWhenItReturns(t *testing.T) {
	z := startZoned(t, 3, "1h")
	says := func(text string) func() bool {
		return func() bool {
			response, err := http.Get(z.Machines[0].Gateway + "/.placewell/health")
			if err != nil {
				return false
			}
			defer response.Body.Close()
			body, _ := io.ReadAll(response.Body)
			return strings.Contains(string(body), text)
		}
	}
	z.outage("cut zone1 off", func() {
		defer z.cutOff("zone1", "both ways")()
		z.await("its gateway knows that it is cut off", says("cannot call the others"))
	})
	z.fault(Fault{Name: "the zone returns", Harmless: true}, func(*Fault) {
		z.await("its gateway passes its health check", says("ok"))
	})
	z.finish()
}
