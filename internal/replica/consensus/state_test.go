package consensus

import (
	"slices"
	"testing"
)

func FuzzRosterEntry(f *testing.F) {
	f.Add(admitEntry(2, 9))
	f.Add(moveEntry(3, "d"))
	f.Fuzz(func(t *testing.T, data []byte) {
		before := Roster{Addresses: []string{"a", "b", "c"}, Admitted: []uint64{1, 2, 3}}
		after, changed := before.after(data), 0
		for i := range before.Addresses {
			if after.Addresses[i] != before.Addresses[i] || after.Admitted[i] != before.Admitted[i] {
				changed++
			}
		}
		if changed > 1 || changed == 1 && data[0] == entryCommand {
			t.Errorf("it changed %d seats", changed)
		}
		if !slices.Equal(before.Addresses, []string{"a", "b", "c"}) || !slices.Equal(before.Admitted, []uint64{1, 2, 3}) {
			t.Errorf("the earlier roster became %+v", before)
		}
	})
}
