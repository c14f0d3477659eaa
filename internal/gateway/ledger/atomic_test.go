package ledger

import (
	"bytes"
	"context"
	"errors"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/memory"
	"github.com/placewell/placewell/internal/testing/bubble"
)

// booking is an atomic request that has been claimed, and has written one record.
type booking struct {
	kv.Store
	t       *testing.T
	ledger  *Ledger
	attempt *Attempt
	// lose, if set, makes the outcome of the commit unknown. It says whether the commit arrives.
	lose func() (arrives bool)
	// downUntil is when the store takes steps again.
	downUntil time.Time
}

var bookingRecord = kv.Key{Space: "bookings", Name: "b"}

func (b *booking) Step(ctx context.Context, w kv.Write, step kv.Step) (kv.Answer, error) {
	if time.Now().Before(b.downUntil) {
		return kv.Answer{}, outcome.Refused("no leader")
	}
	if step.Kind != kv.StepCommit || b.lose == nil {
		return b.Store.Step(ctx, w, step)
	}
	if b.lose() {
		must.Have(b.Store.Step(ctx, w, step))(b.t)
	}
	return kv.Answer{}, outcome.Unknown("the connection broke")
}

func withBooking(t *testing.T, test func(*testing.T, *booking)) {
	bubble.Test(t, func(t *testing.T) {
		b := &booking{Store: memory.New(), t: t}
		b.ledger = New(b, Retention{})
		defer b.ledger.Close()
		var err error
		b.attempt, _, err = begin(t.Context(), b.ledger, Fingerprint{1})
		must.Pass(t, err)
		_, _, _, err = b.attempt.txn.Swap(t.Context(), b, kv.Write{Key: bookingRecord, Value: []byte("x")})
		must.Pass(t, err)
		test(t, b)
	})
}

func (b *booking) commit() error {
	return b.ledger.Commit(b.attempt, AppendDecision(nil, b, &kv.Decision{Keys: []kv.Key{bookingRecord}}), 1, []byte("booked"))
}

func (b *booking) retry(fingerprint Fingerprint) Verdict {
	_, verdict, err := begin(b.t.Context(), b.ledger, fingerprint)
	must.Pass(b.t, err)
	return verdict
}

// wantEnd checks that the record, a retry and an operator all agree.
func (b *booking) wantEnd(committed bool) {
	b.t.Helper()
	want := abortedAnswer
	if committed {
		want = []byte("booked")
	}
	for _, v := range append(must.Have(Inspect(b.t.Context(), b, Key("", "k")))(b.t), b.retry(Fingerprint{1})) {
		if v.Standing != Answered || !bytes.Equal(v.Answer, want) {
			b.t.Errorf("the key stands at %d with the answer %q, want %q", v.Standing, v.Answer, want)
		}
	}
	if v := b.retry(Fingerprint{2}); v.Standing != Mismatch {
		b.t.Errorf("another request finds the key at %d", v.Standing)
	}
	if r := must.Have(b.Get(b.t.Context(), bookingRecord))(b.t); (r.Revision != 0) != committed {
		b.t.Errorf("the record is %+v", r)
	}
}

func TestAGatewayThatWakesLateCanNeitherCommitNorFreeAKeyThatWasToldAborted(t *testing.T) {
	t.Parallel()
	for _, wake := range []func(*booking){
		func(b *booking) { b.ledger.Release(b.attempt) },
		func(b *booking) {
			if err := b.commit(); !errors.Is(err, outcome.ErrAborted) {
				b.t.Errorf("the late commit gave %v", err)
			}
		},
	} {
		withBooking(t, func(t *testing.T, b *booking) {
			time.Sleep(kv.MaxTxnTime - time.Second)
			if v := b.retry(Fingerprint{1}); v.Standing != Running {
				t.Errorf("an early retry finds the key at %d", v.Standing)
			}
			time.Sleep(2 * time.Second)
			b.wantEnd(false)
			wake(b)
			b.wantEnd(false)
		})
	}
}

func TestAGatewayFindsOutWhatBecameOfItsCommit(t *testing.T) {
	t.Parallel()
	for arrives, want := range map[bool]error{true: nil, false: outcome.ErrAborted} {
		withBooking(t, func(t *testing.T, b *booking) {
			b.lose = func() bool { return arrives }
			if err := b.commit(); !errors.Is(err, want) {
				t.Errorf("the commit gave %v, want %v", err, want)
			}
			b.wantEnd(arrives)
		})
	}
}

func TestAReleasedAtomicKeyIsFree(t *testing.T) {
	t.Parallel()
	withBooking(t, func(t *testing.T, b *booking) {
		b.ledger.Release(b.attempt)
		if v := b.retry(Fingerprint{1}); v.Standing != Claimed {
			t.Errorf("a retry finds the key at %d", v.Standing)
		}
	})
}

// A store that has lost writes trims every claim at once, as time does here.
func TestAnAtomicClaimThatHasBeenTrimmedProvesNothing(t *testing.T) {
	t.Parallel()
	withBooking(t, func(t *testing.T, b *booking) {
		time.Sleep(2 * DefaultRetention.Answers)
		if v := b.retry(Fingerprint{1}); v.Standing != Unknown {
			t.Errorf("a retry finds the key at %d", v.Standing)
		}
	})
}

func begin(ctx context.Context, l *Ledger, fingerprint Fingerprint) (*Attempt, Verdict, error) {
	attempt := l.NewAttempt(Key("", "k"), fingerprint, 0)
	attempt.MakeAtomic()
	return l.ClaimFor(ctx, attempt)
}

func TestAnAbortIsStoredOnceTheStoreIsBack(t *testing.T) {
	withBooking(t, func(_ *testing.T, b *booking) {
		b.downUntil = time.Now().Add(1500 * time.Millisecond)
		must.Pass(b.t, b.ledger.Abort(b.attempt, AppendDecision(nil, b, &kv.Decision{Keys: []kv.Key{bookingRecord}}), 1, abortedAnswer))
		b.wantEnd(false)
	})
}

// A stoppedShard's clock has stood still, so it finds the transaction pending until someone aborts that.
type stoppedShard struct {
	*booking
	aborted bool
}

func (s *stoppedShard) Step(ctx context.Context, w kv.Write, step kv.Step) (kv.Answer, error) {
	if s.aborted = s.aborted || step.Kind == kv.StepAbort; step.Kind == kv.StepAsk && !s.aborted {
		return kv.Answer{Record: kv.Record{Value: []byte{byte(kv.Open)}}}, nil
	}
	return s.Store.Step(ctx, w, step)
}

func TestAnAbortThatCannotBeStoredIsUnknownUntilTheShardReturns(t *testing.T) {
	withBooking(t, func(t *testing.T, b *booking) {
		b.downUntil = time.Now().Add(time.Hour)
		if err := b.ledger.Abort(b.attempt, nil, 1, abortedAnswer); !errors.Is(err, outcome.ErrUnknown) || errors.Is(err, outcome.ErrRefused) {
			t.Errorf("the abort gave %v", err)
		}
		other := New(&stoppedShard{booking: b}, Retention{})
		defer other.Close()
		if _, v, err := begin(t.Context(), other, Fingerprint{1}); err != nil || v.Standing != Answered || !bytes.Equal(v.Answer, abortedAnswer) {
			t.Errorf("the key stands at %d with the answer %q, %v", v.Standing, v.Answer, err)
		}
	})
}
