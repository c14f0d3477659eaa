package presence

import (
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/cluster/enrol"
	"github.com/placewell/placewell/internal/testing/bubble"
	"github.com/placewell/placewell/internal/transport/pki"
)

func TestAnUpgradedServerJoinsRememberedManagersOnlyIfTheySeatIt(t *testing.T) {
	listed := Order{Leader: "listed:1", Managers: []string{"listed:1"}, Cluster: pki.Cluster{ID: 1, Lineage: 1, Managers: []string{"listed:1"}}}
	for _, seated := range []bool{false, true} {
		bubble.Test(t, func(t *testing.T) {
			managers := []string{"other:1"}
			other := Order{Leader: managers[0], Managers: managers, Cluster: pki.Cluster{ID: 2, Lineage: 1, Managers: managers}, Seated: seated}
			member := enrol.Member{Dir: t.TempDir(), File: enrol.File{Managers: listed.Managers}}
			credential := must.Get(must.Get(pki.NewAuthority()).Issue(pki.Store, "upgraded"))
			must.Pass(t, member.RememberManagers(managers))
			must.Pass(t, member.OpenHome(credential))
			a := Agent{Member: member, home: enrol.HomeOf(credential)}
			time.Sleep(time.Hour)
			must.Pass(t, a.home.Admit(pki.Manager, other.Cluster))
			must.Pass(t, a.accept(other))
			if err := a.accept(listed); (err != nil) != seated {
				t.Errorf("the remembered managers seat it: %v; a poll by those in its file gave %v", seated, err)
			}
		})
	}
}
