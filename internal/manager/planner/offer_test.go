package planner

import "testing"

func TestThePaceOfAMoveInAnOverload(t *testing.T) {
	for name, c := range map[string]struct{ failing, capacity, load, want float64 }{
		"a collapse under a load that should fit": {0.41, 1.07, 0.8, 0},
		"a load that no layout carries":           {0.44, 2.1, 1.55, 0},
		"a slight overload, and a small gain":     {0.06, 1.07, 0.99, gentleShare},
		"a layout that is the cause":              {0.5, 2, 0.9, hurriedShare},
	} {
		if got := paceInOverload(c.failing, c.capacity, c.load); got != c.want {
			t.Errorf("%s: %v of the machines change at a time, not %v", name, got, c.want)
		}
	}
}
