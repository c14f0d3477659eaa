package audit

import (
	"slices"
	"testing"

	"github.com/placewell/placewell/internal/trial/local"
)

// Each group loses its leader for good, and then another of its first members. The old disks then return.
func TestSparesHealEveryGroupUnderLoad(t *testing.T) {
	fullOnly(t)
	const healAfter = "--heal-after=5s"
	r := start(t, "a", 2, healAfter)
	groups, roles := append(slices.Clone(r.Shards), r.Managers), []string{"store", "store", "manager"}
	var dead []*local.Member
	t.Cleanup(func() { kill(dead...) })
	for round := range 2 {
		for i, group := range groups {
			victim := r.byRole(group)[round]
			spare := r.NewMember(roles[i], victim.Name+"-spare")
			if roles[i] == "manager" {
				spare.AddFlags(healAfter)
			}
			r.boot(spare)
			r.outage("kill "+victim.Name+" for good", victim.Kill)
			dead, group[slices.Index(group, victim)] = append(dead, victim), spare
			r.settle()
		}
	}
	r.fault(Fault{Name: "the dead return with their disks", Harmless: true}, func(*Fault) {
		r.boot(dead...)
		r.await("they are spares", func() bool {
			spares := slices.DeleteFunc(r.status().Servers, func(s server) bool { return s.State != "spare" })
			return len(spares) == len(dead)
		})
	})
	r.fault(Fault{Name: "form a shard of the former members", Harmless: true}, func(*Fault) { r.do("shard", "form", "3") })
	r.finish()
}
