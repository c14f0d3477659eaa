package ledger

import (
	"context"
	"errors"
	"time"

	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/store/kv"
)

// Prolong keeps a chain of redirects, which begins at key, for as long as the record of a request that is claimed now.
// A retry finds that record only through them. Every error is a refusal.
func (l *Ledger) Prolong(ctx context.Context, key kv.Key, chain []Verdict, timeout time.Duration) error {
	for _, redirect := range chain {
		if err := l.rewrite(ctx, key, redirect.found.attempt, l.retention.Longest(timeout)); err != nil {
			return outcome.Refused("keep the idempotency key's redirect: %s", err.Error())
		}
		key = redirect.Next(key)
	}
	return nil
}

// rewrite gives an attempt's record a new life. The write is conditional, so it revives no answer that a new generation has trimmed.
func (l *Ledger) rewrite(ctx context.Context, key kv.Key, attempt uint64, life time.Duration) error {
	r, err := l.store.Get(ctx, key)
	for won := false; err == nil && !won; {
		found, unreadable := decodeEntry(r.Value)
		if unreadable != nil || found.attempt != attempt {
			return errors.New("it has just expired")
		}
		expiry := kv.Expiry{TrimAfter: life, TrimTo: len(r.Value) - len(found.answer), DeleteAfter: life}
		r, won, err = l.store.Swap(ctx, kv.Write{Key: key, If: r.Revision, Value: r.Value, Expiry: expiry})
	}
	return err
}
