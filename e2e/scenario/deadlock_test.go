//go:build scenarios

package scenario

import (
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
)

func TestADeadlockOnEveryReplicaIsCured(t *testing.T) {
	if testing.Short() {
		t.Skip("the runtime waits two minutes for a shared cause to pass")
	}
	t.Parallel()
	r := newSicklyRig(t)
	r.openLoop("/local", 100*time.Millisecond)
	var before []int
	must.Eventually(t, "every replica has served", func() bool {
		before = r.pids("pricing")
		return !slices.ContainsFunc(before, func(pid int) bool { return !r.servesLocally(pid) })
	})
	for _, pid := range before {
		r.tell(pid, "deadlock")
	}
	remains := func(pid int) bool { return slices.Contains(before, pid) }
	for began := time.Now(); slices.ContainsFunc(r.pids("pricing"), remains); time.Sleep(time.Second) {
		if time.Since(began) > 5*time.Minute {
			t.Fatalf("of the processes %v, these run: %v", before, r.pids("pricing"))
		}
	}
	for _, gateway := range r.Gateways() {
		must.Eventually(t, gateway+" serves", func() bool { return send(gateway+"/local").outcome == "done" })
	}
}

// servesLocally reports whether some gateway's request is answered by the process with an id.
func (r *rig) servesLocally(pid int) bool {
	return slices.ContainsFunc(r.Gateways(), func(gateway string) bool {
		return strings.TrimSpace(send(gateway+"/local").body) == strconv.Itoa(pid)
	})
}
