package judge

import (
	"cmp"
	"fmt"
)

// Margins says by how much a version may be worse than the one before. A margin of 0 stands for its default.
type Margins struct {
	// Failures is a share of a route's requests. Slowdown and CPU are shares of the old version's figures.
	Failures, Slowdown, CPU float64 `cbor:",omitempty"`
}

// DefaultMargins are those of a deploy that gives none.
var DefaultMargins = Margins{Failures: 0.0005, Slowdown: 0.5, CPU: 0.2}

// mostRise bounds the margins for latency and CPU.
const mostRise = 1000

// Check returns an error if a margin is out of range.
func (m Margins) Check() error {
	if !(m.Failures >= 0 && m.Failures <= 1) {
		return fmt.Errorf("the margin for failures must be above 0%%, and at most 100%%, but is %v%%", 100*m.Failures)
	}
	for _, rise := range []float64{m.Slowdown, m.CPU} {
		if !(rise >= 0 && rise <= mostRise) {
			return fmt.Errorf("the margins for latency and CPU must be above 0%%, and at most %v%%, but one is %v%%", 100*mostRise, 100*rise)
		}
	}
	return nil
}

func (m Margins) withDefaults() Margins {
	d := DefaultMargins
	return Margins{cmp.Or(m.Failures, d.Failures), cmp.Or(m.Slowdown, d.Slowdown), cmp.Or(m.CPU, d.CPU)}
}
