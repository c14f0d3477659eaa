//go:build scenarios

package scenario

import (
	"fmt"
	"net/http"
	"os"
	"strings"
	"sync"
	"testing"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/trial/local"
)

const key = "Idempotency-Key"

func TestModuleThatPanicsHangsOrExits(t *testing.T) {
	t.Parallel()
	r := newRig(t, local.Options{Machines: 2})
	for _, c := range []struct {
		what, outcome string
		status        int
		harmless      bool
	}{
		{"panic", "failed", http.StatusInternalServerError, true},
		{"hang", "unknown", http.StatusGatewayTimeout, true},
		{"exit", "unknown", http.StatusGatewayTimeout, false},
	} {
		stop := func() {}
		if c.harmless {
			stop = r.keepAsking()
		}
		for attempt := range 3 {
			if got := r.send("/do/"+c.what+"/"+c.what, key, c.what); got.outcome != c.outcome || got.status != c.status {
				t.Errorf("%s, attempt %d: %+v", c.what, attempt, got)
			}
		}
		stop()
		if r.awaitService(); r.runs()[c.what] != 1 {
			t.Errorf("%s ran %d times", c.what, r.runs()[c.what])
		}
	}
}

// A call that never returns must not keep its version alive.
func TestRolloutPastAHungModule(t *testing.T) {
	t.Parallel()
	r := newRig(t, local.Options{Machines: 2, Lease: shortLease})
	var wg sync.WaitGroup
	for i := range 20 {
		wg.Go(func() { r.send(fmt.Sprint("/do/hang/", i)) })
	}
	wg.Wait()
	defer r.keepAsking()()
	must.Pass(t, r.deploy(r.binary("old")))
}

func TestModuleThatCrashesInALoop(t *testing.T) {
	t.Parallel()
	r := newRig(t, local.Options{Machines: 2, Lease: shortLease})
	must.Pass(t, os.WriteFile(r.file("crash"), nil, 0o600))
	outcomes := map[string]string{}
	must.Eventually(t, "the status shows five crashes and their cause", func() bool {
		id := fmt.Sprint(len(outcomes))
		outcomes[id] = r.send("/do/dawdle/"+id, key, id).outcome
		if got := r.send("/forge"); got.outcome != "done" {
			t.Errorf("a route that does not need the module got %+v", got)
		}
		for _, m := range r.status().Machines {
			for _, p := range m.Processes {
				if p.Crashes >= 5 && strings.Contains(p.Problem, "told to crash") {
					return true
				}
			}
		}
		return false
	})

	// The way out is a build that works.
	must.Pass(t, os.WriteFile(r.file("config"), fmt.Appendf(nil, "[worker]\nDir = %q\n", t.TempDir()), 0o600))
	must.Pass(t, r.deploy(r.binary("old")))
	r.awaitService()
	runs := r.runs()
	for id, outcome := range outcomes {
		again := r.send("/do/dawdle/"+id, key, id).outcome
		if runs[id] > 1 || outcome == "refused" && runs[id] > 0 || outcome != "refused" && again != outcome {
			t.Errorf("request %s was %s, then %s, and ran %d times", id, outcome, again, runs[id])
		}
	}
}
