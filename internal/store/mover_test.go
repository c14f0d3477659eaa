package store

import (
	"testing"
	"time"
)

func TestStepsDoNotNarrowForWhatEachTableCostsAnyway(t *testing.T) {
	const read, load, eachRecord = 1200 * time.Microsecond, 200 * time.Microsecond, 10 * time.Microsecond
	for _, spaces := range []int{1, 45} {
		steps := stride{width: 16}
		for range 100 {
			frozen, records := freeze{probe: load, spaces: spaces}, 2*steps.width
			frozen.copying = time.Duration(spaces)*read + time.Duration(min(records, spaces))*load + time.Duration(records)*eachRecord
			for range spaces - min(records, spaces) {
				frozen.empty = append(frozen.empty, read)
			}
			steps.adjust(frozen)
		}
		if steps.width < 512 {
			t.Errorf("with %d tables, a step has %d slots", spaces, steps.width)
		}
	}
}
