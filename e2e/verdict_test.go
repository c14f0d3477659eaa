package e2e

import (
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/trial/local"
)

// keepGreeting sends requests to each gateway in turn until the test ends.
func (c cluster) keepGreeting() {
	var group sync.WaitGroup
	c.t.Cleanup(group.Wait)
	group.Go(func() {
		for i := 0; c.t.Context().Err() == nil; i++ {
			send(fresh, http.MethodGet, c.Machines[i%len(c.Machines)].Gateway+"/greet")
			time.Sleep(10 * time.Millisecond)
		}
	})
}

func TestABadReleaseIsRolledBack(t *testing.T) {
	for setting, evidence := range map[string]string{"failing": "GET /greet: ", "crashing": "its processes crashed"} {
		t.Run(setting, func(t *testing.T) {
			t.Parallel()
			c := start(t, local.Options{Machines: 3})
			c.keepGreeting()
			contains(t, c.ok(c.deployment(`greeting = "hunter22"`, "-m", "say two", "--commit", "0123abc")...), "version 2 stands")
			refusal := c.fails(c.deployment("greeting = \"hunter2\"\n" + setting + " = true")...)
			contains(t, refusal, "could not be rolled back", "front.greeting", `secrets = "apart"`)
			said := c.fails(c.deployment("greeting = \"hunter22\"\n"+setting+" = true", "--by", "ann")...)
			t.Log(said)
			contains(t, said, "version 3 was judged bad", evidence, "version 4 runs the build of version 2")
			contains(t, said, "settings: removes front."+setting)
			if version := expect(t, c.Machines[0].Gateway+"/greet", "hunter22"); version != 4 {
				t.Errorf("version %d serves", version)
			}
			contains(t, c.ok("rollback"), "nothing new to do: version 4", "restores the build of version 2", "0123abc")
			if setting == "failing" {
				contains(t, c.ok("status"), " 2xx, ", " 5xx")
			}
			history := c.ok("history")
			t.Log(history)
			contains(t, history, "say two", "0123abc", "ann", "changes front.greeting", "adds front."+setting, "rolled back by 4", "rollback to 2")
			if all := refusal + said + history + c.ok("history", "--json"); strings.Contains(all, "hunter2") {
				t.Errorf("a value was printed:\n%s", all)
			}
			contains(t, c.fails("rollback", "two"), "not a version")
			contains(t, c.ok("rollback", "1", "--dry-run"), "restores the build of version 1")
			c.ok("rollback", "1")
			expect(t, c.Machines[0].Gateway+"/greet", "one")
		})
	}
}
