package gateway

import (
	"context"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/memory"
	"github.com/placewell/placewell/internal/testing/bubble"
	"github.com/placewell/placewell/internal/transport/relay"
)

func newAtomicRig(t *testing.T, handler http.HandlerFunc) *overlapRig {
	return newOverlapRig(t, handler, func(r *rig) { r.program.Routes[1].Atomic = true })
}

func TestAnAtomicRequestRunsOnceWhateverBecomesOfItsPostedWrites(t *testing.T) {
	for claimFate := range postFates {
		for commitFate := range postFates {
			bubble.Test(t, func(t *testing.T) {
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
				bubble.Test(t, func(t *testing.T) {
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

// downForSteps is a shard that stops taking steps once it is told to.
type downForSteps struct {
	kv.Store
	down atomic.Bool
}

func (s *downForSteps) Step(ctx context.Context, w kv.Write, step kv.Step) (kv.Answer, error) {
	if s.down.Load() {
		return kv.Answer{}, outcome.Refused("no leader")
	}
	return s.Store.Step(ctx, w, step)
}

func TestAGatewaySaysAbortedOnlyOnceThatIsStored(t *testing.T) {
	for _, ending := range []relay.Outcome{relay.Done, relay.Aborted} {
		bubble.Test(t, func(t *testing.T) {
			shard := &downForSteps{Store: memory.New()}
			r := newRigWithCallers(t, func(http.ResponseWriter, *http.Request) {
				if shard.down.Store(true); ending != relay.Done {
					panic(relay.Result{Outcome: ending})
				}
			}, "", func(r *rig) { r.program.Routes[1].Atomic, r.store.Store = true, shard })
			first := r.post("/only", "", keyHeader, "k").Header().Get(OutcomeHeader)
			shard.down.Store(false)
			if retry := r.post("/only", "", keyHeader, "k").Header().Get(OutcomeHeader); first != "unknown" || retry != "aborted" {
				t.Errorf("a request that its process ended as %d was told %s, and then %s", ending, first, retry)
			}
		})
	}
}
