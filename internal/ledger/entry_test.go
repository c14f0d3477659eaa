package ledger

import (
	"testing"
	"time"

	"github.com/placewell/placewell/internal/kv"
)

// A gateway of v0.4.0 replays whatever is in format 1, by a weaker rule, and takes anything
// else for a request that may have run. It must be able to reuse only a released key.
func TestOnlyATombstoneIsInFormat1(t *testing.T) {
	for name, c := range map[string]struct {
		end    func(*Attempt)
		format byte
	}{
		"a claim":     {func(*Attempt) {}, 2},
		"an answer":   {func(a *Attempt) { a.settle(1, []byte("answer")) }, 2},
		"a redirect":  {func(a *Attempt) { a.settle(1, []byte("answer"), Fingerprint{2}) }, 2},
		"a tombstone": {(*Attempt).release, 1},
	} {
		a := newAttempt(kv.Key{}, Fingerprint{1}, 1, time.Minute, DefaultRetention)
		if c.end(a); a.next().Value[0] != c.format {
			t.Errorf("%s is in format %d, want %d", name, a.next().Value[0], c.format)
		}
	}
}
