package ledger

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/field"
	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/memory"
	"github.com/placewell/placewell/internal/testing/bubble"
	"github.com/placewell/placewell/internal/transport/relay"
)

// This part of the simulation runs the Ledger itself, with its transactions and retries, in simulated time. One request ends
// in one of the ways that a gateway can end it, while its shard is down for a while, and gateways with wrong clocks retry it.
//
// Invariant: once anybody has been told done, failed or aborted, each later retry is told the same, or is refused.

// An outageShard is down for one span of time, in which its clock stands still. Outside that it loses some requests and replies.
type outageShard struct {
	kv.Store
	seed       uint64
	began      time.Time
	down, back time.Duration

	mu sync.Mutex
	// ended is set once a step has ended the request's transaction.
	ended bool
}

// pendingByOwnClock reports whether the transaction, which began with the simulation, has time left.
func (s *outageShard) pendingByOwnClock() bool {
	now := time.Since(s.began)
	return !s.ended && now-(min(now, s.back)-min(now, s.down)) < kv.MaxTxnTime
}

// call draws a request's fate from its time, so that the order in which goroutines run does not matter.
func (s *outageShard) call(apply func() error) error {
	now := time.Since(s.began)
	switch fate := rand.New(rand.NewPCG(s.seed, uint64(now))).IntN(20); {
	case now == 0: // The request is claimed.
	case s.down <= now && now < s.back, fate == 0:
		return outcome.Refused("no leader")
	case fate == 1:
		return outcome.Unknown("the request was lost")
	case fate == 2:
		_ = apply()
		return outcome.Unknown("the reply was lost")
	}
	return apply()
}

func (s *outageShard) Get(ctx context.Context, key kv.Key) (r kv.Record, err error) {
	err = s.call(func() (err error) {
		r, err = s.Store.Get(ctx, key)
		return err
	})
	return r, err
}

func (s *outageShard) Swap(ctx context.Context, w kv.Write) (r kv.Record, won bool, err error) {
	err = s.call(func() (err error) {
		r, won, err = s.Store.Swap(ctx, w)
		return err
	})
	return r, won && err == nil, err
}

func (s *outageShard) Step(ctx context.Context, w kv.Write, step kv.Step) (answer kv.Answer, err error) {
	err = s.call(func() (err error) {
		s.mu.Lock()
		defer s.mu.Unlock()
		if step.Kind == kv.StepAsk && s.pendingByOwnClock() {
			answer.Value = []byte{byte(kv.Open)}
			return nil
		}
		answer, err = s.Store.Step(ctx, w, step)
		decides := step.Kind == kv.StepCommit || step.Kind == kv.StepDiscard || step.Kind == kv.StepAbort
		s.ended = s.ended || decides && err == nil && answer.Status == kv.OK
		return err
	})
	return answer, err
}

// A slowClock is a store as a gateway sees it whose clock is behind, so that each transaction seems younger.
type slowClock struct {
	kv.Store
	behind time.Duration
}

func (s slowClock) Get(ctx context.Context, key kv.Key) (kv.Record, error) {
	row, err := s.Store.Get(ctx, key)
	if key.Space == kv.TxnSpace && err == nil {
		txn := kv.ReadTxn(new(field.Read(row.Value)))
		txn.Born += uint64(s.behind.Microseconds())
		row.Value = txn.Append(nil)
	}
	return row, err
}

var (
	doneAnswer   = (&relay.Answer{Status: 200, Body: []byte("booked")}).Append(nil)
	failedAnswer = (&relay.Answer{Result: relay.Result{Outcome: relay.Failed}}).Append(nil)
)

// An ending does what a gateway does once the process has replied or is lost. It returns the client's answer, or nil for unknown.
type ending struct {
	name   string
	atomic bool
	end    func(*Ledger, *Attempt) []byte
}

func answerUnless(err error, answer []byte) []byte {
	switch {
	case errors.Is(err, outcome.ErrAborted):
		return abortedAnswer
	case err != nil:
		return nil
	}
	return answer
}

func committing(d *kv.Decision) func(*Ledger, *Attempt) []byte {
	return func(l *Ledger, a *Attempt) []byte {
		var encoded []byte // which is malformed
		if d != nil {
			encoded = AppendDecision(nil, l.store, d)
		}
		return answerUnless(l.Commit(a, encoded, 1, doneAnswer), doneAnswer)
	}
}

func aborting(l *Ledger, a *Attempt) []byte {
	return answerUnless(l.Abort(a, nil, 1, abortedAnswer), abortedAnswer)
}

