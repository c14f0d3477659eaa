package kv

import (
	"context"
	"errors"
	"time"

	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/base/release"
)

// ErrBlocked refuses an operation that has waited for a lock for as long as a shard lets it.
var ErrBlocked = outcome.Refused("a transaction has locked the key")

// Step implements Store.
func (c *Client) Step(ctx context.Context, w Write, s Step) (Answer, error) {
	if err := s.validate(&w); err != nil {
		return Answer{}, err
	}
	return c.send(ctx, w, &s)
}

// send has the owner of w's key answer it.
func (c *Client) send(ctx context.Context, w Write, s *Step) (Answer, error) {
	for {
		checked, err := c.checkPermit(ctx, w.Holder)
		if err != nil {
			return Answer{}, err
		}
		a := c.newAttempts(ctx)
		answer, err := c.atOwner(&a, w.Key.Slot(), func(l *link, epoch uint64) (Answer, error) {
			switch {
			case l.shard >= checked:
				return Answer{}, errUnchecked
			case s == nil:
				return l.write(&a, &Request{Epoch: epoch, Write: w})
			}
			return l.step(&a, &Request{Epoch: epoch, Write: w, Step: s, Waits: a.blocked})
		})
		if a.blocked {
			answer.Waited = time.Since(a.began)
		}
		if !errors.Is(err, errUnchecked) {
			return answer, err
		}
	}
}

func (l *link) step(a *attempts, r *Request) (Answer, error) {
	switch err := l.checkRelease(a); {
	case err != nil:
		return Answer{}, err
	case r.Step.NeedsTicket():
		return l.write(a, r)
	case r.Step.Reads():
		return l.ask(a, OpGet, &r.Instant, r.Append)
	}
	return l.ask(a, OpSwap, &r.Instant, r.Append)
}

// checkRelease refuses a step that the link's server could not parse.
func (l *link) checkRelease(a *attempts) (err error) {
	if waitErr := l.do(a, func(p *path) error {
		if p.conn.Release() < release.Current {
			err = ErrOldFormat
		}
		return nil
	}); waitErr != nil {
		return outcome.Refused("%w", waitErr)
	}
	return err
}
