package manager_test

import (
	"testing"
	"time"

	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/manager/admin"
)

func TestManagersThatAreFoundedAgainAwaitTheWordOfForgottenMachines(t *testing.T) {
	for name, found := range map[string]func(c *cluster, store string){
		"the operator says so": func(c *cluster, _ string) { c.ok(c.BootstrapAgain(c.Context())) },
		"the store shows it": func(c *cluster, store string) {
			c.ok(c.Bootstrap(c.Context()))
			c.ok(c.AddShard(c.Context(), []string{store}))
		},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				c := startCluster(t, 1, 1, shortLease)
				store, _ := c.addStore()
				c.deploy("b1", build(3, ""))
				c.puppets[0].stop() // For all that the managers can tell, it is only cut off.
				c.emptyManager()
				found(c, store)
				witness := c.addPuppet("new")
				time.Sleep(20 * time.Second)
				next := c.deploy("b2", build(3, ""))
				if next.State != admin.Done || next.Version == 1 {
					t.Fatalf("version %d is %v", next.Version, next.State)
				}
				c.blames("")
				c.equal(witness.stageOf(next.Version) == control.Alone, false)

				c.ok(c.RemoveUnlisted(t.Context()))
				c.eventually("the version is alone", func() bool { return witness.stageOf(next.Version) == control.Alone })
			})
		})
	}
}
