package ledger

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/base/sleep"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/memory"
	"github.com/placewell/placewell/internal/testing/bubble"
	"github.com/placewell/placewell/internal/testing/knownbug"
)

// A backloggedStore is sound, but has other writes to make until a given time.
type backloggedStore struct {
	kv.Store
	until time.Time
}

func (s *backloggedStore) Swap(ctx context.Context, w kv.Write) (kv.Record, bool, error) {
	if wait := time.Until(s.until); wait > 0 && !sleep.For(ctx, wait) {
		return kv.Record{}, false, outcome.Unknown("the write was still in the queue")
	}
	return s.Store.Swap(ctx, w)
}

func TestAnAnswerIsStoredAfterABacklogThatEndsWithinItsClaim(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const timeout, backlog = 30 * time.Second, 15 * time.Second
		store, key := &backloggedStore{Store: memory.New()}, Key("", "k")
		book := New(store, Retention{})
		defer book.Close()
		attempt, _, err := book.Claim(t.Context(), key, Fingerprint{}, timeout)
		must.Pass(t, err)
		store.until = time.Now().Add(backlog)
		err = book.Settle(attempt, 1, []byte("answer"))
		time.Sleep(2 * timeout)
		var wrong error
		if verdict := must.Have(book.Look(t.Context(), key, Fingerprint{}))(t); string(verdict.Answer) != "answer" {
			wrong = fmt.Errorf("a retry gets no answer, though the gateway and the store are well: %w", err)
		}
		knownbug.Expect(t, "burst-of-large-keyed-answers-ends-unknown", wrong)
	})
}
