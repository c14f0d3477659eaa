package store

import (
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/testing/bubble"
)

func TestExpiryThatIsOverdueGivesWayToNoWrite(t *testing.T) {
	for overdue, want := range map[bool]time.Duration{false: 800 * time.Millisecond, true: 100 * time.Millisecond} {
		bubble.Test(t, func(t *testing.T) {
			s := &server{writes: make(queue, 1), choreTurn: newRestingTurn()}
			defer close(s.writes)
			go func() {
				for j := range s.writes {
					close(j.done)
				}
			}()
			began, governor := time.Now(), &s.written.governor
			governor.Assume(time.Microsecond)
			governor.Stretch(began, 0)
			for range 100 {
				governor.Note(began, time.Millisecond)
			}
			_, _, err := s.tendInPieces(t.Context(), &kv.Chore{KeepFor: time.Hour}, make([]kv.Entry, choreRate/10), overdue)
			must.Pass(t, err)
			if took := time.Since(began); took.Round(100*time.Millisecond) != want {
				t.Errorf("with overdue %v it took %v, want %v", overdue, took, want)
			}
		})
	}
}
