package report

import (
	"math"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/trial/check"
	"github.com/placewell/placewell/internal/trial/history"
)

func TestATailStartsASecondAfterItsFault(t *testing.T) {
	x := run{Evidence: check.NewEvidence()}
	for slot, ms := range map[check.Slot]time.Duration{
		{Second: 109}: 900, {Second: 110}: 30, {Of: check.OnStruck, Second: 150}: 4000, {Second: 200}: 60, {Second: 250}: 700,
	} {
		x.NearFaults[slot] = check.Histogram{}
		x.NearFaults[slot].Add(ms * time.Millisecond)
	}
	during, waking := x.tails(history.Fault{Start: 10 * time.Second, End: 20 * time.Second}, 20)
	for i, pair := range [][2]Figure{{during.P99, 30}, {during.Ratio, 1.5}, {during.AllP99, 4000}, {waking.Ratio, 3}} {
		if !(math.Abs(float64(pair[0]/pair[1])-1) < 0.01) {
			t.Errorf("figure %d is %v, want %v", i, pair[0], pair[1])
		}
	}
}
