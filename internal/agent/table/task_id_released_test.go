package table

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/testing/knownbug"
)

// The IDs here are those that v0.9.0 gave.
func TestARebuiltProgramGivesATaskTheIDThatTheLastReleaseGave(t *testing.T) {
	t.Parallel()
	type refund struct {
		Booking string
		Fees    []int
		Due     time.Time
		Rate    float64
	}
	const undated, dated = "URLVWTHRLLDCJ2XKNLVLS5DL4Y", "4J5QYSXOPL3QAKGF4RYY7C2ZG4"
	noon := time.Date(2030, 1, 1, 12, 0, 0, 0, time.UTC)
	changed := func(argument refund, was string) error {
		if id := idOf(t, argument); id != was {
			return fmt.Errorf("%+v has the ID %s, and had %s", argument, id, was)
		}
		return nil
	}
	for was, argument := range map[string]refund{undated: {Booking: "b1"}, dated: {Booking: "b1", Due: noon}} {
		if err := changed(argument, was); err != nil {
			t.Error(err)
		}
	}
	const bug = "rebuild-changes-task-id"
	knownbug.Expect(t, bug, changed(refund{Booking: "b1", Fees: []int{}}, undated))
	knownbug.Expect(t, bug, changed(refund{Booking: "b1", Rate: math.Copysign(0, -1)}, undated))
	knownbug.Expect(t, bug, changed(refund{Booking: "b1", Due: noon.In(time.FixedZone("", 3600))}, dated))
}
