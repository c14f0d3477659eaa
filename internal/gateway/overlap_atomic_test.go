package gateway

import (
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/placewell/placewell/internal/store/kv"
)

func newAtomicRig(t *testing.T, handler http.HandlerFunc) *overlapRig {
	return newOverlapRig(t, handler, func(r *rig) { r.program.Routes[1].Atomic = true })
}

func TestAnAtomicRequestRunsOnceWhateverBecomesOfItsPostedWrites(t *testing.T) {
	for claimFate := range postFates {
		for commitFate := range postFates {
			synctest.Test(t, func(t *testing.T) {
				r := newAtomicRig(t, booked)
				r.ofGateway.fate, r.ofProcess.fate = claimFate, commitFate
				r.mustBook("k", "booked")
				begins, commits := r.ofGateway.steps.Load(), r.ofProcess.steps.Load()
				if claimFate == postDelivered && commitFate == postDelivered && (begins != 1 || commits != 1) {
					t.Errorf("the gateway took %d steps and the process %d, want one each", begins, commits)
				}
				time.Sleep(2 * kv.MaxTxnTime)
				r.mustBook("k", "booked")
				if r.runs.Load() != 1 {
					t.Errorf("fates %d and %d gave %d runs", claimFate, commitFate, r.runs.Load())
				}
			})
		}
	}
}

func TestAProcessThatIsCutOffCannotCommitWhatItsGatewayCalledAborted(t *testing.T) {
	seen := map[string]bool{}
	for _, claimFate := range []postFate{postDelivered, postLost, postLate} {
		for cutAfter := time.Millisecond; cutAfter < 2*commitTime; cutAfter += commitTime {
			for work := commitTime / 2; work < 6*commitTime; work += commitTime {
				synctest.Test(t, func(t *testing.T) {
					r := newAtomicRig(t, func(w http.ResponseWriter, q *http.Request) {
						booked(w, q)
						time.Sleep(work)
					})
					r.ofGateway.fate = claimFate
					time.AfterFunc(cutAfter, func() { r.versions[1].router.(twice).conn.Close() })
					first := r.book("k").Header().Get(OutcomeHeader)
					time.Sleep(2 * kv.MaxTxnTime)
					retry := r.book("k").Header().Get(OutcomeHeader)
					if first != "unknown" && retry != first {
						t.Errorf("after %v of work and a cut at %v, %s became %s", work, cutAfter, first, retry)
					}
					seen[first+" "+retry] = true
				})
			}
		}
	}
	if !seen["aborted aborted"] || !seen["unknown done"] {
		t.Errorf("the abort did not both win and lose its race: %v", seen)
	}
}
