//go:build scenarios

package scenario

import (
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/trial/local"
)

// The only disk that is left lacks the last cut, and every machine has restarted,
// so nothing in the cluster remembers the version that clients have seen.
func TestRecoveryFromADiskThatLacksTheLastCut(t *testing.T) {
	t.Parallel()
	r := newRig(t, local.Options{Managers: 3, Machines: 2, Lease: shortLease})
	survivor, lost := r.Managers[0], r.Managers[1:]
	survivor.Kill()
	must.Pass(t, r.deploy(r.binary("old")))
	r.awaitService()

	var newest uint64
	ask := func() bool {
		var front, worker uint64
		got := r.send("/do/nothing/steady")
		if got.outcome != "done" {
			return false
		}
		if _, err := fmt.Sscan(got.body, &front, &worker); err != nil || front != worker || front < newest {
			t.Fatalf("after version %d: %+v", newest, got)
		}
		newest = front
		return true
	}
	must.Eventually(t, "a request is done", ask)
	forgotten := newest

	for _, m := range r.Machines {
		m.Kill()
	}
	for _, m := range lost {
		m.Kill()
		must.Pass(t, os.RemoveAll(m.Dir))
	}
	for _, m := range r.Members() {
		must.Pass(t, m.Start())
	}
	for began := time.Now(); time.Since(began) < 2*shortLease; time.Sleep(20 * time.Millisecond) {
		if ask() {
			t.Fatal("a request was done before the recovery")
		}
	}
	must.Have(r.run("recover", lost[0].Address, lost[1].Address, "--accept-data-loss"))(t)
	if must.Eventually(t, "service is back", ask); newest == forgotten {
		t.Errorf("version %d was used twice", forgotten)
	}
	r.awaitService()
	defer r.keepAsking()()
	must.Pass(t, r.deploy(r.binary("old")))
}
