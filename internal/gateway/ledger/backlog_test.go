package ledger

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/base/sleep"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/memory"
	"github.com/placewell/placewell/internal/testing/bubble"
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
		must.Pass(t, book.Settle(attempt, 1, []byte("answer")))
		time.Sleep(2 * timeout)
		if verdict := must.Have(book.Look(t.Context(), key, Fingerprint{}))(t); string(verdict.Answer) != "answer" {
			t.Error("a retry gets no answer, though the gateway and the store are well")
		}
	})
}

// A refusingStore refuses every write until a given time.
type refusingStore struct {
	kv.Store
	until   time.Time
	refusal error
}

func (s *refusingStore) Swap(ctx context.Context, w kv.Write) (kv.Record, bool, error) {
	if time.Now().Before(s.until) {
		return kv.Record{}, false, s.refusal
	}
	return s.Store.Swap(ctx, w)
}

func TestABusyStoreRefusesAClaimButNeverAnAnswer(t *testing.T) {
	for _, c := range []struct {
		refusal error
		lasts   time.Duration
		stored  bool
	}{{kv.ErrBusy, 20 * time.Second, true}, {kv.ErrBusy, time.Hour, false}, {outcome.ErrRefused, 20 * time.Second, false}} {
		bubble.Test(t, func(t *testing.T) {
			store := &refusingStore{Store: memory.New(), refusal: c.refusal}
			book := New(store, Retention{})
			defer book.Close()
			attempt, _, err := book.Claim(t.Context(), Key("", "first"), Fingerprint{}, 30*time.Second)
			must.Pass(t, err)
			store.until = time.Now().Add(c.lasts)
			_, _, err = book.Claim(t.Context(), Key("", "second"), Fingerprint{}, 30*time.Second)
			if !errors.Is(err, outcome.ErrRefused) || errors.Is(err, kv.ErrBusy) != errors.Is(c.refusal, kv.ErrBusy) {
				t.Errorf("%+v: a claim ended with %v", c, err)
			}
			err = book.Settle(attempt, 1, []byte("answer"))
			if (err == nil) != c.stored || errors.Is(err, outcome.ErrRefused) || errors.Is(err, kv.ErrBusy) {
				t.Errorf("%+v: an answer ended with %v", c, err)
			}
		})
	}
}
