package queue_test

import (
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/memory"
	"github.com/placewell/placewell/internal/store/queue"
)

// Two attempts at a parent may each have sent the task, and both records may have failed alike.
func TestARetryKeepsBothRecordsOfOneID(t *testing.T) {
	ctx, store := t.Context(), memory.New()
	task := queue.Task{Space: queue.SpacePrefix + "mail", State: queue.Failed, Time: 5, Claim: 1, ID: "a", Attempts: 1}
	for task.Sent = 1; task.Sent <= 2; task.Sent++ {
		must.Pass(t, kv.Enqueue(ctx, store, kv.Writer{}, task.Key(), []byte("x")))
	}
	must.Have(queue.Selection{Kind: "mail", State: queue.Failed}.Retry(ctx, store, 0))(t)

	later := kv.InstantOf(time.Now().Add(time.Hour))
	task.State, task.Time = queue.Waiting, later
	claim := must.Have(queue.NewClaim(ctx, store, 0, task, 10, later))(t)
	if claimed := must.Have(claim.Read(ctx, store))(t); len(claimed) != 2 {
		t.Errorf("%d tasks were claimed, want 2", len(claimed))
	}
}
