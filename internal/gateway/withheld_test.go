package gateway

import (
	"testing"
	"time"

	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/testing/bubble"
)

func TestARequestThatRanWhileWritesWereLostIsNotDone(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t, napping)
		r.expect(r.post("/app/0s/", "", "Idempotency-Key", "answered"), 200, "done")
		running := r.start("/app/2s/")
		time.Sleep(time.Second)
		r.WithholdAnswers([]kv.ShardID{1})
		r.expect(<-running, 504, "unknown")
		r.expect(r.post("/app/0s/", "", "Idempotency-Key", "answered"), 503, "refused")
		r.expect(r.post("/app/0s/", "", "Idempotency-Key", "new"), 200, "done")
		r.WithholdAnswers(nil)
		r.expect(r.post("/app/0s/", "", "Idempotency-Key", "answered"), 200, "done")
		r.expectRuns(3)
	})
}

func TestARequestThatBeganBetweenTwoLossesIsNotDone(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t, napping)
		r.WithholdAnswers([]kv.ShardID{1})
		time.Sleep(time.Second)
		running := r.start("/app/2s/")
		time.Sleep(time.Second)
		r.WithholdAnswers([]kv.ShardID{1})
		r.expect(<-running, 200, "done")

		running = r.start("/app/2s/")
		time.Sleep(time.Second)
		r.WithholdAnswers([]kv.ShardID{1, 2})
		r.expect(<-running, 504, "unknown")
	})
}
