package table

import (
	"fmt"
	"math"
	"reflect"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/testing/knownbug"
)

// The IDs in this file are those that v0.9.0 gave.

func TestARebuiltProgramGivesATaskTheIDThatTheLastReleaseGave(t *testing.T) {
	t.Parallel()
	type refund struct {
		Booking string
		Fees    []int
		Due     time.Time
		Rate    float64
		Parts   map[string]int
		Legs    [2][]int
	}
	noon, paris := time.Date(2030, 1, 1, 12, 0, 0, 0, time.UTC), time.FixedZone("CET", 3600)
	for was, arguments := range map[string][]refund{
		"URLVWTHRLLDCJ2XKNLVLS5DL4Y": {{}, {Fees: []int{}}, {Parts: map[string]int{}}, {Rate: math.Copysign(0, -1)}, {Due: time.Time{}.In(paris)}},
		"4J5QYSXOPL3QAKGF4RYY7C2ZG4": {{Due: noon}, {Due: noon.In(paris)}},
		"UFDBRZWVDKY327M7MSY2B5ERHI": {{Legs: [2][]int{{}}}},
	} {
		for _, argument := range arguments {
			argument.Booking = "b1"
			if id := idOf(t, argument); id != was {
				t.Errorf("%+v has the ID %s, and had %s", argument, id, was)
			}
		}
	}
}

// That release gave such a task one ID in a build that declares the field, and another in a build that carries it.
func TestARebuiltProgramKeepsTheIDOfATaskWhoseRestHoldsFields(t *testing.T) {
	t.Parallel()
	type line struct {
		Rest
		Item, Note string
	}
	type oldLine struct {
		Rest
		Item string
	}
	id, wrong := idAfter(t, reflect.TypeFor[[]line](), readAs[[]oldLine](t, []line{{Item: "crate", Note: "fragile"}}))
	must.Pass(t, wrong)
	if was := "CVIB7QFPHNZ6G5DPZXGGCG53II"; id != was {
		wrong = fmt.Errorf("it has the ID %s, and had %s", id, was)
	}
	knownbug.Expect(t, "rebuild-changes-task-id", wrong)
}
