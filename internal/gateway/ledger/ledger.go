// Package ledger makes a request with an idempotency key run at most once, at
// however many gateways it arrives. A gateway claims the key in the store before
// anything runs, and stores the answer before the client sees it: two conditional
// writes in all, or three if callers have their own keys. Keys outlive versions.
//
// The decisions are in Attempt, which a simulation drives. Ledger adds the store,
// the clock and the retries.
package ledger

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/placewell/placewell/internal/base/lifetime"
	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/base/sleep"
	"github.com/placewell/placewell/internal/store/kv"
)

const (
	// MaxAnswer is the size of the largest answer that is stored.
	MaxAnswer = 512 << 10

	// storeRetryTimeout is how long a claim or an answer is tried while the store fails.
	storeRetryTimeout = 10 * time.Second
	// A release holds up its refusal for releaseWait, and then goes on behind it
	// for releaseRetryTimeout, unless maxReleases others already do.
	releaseWait         = time.Second
	releaseRetryTimeout = time.Minute
	maxReleases         = 4096
	// slowWrite is how long a write runs before its time limit gets a timer.
	slowWrite = 500 * time.Millisecond
)

// Retention says how long the ledger remembers, from the end of a request.
type Retention struct {
	// Answers is how long a retry gets the answer.
	Answers time.Duration
	// Keys is how long a retry is told that it has no answer, rather than run.
	Keys time.Duration
}

// DefaultRetention fills in what a Retention leaves at zero.
var DefaultRetention = Retention{Answers: 10 * time.Minute, Keys: 6 * time.Hour}

func (r Retention) withDefaults() Retention {
	r.Answers = cmp.Or(r.Answers, DefaultRetention.Answers)
	r.Keys = max(cmp.Or(r.Keys, DefaultRetention.Keys), r.Answers)
	return r
}

// Ledger is one gateway's access to the ledger.
type Ledger struct {
	store     kv.Store
	poster    kv.Poster // store, or nil if that cannot post
	retention Retention
	life      lifetime.Context // ends with Close
	slow      lifetime.SlowList
	// withholding is set by WithholdAnswers.
	withholding atomic.Bool

	mu       sync.Mutex
	releases int
	behind   sync.WaitGroup
}

// New returns a ledger that is kept in store.
func New(store kv.Store, keep Retention) *Ledger {
	poster, _ := store.(kv.Poster)
	return &Ledger{store: store, poster: poster, retention: keep.withDefaults(), slow: lifetime.SlowList{Delay: slowWrite}}
}

// Close gives up the writes that are still being tried.
func (l *Ledger) Close() {
	l.mu.Lock()
	l.life.Cancel()
	l.mu.Unlock()
	l.behind.Wait()
}

// Admit returns nil once a request of the given priority may use the keys. Its error is a refusal, and nothing has been written.
func (l *Ledger) Admit(ctx context.Context, priority int, keys ...kv.Key) error {
	return kv.Admit(ctx, l.store, kv.Priority(priority), keys...)
}

// Bind gives a key, whose record is Key("", key), to the callers of a header, unless it belongs to others. If the scope is
// OwnCallers, it stays so for as long as the record of a request that is claimed now.
// If the key was free, Bind also returns a reservation, which is for Release if the request runs nothing.
func (l *Ledger) Bind(ctx context.Context, key kv.Key, header string, timeout time.Duration) (_ Scope, reservation *Attempt, _ error) {
	a := newBinding(key, header, rand.Uint64(), l.retention.Longest(timeout))
	switch err := l.writeUntilDecided(ctx, a, storeRetryTimeout); {
	case err != nil:
		return OwnCallers, nil, err
	case !a.reached:
		return a.verdict.scope(header), nil, nil
	case a.goal.state == reserved:
		return OwnCallers, a, nil
	}
	return OwnCallers, nil, nil
}

// ScopeOf is Bind for a request that will claim nothing.
func (l *Ledger) ScopeOf(ctx context.Context, key, header string) (Scope, error) {
	r, err := l.store.Get(ctx, Key("", key))
	return judge(r, Fingerprint{}).scope(header), err
}

// Claim tries to take key for a request that will end within timeout. If the
// standing is Claimed, the caller must end the attempt with Settle or Release.
// Every error is a refusal.
func (l *Ledger) Claim(ctx context.Context, key kv.Key, fingerprint Fingerprint, timeout time.Duration) (*Attempt, Verdict, error) {
	return l.ClaimFor(ctx, l.NewAttempt(key, fingerprint, timeout))
}

// NewAttempt is the first half of Claim, and writes nothing.
func (l *Ledger) NewAttempt(key kv.Key, fingerprint Fingerprint, timeout time.Duration) *Attempt {
	return newAttempt(key, fingerprint, rand.Uint64(), timeout+storeRetryTimeout, l.retention)
}

// ClaimFor is the second half of Claim.
func (l *Ledger) ClaimFor(ctx context.Context, a *Attempt) (*Attempt, Verdict, error) {
	err := l.writeUntilDecided(ctx, a, storeRetryTimeout)
	var open bool
	if err == nil {
		open, err = abortIfOverdue(ctx, l.store, a.key, a.verdict.found)
	}
	if open {
		a.verdict = a.verdict.stillRunning(a.goal.fingerprint)
	} else if err == nil {
		a.verdict, err = l.unlessWithheld(conclude(ctx, l.store, a.key, a.verdict, a.goal.fingerprint))
	}
	if err != nil {
		l.Release(a)
		if errors.Is(err, kv.ErrBusy) {
			return nil, Verdict{}, kv.ErrBusy
		}
		return nil, Verdict{}, outcome.Refused("claim the idempotency key: %s", err.Error())
	}
	return a, a.verdict, nil
}

