package queue_test

import (
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/memory"
	"github.com/placewell/placewell/internal/store/queue"
)

func TestALostAttemptIsDueThoughNoProcessHasNoticed(t *testing.T) {
	store, lost := memory.New(), time.Now()
	task := queue.Task{Space: queue.SpacePrefix + "mail", State: queue.Running, Time: kv.InstantOf(lost), Claim: 1, ID: "a"}
	_, _, err := store.Swap(t.Context(), kv.Write{Key: task.Key(), Always: true, Value: []byte("x")})
	must.Pass(t, err)
	if b := must.Have(queue.Survey(t.Context(), store, "mail", lost.Add(-time.Second)))(t); b.Running != 1 || b.Due != 0 {
		t.Errorf("while it runs, the backlog is %+v", b)
	}
	if b := must.Have(queue.Survey(t.Context(), store, "mail", lost.Add(4*time.Minute)))(t); b.Running != 0 || b.Due != 1 || !b.IsLate() {
		t.Errorf("once it is lost, the backlog is %+v", b)
	}
}
