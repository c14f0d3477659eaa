package pace

import (
	"testing"
	"time"

	"github.com/placewell/placewell/internal/testing/bubble"
)

func TestRestFollowsWork(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var r Rester
		r.Rest(1)
		for _, c := range []struct {
			work  time.Duration
			times float64
			want  time.Duration
		}{
			{stint / 2, 4, 0},
			{stint / 2, 4, 4 * stint},
			{stint, 0, 0},
			{time.Second, 3, 6 * stint}, // it was kept from its core, or waited for a disk
		} {
			time.Sleep(c.work)
			began := time.Now()
			if r.Rest(c.times); time.Since(began) != c.want {
				t.Errorf("%+v: it rested for %v", c, time.Since(began))
			}
		}
	})
}