// Look says what is known of key, without claiming it.
func (l *Ledger) Look(ctx context.Context, key kv.Key, fingerprint Fingerprint) (Verdict, error) {
	r, err := l.store.Get(ctx, key)
	if err != nil {
		return Verdict{}, err
	}
	return l.unlessWithheld(conclude(ctx, l.store, key, judge(r, fingerprint), fingerprint))
}

// holderOf reads whose an attempt's key is. No commit changes that, so it waits for none.
func (l *Ledger) holderOf(a *Attempt) (Verdict, error) {
	ctx := l.newWriteContext(&l.life, storeRetryTimeout)
	defer ctx.finish()
	for backoff := newBackoff(); ; {
		r, err := kv.Peek(ctx, l.store, a.key)
		if err == nil || !sleep.For(ctx, backoff.Next()) {
			return judge(r, a.goal.fingerprint), err
		}
	}
}

// Settle records that version ran the request. If answer is empty or over
// MaxAnswer, retries are told Unknown. After an error they may be too. No error
// is a refusal, since the request has run. The links of a redirect are kept for as
// long as its key, and let the gateway tell which request may follow it.
func (l *Ledger) Settle(a *Attempt, version uint64, answer []byte, links ...Digest) error {
	if len(answer) > MaxAnswer {
		answer = nil
	}
	limit := max(storeRetryTimeout, time.Duration(a.goal.number)) // A store that is only busy gets as long as the claim did.
	a.settle(version, answer, links...)
	if err := l.writeUntilDecided(&l.life, a, limit); err != nil {
		return outcome.Unknown("store the answer: %s", err.Error())
	}
	if !a.reached {
		return outcome.Unknown("the claim on the idempotency key has expired, or the store has lost writes since it was made")
	}
	return nil
}

// Release frees the key of an attempt that ran nothing. If the store stays out of
// reach, the key reads as Running and then as Unknown. The attempt may be nil.
func (l *Ledger) Release(a *Attempt) {
	if a == nil || !a.placed {
		return
	}
	a.release()
	l.endBehind(releaseWait, func(limit time.Duration) {
		_ = l.writeUntilDecided(&l.life, a, limit) // nobody is left to tell
	})
}

// endBehind waits for a write that ends an attempt, and then lets it go on for its limit.
func (l *Ledger) endBehind(wait time.Duration, write func(limit time.Duration)) {
	done := make(chan struct{})
	l.mu.Lock()
	if l.life.Err() != nil {
		l.mu.Unlock()
		return
	}
	limit := releaseRetryTimeout
	l.releases++
	if l.releases > maxReleases {
		limit = releaseWait
	}
	l.behind.Go(func() {
		defer close(done)
		write(limit)
		l.mu.Lock()
		defer l.mu.Unlock()
		l.releases--
	})
	l.mu.Unlock()
	select {
	case <-done:
	case <-time.After(wait):
	}
}

// writeContext bounds the writes toward one goal.
type writeContext struct {
	lifetime.Timeout
	toParent lifetime.Link
	priority kv.Priority
}

// Value implements context.Context.
func (c *writeContext) Value(key any) any {
	if key == (kv.PriorityKey{}) {
		return c.priority.Value()
	}
	return c.Timeout.Value(key)
}

var writeContexts = sync.Pool{New: func() any { return new(writeContext) }}

func (c *writeContext) finish() {
	parted := c.toParent.Break()
	if c.Finish() && parted {
		*c = writeContext{}
		writeContexts.Put(c)
	}
}

func (l *Ledger) newWriteContext(parent context.Context, limit time.Duration) *writeContext {
	ctx, now := writeContexts.Get().(*writeContext), time.Now()
	if deadline, ok := parent.Deadline(); ok {
		limit = min(limit, deadline.Sub(now))
	}
	ctx.Start(&l.slow, now, limit)
	ctx.Follow(parent, &ctx.toParent)
	return ctx
}

func newBackoff() sleep.Backoff {
	return sleep.Backoff{First: 5 * time.Millisecond, Longest: time.Second}
}

// writeUntilDecided writes until the attempt's goal is decided, or limit has passed. An answer is given up sooner if the store fails.
func (l *Ledger) writeUntilDecided(parent context.Context, a *Attempt, limit time.Duration) error {
	ctx := l.newWriteContext(parent, limit)
	defer ctx.finish()
	ctx.priority = kv.Priority(a.Priority)
	backoff := newBackoff()
	deadline, _ := ctx.Deadline()
	for {
		r, won, err := a.write(ctx, l.store)
		switch {
		case a.observe(r, won, err):
			return nil
		case err == nil:
			continue
		case errors.Is(err, kv.ErrInvalid), errors.Is(err, outcome.ErrRefused) && !a.placed:
			return err
		case a.goal.state == settled && !errors.Is(err, kv.ErrBusy) && limit-time.Until(deadline) >= storeRetryTimeout:
			return err
		}
		if !sleep.For(ctx, backoff.Next()) {
			return err
		}
	}
}
