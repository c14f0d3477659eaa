package table

import (
	"bytes"
	"context"
	"fmt"
	"runtime/debug"
	"sync"
	"time"

	"github.com/placewell/placewell/internal/base/outcome"
)

// An edit returns the record that should follow old, where nil is no record. It
// must not change old. It may be run many times, and on a guess.
type edit func(old []byte) ([]byte, error)

// An update is one caller's edit on its way to the store.
type update struct {
	ctx  context.Context
	edit edit
	// always makes it write even if the edit changes nothing, so that the store refuses a replaced author.
	always bool
	// origin is as in Charge.
	origin context.Context
	// done is closed when err is final. It is nil while the caller is the writer.
	done chan struct{}
	// seen is set if the record that its writer found last is no guess, and comes
	// from a store operation that began after the caller arrived.
	seen bool

	// mu is held while edit runs, so that it never runs after the caller has left.
	mu sync.Mutex
	// worked is the time that all its runs have taken.
	worked time.Duration
	// changed and err are the result of the latest run.
	changed bool
	err     error
	// ended is set once the caller has its answer or has left.
	ended bool
}

// run applies the edit to value, and reports whether the update is still live.
func (u *update) run(p *pipeline, value []byte) (next []byte, live bool) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.ended {
		return value, false
	}
	began := time.Now()
	next, u.err = guard(u.edit, value)
	took := time.Since(began)
	u.worked += took
	p.runs.Add(1)
	p.edited.Add(int64(took))
	u.changed = u.err == nil && (u.always || !bytes.Equal(next, value))
	if !u.changed {
		next = value
	}
	return next, true
}

// end answers the caller: with err, or if that is nil with the edit's result.
func (u *update) end(err error) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.ended {
		return
	}
	u.ended = true
	if err != nil {
		u.err = err
	}
	if u.done != nil {
		close(u.done)
	}
}

// wait returns the answer, or gives up on it when the caller's context ends.
func (u *update) wait() error {
	select {
	case <-u.done:
		return u.err
	case <-u.ctx.Done():
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.ended {
		return u.err
	}
	u.ended = true
	if u.changed {
		return outcome.Unknown("gave up while the write was under way: %w", u.ctx.Err())
	}
	return outcome.Refused("gave up before the write: %w", u.ctx.Err())
}

// A panicked carries a panic in an edit to the goroutine of its caller. Like any
// result it counts only once the record that caused it is confirmed.
type panicked struct {
	value any
	stack []byte
}

func (p *panicked) Error() string {
	return fmt.Sprintf("%v\n\nin an update function or a conversion:\n%s", p.value, p.stack)
}

func (p *panicked) Unwrap() error {
	err, _ := p.value.(error)
	return err
}

func guard(edit edit, old []byte) (next []byte, err error) {
	defer func() {
		if value := recover(); value != nil {
			err = &panicked{value, debug.Stack()}
		}
	}()
	return edit(old)
}
