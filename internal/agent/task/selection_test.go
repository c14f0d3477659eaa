package task

import (
	"testing"
	"time"

	"github.com/placewell/placewell/internal/agent/table"
	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/queue"
)

func (f *fleet) expectToDropHeld(want int, ids ...string) {
	f.Helper()
	held, listed := Selection{Kind: f.kind.Name, State: queue.Held, IDs: ids}, 0
	must.Pass(f, held.Each(f.Context(), f, func(queue.Task) bool {
		listed++
		return true
	}))
	if dropped := must.Have(held.Drop(f.Context(), f))(f); listed != want || dropped != want {
		f.Errorf("%d were listed as held and %d dropped, want %d", listed, dropped, want)
	}
}

func TestARestoredTaskIsHeldOnAnIdleShard(t *testing.T) {
	withFleet(t, func(f *fleet) {
		store := f.addFaults()
		ctx, _ := f.session(1)
		must.Pass(f, table.Send(ctx, f.kind.Table, time.Now().UTC(), table.Sending{ID: "soon", Due: func(now time.Time) time.Time { return now.Add(time.Minute) }}))
		store.restore(0)
		store.idleSince.Store(uint64(kv.InstantOf(time.Now())))
		time.Sleep(2 * time.Minute)
		f.expectToDropHeld(1)
	})
}

func TestAScheduledTaskIsHeldBeforeItIsSentAgain(t *testing.T) {
	for name, ids := range map[string][]string{"all": nil, "by ID": {"chime-20000101T0002Z"}} {
		t.Run(name, func(t *testing.T) {
			withFleet(t, func(f *fleet) {
				f.kind.Schedule = must.Have(ParseSchedule("* * * * *", "UTC"))(f)
				store := f.addFaults()
				stop := f.start(1, 1, 0)
				time.Sleep(10 * time.Second)
				stop() // The store goes back to this moment, from one at which two tasks had run.
				time.Sleep(2 * time.Minute)
				f.expectToDropHeld(0, ids...)
				store.restore(0)
				if retried, err := (Selection{Kind: f.kind.Name, State: queue.Held, IDs: ids}).Retry(f.Context(), f, 3); retried != 0 || err == nil {
					f.Errorf("the retry gave %d and %v", retried, err)
				}
				f.expectToDropHeld(0, "another")
				f.expectToDropHeld(1, ids...)
				f.expectToDropHeld(0)
				must.Pass(f, queue.Resume(f.Context(), f))
				f.start(3, 3, 0)
				f.expect(time.Minute, "chime-20000101T0003Z on v3")
			})
		})
	}
}
