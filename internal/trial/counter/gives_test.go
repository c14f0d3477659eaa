package counter

import "testing"

func TestAReadingOfGivesIsBoundedOnBothSides(t *testing.T) {
	for kind, most := range map[Kind]int64{Read: 3, Most: 4} {
		for count := range int64(6) {
			err := Check([]Op{
				{Kind: Give, Start: 1, End: 2}, {Kind: Void, Start: 1, End: 2}, {Kind: Maybe, Start: 1, End: 2},
				{Kind: Give, Start: 3, End: 6}, {Kind: Give, Start: 7, End: 8},
				{Kind: kind, Start: 4, End: 5, Count: count},
			})
			if (err == nil) != (count >= 1 && count <= most) {
				t.Errorf("a reading of kind %d that gave %d: %v", kind, count, err)
			}
		}
	}
}
