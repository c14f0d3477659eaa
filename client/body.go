package client

import (
	"errors"
	"fmt"
	"io"
	"sync"
)

// resumingBody is the body of an answer that the ledger keeps. If it breaks off,
// it goes on with the same bytes from a replay.
type resumingBody struct {
	*exchange
	read int64
	err  error // once set, it is all that Read returns

	// mu lets Close interrupt a Read, as with any response.
	mu     sync.Mutex
	body   io.ReadCloser
	closed bool
}

func (b *resumingBody) Read(p []byte) (int, error) {
	for b.err == nil {
		n, err := b.body.Read(p)
		b.read += int64(n)
		if err == nil || err == io.EOF {
			return n, err
		}
		if b.err = b.resume(err); n > 0 {
			return n, b.err
		}
	}
	return 0, b.err
}

// resume replaces the broken body with a replay's, from where it broke off.
func (b *resumingBody) resume(cause error) error {
	b.doubt = true
	for b.replace(b.body) && b.wait(0) == nil {
		replay, err := b.run() //nolint:bodyclose // replace closes it, or keeps it to close later
		if err != nil {
			return err
		}
		if !b.replace(replay.Body) {
			break
		}
		if outcomeOf(replay) != "done" || replay.Header.Get("Placewell-Original-Version") == "" {
			cause = errors.New("the request is now answered " + replay.Status)
			break
		}
		if _, cause = io.CopyN(io.Discard, replay.Body, b.read); cause == nil {
			return nil
		}
	}
	return b.failure(fmt.Errorf("the answer broke off: %w", cause))
}

// replace closes the present body and adopts next, unless b has been closed.
func (b *resumingBody) replace(next io.ReadCloser) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.closed {
		next.Close()
		return false
	}
	b.body.Close()
	b.body = next
	return true
}

func (b *resumingBody) Close() error {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.closed = true
	return b.body.Close()
}
