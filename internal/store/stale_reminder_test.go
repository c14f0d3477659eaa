package store

import (
	"testing"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/manage"
)

func TestALeaderThatWasPausedNeedsANewReminder(t *testing.T) {
	const limit = uint64(staleAfter)
	var r reminders
	for _, step := range []struct{ now, want uint64 }{{10 * limit, 9 * limit}, {11 * limit, 9 * limit}, {12 * limit, 9 * limit}, {14 * limit, 13 * limit}} {
		if got := r.leastSince(step.now); got != step.want {
			t.Errorf("%+v: got %d", step, got)
		}
	}
}

func TestAnUndatedReminderDoesNotUndoALaterOne(t *testing.T) {
	var h history
	later := kv.Mark{Shard: 1, Clock: 1, Time: 2}
	must.Have(h.remind(t.Context(), manage.Reminder{Seen: later, Since: kv.Stopwatch()}))(t)
	must.Have(h.remind(t.Context(), manage.Reminder{Seen: kv.Mark{Shard: 1, Clock: 1, Time: 1}}))(t)
	if got := h.evidence().Seen; got != later {
		t.Errorf("the rows are checked against %+v", got)
	}
}
