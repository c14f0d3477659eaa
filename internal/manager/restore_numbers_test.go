package manager

import (
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/placewell/placewell/internal/cluster/control"
)

func TestRestoresOfAnyBackupsNeverReuseANumber(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		age, last, backups := time.Hour, control.Version(1), []control.Version{1}
		for range 20 {
			age += time.Duration(rapid.IntRange(11, 100_000).Draw(t, "seconds")) * time.Second
			last += control.Version(rapid.IntRange(0, 11).Draw(t, "deploys"))
			backups = append(backups, last)
			next := highestPossible(rapid.SampledFrom(backups).Draw(t, "backup"), age) + 1
			if next <= last {
				t.Fatalf("version %d follows %d", next, last)
			}
			last = next
		}
	})
}
