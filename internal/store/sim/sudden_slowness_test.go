package sim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/testing/knownbug"
)

// The bookings that are under way as it slows may be lost. Those that come in the next seconds should be refused.
func TestAShardThatIsSuddenlyVerySlowRefusesWhatItCannotCommit(t *testing.T) {
	t.Parallel()
	eachStarvedSeed(t, 1, func(s *starvedStore) {
		s.send(time.Second)
		s.starve(20*time.Millisecond, 0)
		s.send(6 * time.Second)
		s.clients.Wait()
		s.starve(0, 0)
		failed := 0
		for _, r := range s.results {
			if r.err != nil && !errors.Is(r.err, outcome.ErrRefused) {
				failed++
			}
		}
		var wrong error
		if failed > len(s.results)/10 {
			wrong = fmt.Errorf("%d of %d bookings were neither done nor refused", failed, len(s.results))
		}
		knownbug.Expect(s, "slow-shard-aborts-what-it-should-refuse", wrong)
	})
}
