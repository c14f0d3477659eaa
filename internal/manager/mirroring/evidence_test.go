package mirroring

import (
	"testing"

	"github.com/placewell/placewell/internal/cluster/control"
)

// The chance is exact. It sums every order of odd rounds, with a look after each.
func TestANoisyFieldDecidesLessThanOnceIn20000Deploys(t *testing.T) {
	var decided float64
	undecided := []float64{1} // by the rounds in which the new copy was the odd one
	for rounds := 1; rounds <= 300; rounds++ {
		next := make([]float64, rounds+1)
		for differed, chance := range undecided {
			next[differed], next[differed+1] = next[differed]+chance*2/3, chance/3
		}
		for differed, chance := range next {
			if decisive(control.FieldTally{Differed: differed, Samples: differed, Noise: rounds - differed}) {
				decided, next[differed] = decided+chance, 0
			}
		}
		undecided = next
	}
	if decided == 0 || decided > 1.0/20_000 {
		t.Errorf("it decides once in %.0f deploys", 1/decided)
	}
}