var endings = []ending{
	{"done", false, func(l *Ledger, a *Attempt) []byte { return answerUnless(l.Settle(a, 1, doneAnswer), doneAnswer) }},
	{"failed", false, func(l *Ledger, a *Attempt) []byte { return answerUnless(l.Settle(a, 1, failedAnswer), failedAnswer) }},
	{"a commit", true, committing(&kv.Decision{})},
	{"an error status", true, committing(&kv.Decision{Discard: true})},
	{"a conflict", true, committing(&kv.Decision{Reads: []kv.Read{{Key: bookingRecord, Mark: 1}}})},
	{"a malformed decision", true, committing(nil)},
	{"an abort", true, aborting},
	{"a lost process", true, func(l *Ledger, a *Attempt) []byte {
		if !l.Recall(a) {
			return nil
		}
		return aborting(l, a)
	}},
	{"a dead gateway", true, func(*Ledger, *Attempt) []byte { return nil }},
}

// A keyHistory is what the clients of one key have been told.
type keyHistory struct {
	mu        sync.Mutex
	final     []byte
	finalAt   time.Time
	violation string
}

// note takes the final answer to a request that was sent at a time, or nil for any other but a refusal.
func (h *keyHistory) note(sent time.Time, answer []byte, told string) {
	h.mu.Lock()
	defer h.mu.Unlock()
	mustAgree := h.final != nil && (answer != nil || sent.After(h.finalAt))
	switch {
	case mustAgree && !bytes.Equal(answer, h.final) && h.violation == "":
		h.violation = fmt.Sprintf("%s, %v after the answer %q", told, time.Since(h.finalAt), h.final)
	case h.final == nil && answer != nil:
		h.final, h.finalAt = answer, time.Now()
	}
}

// simulateEnding returns what the first gateway told its client, and any violation.
func simulateEnding(t *testing.T, seed uint64, e ending) (first []byte, violation string) {
	random := rand.New(rand.NewPCG(seed, 1))
	within := func(d time.Duration) time.Duration { return time.Duration(random.Int64N(int64(d))) }
	work := 1 + within(6*time.Second)
	var history keyHistory
	bubble.Test(t, func(t *testing.T) {
		shard := &outageShard{Store: memory.New(), seed: seed, began: time.Now(), down: 1 + within(work+time.Second)}
		shard.back = shard.down + within(16*time.Second)
		claim := func(l *Ledger) (*Attempt, Verdict, error) {
			a := l.NewAttempt(Key("", "k"), Fingerprint{1}, simLimit)
			if e.atomic {
				a.MakeAtomic()
			}
			return l.ClaimFor(t.Context(), a)
		}
		own, other := New(shard, Retention{}), New(slowClock{shard, within(30 * time.Second)}, Retention{})
		defer own.Close()
		defer other.Close()
		attempt, _, err := claim(own)
		must.Pass(t, err)
		var clients sync.WaitGroup
		clients.Go(func() {
			time.Sleep(work)
			first = e.end(own, attempt)
			history.note(shard.began, first, "the first gateway says otherwise")
		})
		for time.Since(shard.began) < 30*time.Second {
			time.Sleep(within(time.Second))
			sent := time.Now()
			if _, v, err := claim(other); err == nil {
				history.note(sent, v.Answer, fmt.Sprint("a retry finds the key at ", v.Standing))
			}
		}
		clients.Wait()
	})
	if e.atomic && history.final == nil {
		return first, "no retry learnt what became of the transaction"
	}
	return first, history.violation
}

func TestWhatAKeyHasBeenToldNeverGoesBack(t *testing.T) {
	t.Parallel()
	for _, e := range endings {
		answered, runs := 0, max(*seeds/50, 1)
		for seed := *firstSeed; seed < *firstSeed+runs; seed++ {
			first, violation := simulateEnding(t, seed, e)
			if violation != "" {
				t.Errorf("after %s, -seed %d: %s", e.name, seed, violation)
				break
			}
			if first != nil {
				answered++
			}
		}
		t.Logf("%s: the first gateway gave a final answer in %d of %d runs", e.name, answered, runs)
	}
}

func TestSimulationCatchesAnAbortThatIsToldBeforeItIsStored(t *testing.T) {
	t.Parallel()
	hasty := ending{"a hasty abort", true, func(l *Ledger, a *Attempt) []byte {
		aborting(l, a)
		return abortedAnswer
	}}
	for seed := range uint64(200) {
		if _, violation := simulateEnding(t, seed, hasty); violation != "" {
			t.Logf("seed %d: %s", seed, violation)
			return
		}
	}
	t.Error("it was not caught")
}

func TestAnAbortedKeyKeepsItsAnswerFromTheEndOfItsRequest(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		book := New(memory.New(), Retention{Answers: 2 * time.Second})
		defer book.Close()
		attempt, _, err := begin(t.Context(), book, Fingerprint{1})
		must.Pass(t, err)
		time.Sleep(1500 * time.Millisecond)
		told := committing(&kv.Decision{Reads: []kv.Read{{Key: bookingRecord, Mark: 1}}})(book, attempt)
		time.Sleep(1500 * time.Millisecond)
		if _, v, _ := begin(t.Context(), book, Fingerprint{1}); !bytes.Equal(told, abortedAnswer) || !bytes.Equal(v.Answer, told) {
			t.Errorf("the conflict was told as %q, and its retry finds the key at %d", told, v.Standing)
		}
	})
}
