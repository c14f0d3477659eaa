package gateway

import (
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"time"

	"github.com/placewell/placewell/internal/ledger"
	"github.com/placewell/placewell/internal/relay"
)

// stream is a response that the client sees while its handler runs.
type stream struct {
	to      io.Writer
	upgrade net.Conn // nil unless the connection was taken over
	// kept is a copy for the ledger, while the request has a key and it fits.
	kept *relay.Answer
}

// whole returns the encoded answer of which end is the last part, or nil.
func (s *stream) whole(end *relay.Answer) []byte {
	if s.kept == nil {
		return nil
	}
	s.kept.Body, s.kept.Trailer = append(s.kept.Body, end.Body...), end.Trailer
	return s.kept.Append(nil)
}

// unlessKept forgives a client that has gone, while its retry can get the answer.
func (s *stream) unlessKept(err error) error {
	if s.kept != nil {
		return nil
	}
	return err
}

// client is a request as package relay sees it. Nothing is passed on without a
// lease. Errors of the ResponseController are dropped as in limitReading.
type client request

func (c *client) control() *http.ResponseController { return http.NewResponseController(c.w) }

func (c *client) deadline() time.Time {
	return time.Now().Add(c.pinned.Add(c.match.entry.Timeout).Sub(c.gateway.config.Now()))
}

func (c *client) Body() (io.Reader, func() http.Header) {
	return c.r.Body, func() http.Header {
		dropOwnHeaders(c.r.Trailer)
		return c.r.Trailer
	}
}

func (c *client) begin(status int, header relay.Fields) (int, error) {
	if !c.gateway.leased(c.version) {
		return 0, errLeaseLost
	}
	q := (*request)(c)
	c.gateway.mu.Lock()
	q.limiter.Leave(c.gateway.config.Now(), &q.ticket) // however long it stays open, it is in no queue
	c.gateway.mu.Unlock()
	q.setVersion()
	c.stream = &stream{to: c.w}
	status = q.setHead(status, header)
	q.noteIfOpenEnded(status)
	return status, nil
}

func (c *client) Head(status int, header relay.Fields) error {
	sent, err := c.begin(status, header)
	if err != nil {
		return err
	}
	if c.key != "" {
		c.stream.kept = &relay.Answer{Status: status, Header: header}
		// With a length, the client would have it all before it is stored.
		c.w.Header().Del("Content-Length")
	}
	if c.bodyStreamed && c.r.ProtoMajor == 1 {
		// If the handler leaves some of the body, net/http must not take it for a request.
		c.w.Header().Set("Connection", "close")
		_ = c.control().EnableFullDuplex()
	}
	_ = c.control().SetWriteDeadline(c.deadline())
	c.w.WriteHeader(sent)
	return nil
}

func (c *client) Upgrade(status int, header relay.Fields) (io.Reader, error) {
	status, err := c.begin(status, header)
	if err != nil {
		return nil, err
	}
	conn, buffered, err := c.control().Hijack()
	if err != nil {
		return nil, err
	}
	c.stream.to, c.stream.upgrade = conn, conn
	fmt.Fprintf(buffered, "HTTP/1.1 %03d %s\r\n", status, http.StatusText(status))
	_ = c.w.Header().Write(buffered) // Flush reports any error
	fmt.Fprint(buffered, "\r\n")
	return buffered, errors.Join(conn.SetDeadline(c.deadline()), buffered.Flush())
}

func (c *client) Data(p []byte) error {
	if !c.gateway.leased(c.version) {
		return errLeaseLost
	}
	s := c.stream
	if s.kept != nil {
		if s.kept.Body = append(s.kept.Body, p...); len(s.kept.Body) > ledger.MaxAnswer {
			s.kept = nil
		}
	}
	_, err := s.to.Write(p)
	return s.unlessKept(err)
}

func (c *client) Flush() error {
	if c.stream.upgrade != nil {
		return nil
	}
	return c.stream.unlessKept(c.control().Flush())
}

func (c *client) StopReading() {
	if c.stream != nil && c.stream.upgrade != nil {
		_ = c.stream.upgrade.SetReadDeadline(time.Now())
		return
	}
	if c.r.ProtoMajor == 1 {
		c.w.Header().Set("Connection", "close")
	}
	_ = c.control().SetReadDeadline(time.Now())
}

// endStream finishes a response whose head has gone. The only way left to tell
// the client of a failure is to break it off.
func (q *request) endStream(answer *relay.Answer, err error) {
	switch {
	case err != nil && q.r.Context().Err() == nil:
		q.gateway.warn(q.r, unknown, err)
	case err != nil, answer.Outcome == relay.Done:
		q.outcome = done // it is for the client to say when it has had enough
	case answer.Outcome == relay.Failed:
		q.outcome = failed
	}
	switch {
	case q.stream.upgrade != nil:
		q.stream.upgrade.Close()
	case err != nil || answer.Outcome != relay.Done:
		panic(http.ErrAbortHandler)
	default:
		_, _ = q.w.Write(answer.Body) // fails only if the client has gone
		q.setTrailer(answer.Trailer)
	}
}
