package client

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
)

// makeRepeatable takes over the request's body, and sees that GetBody can replace it. The trailer is the caller's own,
// which may be filled in as the body is read.
//
// The caller's GetBody serves only to repeat a body that is too large to keep. Middleware may have replaced Body alone,
// and an answer is resumed after RoundTrip has returned, when the caller may have released or reused its memory.
func (x *exchange) makeRepeatable(trailer http.Header) error {
	r := x.request
	if r.Body == nil || r.Body == http.NoBody {
		r.GetBody = nil
		return checkLength(r, 0)
	}
	body, err := io.ReadAll(io.LimitReader(r.Body, maxBody+1))
	x.subject.body = body[:min(len(body), partedBytes)]
	if err == nil && len(body) > maxBody && r.GetBody != nil && len(trailer) == 0 {
		x.unsent = struct {
			io.Reader
			io.Closer
		}{io.MultiReader(bytes.NewReader(body), r.Body), r.Body}
		return nil
	}
	r.Body.Close()
	switch {
	case err != nil:
		return fmt.Errorf("reading the request's body: %w", err)
	case len(body) > maxBody:
		return fmt.Errorf("the request's body is over %d bytes, so it cannot be sent again", maxBody)
	}
	if err := checkLength(r, len(body)); err != nil {
		return err
	}
	r.Trailer = trailer.Clone()
	if len(trailer) == 0 { // HTTP/1 sends no trailer after a body of declared length.
		r.ContentLength = int64(len(body))
	}
	r.GetBody = func() (io.ReadCloser, error) { return io.NopCloser(bytes.NewReader(body)), nil }
	return nil
}

// checkLength refuses a body that is not of its declared length, as when its source has ended early.
func checkLength(r *http.Request, length int) error {
	if r.ContentLength > 0 && r.ContentLength != int64(length) {
		return fmt.Errorf("the request's ContentLength is %d, but its body has %d bytes", r.ContentLength, length)
	}
	return nil
}
