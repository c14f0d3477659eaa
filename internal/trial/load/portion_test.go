package load

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/testing/bubble"
)

func TestAHostReportsItsLagAndKeepsItsLastPortion(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var p portion
		var strains []float64
		p.noteLag(20 * easyLag)
		p.noteLag(0)
		ctx, stop := context.WithCancel(t.Context())
		p.follow(ctx, func(_ context.Context, strain float64) (float64, error) {
			if strains = append(strains, strain); len(strains) == 1 {
				return 0.25, nil
			}
			stop()
			return 0, errors.New("the conductor is silent")
		})
		if len(strains) != 2 || strains[0] != 10 || strains[1] >= 10 || strains[1] < 9 || p.get() != 0.25 {
			t.Errorf("it reported %v, and sends %v", strains, p.get())
		}
		time.Sleep(time.Second) // The gauge's reading ends.
	})
}

func TestTrafficThatWasNotSentFallsShort(t *testing.T) {
	w := parse(t, `{"seconds": 10, "load": 1, "mix": {"plain": 1}}, {"seconds": 20, "load": 0.5, "mix": {"plain": 1}}`)
	if FellShort(w, 250_000, 4_990_000) || !FellShort(w, 250_000, 4_950_000) || FellShort(w, 5, 70) {
		t.Error("only the second of these sent too few")
	}
}
