package client

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"hash"
	"io"
	"net/http"
	"sync"
)

// plainBody is the body of any answer that cannot be resumed.
type plainBody struct {
	io.ReadCloser
	exchange *exchange
}

// Read keeps the context's cause, which may be the outcome of another request, from saying that this one did nothing.
func (b plainBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	if errors.Is(err, ErrRefused) || errors.Is(err, ErrAborted) {
		b.exchange.doubt = true
		err = b.exchange.failure(err)
	}
	return n, err
}

// resumingBody is the body of an answer that the ledger keeps. If it breaks off,
// it goes on with the same bytes from a replay.
type resumingBody struct {
	*exchange
	first *http.Response // which the caller has
	read  int64
	sum   hash.Hash // of what has been read
	// replay is the response that body belongs to, unless that is the first.
	replay *http.Response
	err    error // once set, it is all that Read returns

	// mu lets Close interrupt a Read, as with any response.
	mu     sync.Mutex
	body   io.ReadCloser
	closed bool
}

func (b *resumingBody) Read(p []byte) (int, error) {
	for b.err == nil {
		n, err := b.body.Read(p)
		b.read += int64(n)
		b.sum.Write(p[:n])
		if err == io.EOF && b.replay != nil {
			b.first.Trailer = b.replay.Trailer
		}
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
		if !b.sameHead(replay) {
			cause = errors.New("the request is now answered " + replay.Status)
			break
		}
		again := sha256.New()
		if _, cause = io.CopyN(again, replay.Body, b.read); cause != nil && !errors.Is(cause, io.EOF) {
			continue
		}
		if !bytes.Equal(again.Sum(nil), b.sum.Sum(nil)) {
			cause = errors.New("the request now has another answer")
			break
		}
		b.replay = replay
		return nil
	}
	return b.failure(fmt.Errorf("the answer broke off: %w", cause))
}

// sameHead reports whether a response replays the first. The program may have settled the key with another answer.
func (b *resumingBody) sameHead(replay *http.Response) bool {
	const headDigest = "Placewell-Head-Digest" // which a gateway gives with each keyed stream and each replay
	was, is := b.first.Header.Get(headDigest), replay.Header.Get(headDigest)
	return outcomeOf(replay) == "done" && replay.Header.Get("Placewell-Original-Version") != "" &&
		replay.StatusCode == b.first.StatusCode && (was == is || was == "" || is == "")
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
