package route

import (
	"fmt"
	"testing"
)

// settle balances twenty machines of one shape, of which the first two have that steal. Half of the work is calls and
// keys, and half is requests that a proxy shares out. It returns the first machine's least and greatest share of the
// work in the last minute, where 1 is an even share, and the greatest CPU of the others.
func settle(load, steal, usualSteal float64) (least, most, others float64) {
	const machines = 20
	var b Balancer
	least = machines
	for second := range 180 {
		var calls, requests [machines]float64
		var allCalls, allRequests float64
		for i := range machines {
			weight, _ := b.Weight(fmt.Sprint(i))
			calls[i], requests[i] = max(weight, minOwnerWeight), b.Intake(fmt.Sprint(i))
			allCalls, allRequests = allCalls+calls[i], allRequests+requests[i]
		}
		var group []Usage
		others = 0
		for i := range machines {
			u := Usage{Machine: fmt.Sprint(i), Steal: usualSteal}
			share := machines * (calls[i]/allCalls + requests[i]/allRequests) / 2
			if i < 2 {
				u.Steal = steal
			}
			if u.CPU = min(load*share/(1-u.Steal), 1); i >= 2 {
				others = max(others, u.CPU)
			}
			if i == 0 && second >= 120 {
				least, most = min(least, share), max(most, share)
			}
			group = append(group, u)
		}
		b.Observe([][]Usage{group})
	}
	return least, most, others
}

func TestAMachineWhoseHypervisorStallsItGetsLittleWorkWhileOthersHaveRoom(t *testing.T) {
	for name, c := range map[string]struct{ load, steal, usual, least, most float64 }{
		"most of its CPU is withheld":    {0.5, 0.68, 0.03, 0, 0.13},
		"a third is":                     {0.5, 0.33, 0.03, 0.15, 0.35},
		"the same on a quiet fleet":      {0.15, 0.33, 0.03, 0.15, 0.35},
		"a little is":                    {0.5, 0.1, 0.03, 0.8, 1},
		"as much is withheld from all":   {0.35, 0.33, 0.33, 0.95, 1.05},
		"the others have no room for it": {0.8, 0.33, 0.03, 0.6, 0.8},
	} {
		least, most, others := settle(c.load, c.steal, c.usual)
		if t.Logf("when %s: %.2f to %.2f, and the others are %.2f busy", name, least, most, others); least < c.least || most > c.most {
			t.Errorf("when %s, it gets %.2f to %.2f of an even share", name, least, most)
		}
	}
}
