package load

import (
	"context"
	"errors"
	"math"
	"slices"
	"testing"

	"github.com/placewell/placewell/internal/testing/bubble"
)

func TestAHostReportsItsStrainAndKeepsItsLastPortion(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var p portion
		var stolen, wanted float64
		var strains []float64
		ctx, stop := context.WithCancel(t.Context())
		p.follow(ctx, func() (float64, float64) { return stolen, wanted }, func(_ context.Context, strain float64) (float64, error) {
			switch strains = append(strains, math.Round(10*strain)/10); len(strains) {
			case 1:
				stolen, wanted = 3*easySteal, 1-assumedSeconds
			case 2:
				p.noteLag(20 * easyLag)
				p.noteLag(0)
			case 4:
				stop()
				return 0, errors.New("the conductor is silent")
			}
			return 0.25, nil
		})
		if !slices.Equal(strains, []float64{0, 3, 10, 9.3}) || p.get() != 0.25 {
			t.Errorf("it reported %v, and sends %v", strains, p.get())
		}
	})
}

func TestTrafficThatWasNotSentFallsShort(t *testing.T) {
	w := parse(t, `{"seconds": 10, "load": 1, "mix": {"plain": 1}}, {"seconds": 20, "load": 0.5, "mix": {"plain": 1}}`)
	if FellShort(w, 250_000, 4_990_000) || !FellShort(w, 250_000, 4_950_000) || FellShort(w, 5, 70) {
		t.Error("only the second of these sent too few")
	}
}
