package move

import "github.com/placewell/placewell/internal/manager/planner/layout"

// admit gives more machines their turn, up to Share of each kind, and at least one.
// A machine that waits for others holds its turn only while anything else happens.
func (v *mover) admit() {
	size, busy := map[layout.Set]int{}, map[layout.Set]int{}
	for _, m := range v.machines {
		size[m.origin]++
		if m.begun && !m.Arrived() && (v.awaited(m) || !m.Changing() && !v.stalled) {
			busy[m.origin]++
		}
	}
	for _, m := range v.machines {
		if !m.begun && !m.Arrived() && busy[m.origin] < max(1, int(v.Share*float64(size[m.origin]))) {
			if v.Cordon && !v.cordon(m) {
				continue
			}
			m.begun, v.acted = true, true
			busy[m.origin]++
			if v.start(m); m.Changing() {
				v.changing++
			}
		}
	}
}
