package gateway

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"strings"
	"time"

	"github.com/placewell/placewell/internal/gateway/ledger"
	"github.com/placewell/placewell/internal/transport/relay"
)

// lastWords is how long after its route's timeout a stream of messages may take to tell its outcome.
const lastWords = 2 * time.Second

// stream is a response that the client sees while its handler runs.
type stream struct {
	to      io.Writer
	upgrade net.Conn // nil unless the connection was taken over
	// kept is a copy for the ledger, while the request has a key and it fits.
	kept    *relay.Answer
	backlog backlog // in use only while there is that copy
	// outlivesClient is set if the handler runs on when its client has gone.
	outlivesClient bool

	// protocol is plainHTTP unless the body is made of messages, after any of which it can end in an error.
	protocol protocol
	messages relay.Messages

	// With a key, the client must not have the whole response before it is stored. So the last byte
	// of a declared length is withheld, and so is the head of a response without a body.
	headOnly bool
	owed     int64 // of that length, or -1
	withheld []byte
	// unsent is what is left of a declared length, over HTTP/1 and without a key.
	unsent int64

	chunked bool
	// unframed is the connection of a body that ends where the connection does. Until the response is
	// whole it is set to close with a reset, so that not even this process's death looks like the end.
	unframed *net.TCPConn
}

// whole returns the encoded answer of which end is the last part, or nil.
func (s *stream) whole(end *relay.Answer) []byte {
	if s.kept == nil || !s.headOnly && s.owed >= 0 && s.owed != int64(len(end.Body)) {
		return nil
	}
	s.kept.Body, s.kept.Trailer = append(s.kept.Body, end.Body...), end.Trailer
	return s.kept.Append(nil)
}

// unlessForgiven drops an error of the client's connection, if the request does not depend on that.
func (s *stream) unlessForgiven(err error) error {
	if s.outlivesClient {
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

// Interim leaves the header as it was. Over HTTP/1 it sends only a 100 Continue that was asked for, because
// a proxy may take any other for the answer, and then give the real one to its next client.
func (c *client) Interim(status int, header relay.Fields) error {
	if !c.gateway.leased(c.version) {
		return errLeaseLost
	}
	if !c.r.ProtoAtLeast(1, 1) || c.r.ProtoMajor == 1 && (status != http.StatusContinue || c.header.Joined("Expect") == "") {
		return nil
	}
	final := c.w.Header().Clone()
	clear(c.w.Header())
	withoutOwnHeaders(header.List(nil, nil)).CopyTo(c.w.Header())
	_ = c.control().SetWriteDeadline(c.deadline())
	c.w.WriteHeader(status)
	_ = c.control().SetWriteDeadline(time.Time{})
	c.continued = c.continued || status == http.StatusContinue
	clear(c.w.Header())
	maps.Copy(c.w.Header(), final)
	return nil
}

func (c *client) Body() (io.Reader, func() http.Header) {
	c.shared = true
	if c.spooled != nil {
		return c.spooled.Reader(), func() http.Header { return c.r.Trailer }
	}
	if c.r.ProtoMajor == 1 && c.header.Joined("Expect") != "" && c.stream == nil && !c.continued {
		// net/http would send this from the goroutine that reads, in a race with other interim responses.
		_ = c.Interim(http.StatusContinue, relay.Fields{})
	}
	body := io.Reader(c.r.Body)
	if c.upload != nil {
		body = c.upload
	}
	return body, func() http.Header {
		c.bodyEnded = true
		dropOwnHeaders(c.r.Trailer)
		return c.r.Trailer
	}
}

func (c *client) begin(status int, header relay.Fields) (int, error) {
	if !c.gateway.leased(c.version) {
		return 0, errLeaseLost
	}
	q := (*request)(c)
	q.namesVersion, q.shared = true, true
	if q.narrow {
		limitUnsent(q.r)
	}
	c.stream = &stream{to: c.w, backlog: backlog{to: c.w}, owed: -1}
	status = q.makeHead(status, header)
	q.head.CopyTo(q.w.Header())
	q.noteIfOpenEnded(status)
	q.endTurn()
	return status, nil
}

func (c *client) Head(status int, header relay.Fields) error {
	sent, err := c.begin(status, header)
	if err != nil {
		return err
	}
	s, length := c.stream, relay.DeclaredLength(c.w.Header())
	headOnly := length == 0 || c.r.Method == http.MethodHead || !relay.BodyAllowed(status)
	if c.key != "" {
		s.kept, s.headOnly, s.owed = &relay.Answer{Status: status, Header: header}, headOnly, length
		s.outlivesClient = !c.openEnded
		c.w.Header().Set(HeadDigestHeader, headDigest(status, header))
	} else if c.r.ProtoMajor == 1 && (headOnly || length >= 0) {
		// The client may have all of it while the handler runs on, and a proxy would then queue another request behind it.
		c.w.Header().Set("Connection", "close")
		s.unsent = length
		c.departure.answered.Store(headOnly && c.r.Method != http.MethodHead) // The handler of a HEAD may be that of an endless stream.
	}
	if !headOnly && length < 0 {
		s.protocol = (*request)(c).streamProtocol(status)
	}
	// A handler may not turn chunking off, since a proxy passes a reset on as a clean end.
	if c.w.Header().Get("Transfer-Encoding") == "identity" {
		c.w.Header().Del("Transfer-Encoding")
	}
	if !c.r.ProtoAtLeast(1, 1) && length < 0 && !headOnly {
		if s.unframed = socketOf(c.r); s.unframed != nil {
			_ = s.unframed.SetLinger(0) // fails only if it is closed
		}
	}
	if c.bodyStreamed && c.r.ProtoMajor == 1 {
		// If the handler leaves some of the body, net/http must not take it for a request.
		c.w.Header().Set("Connection", "close")
		_ = c.control().EnableFullDuplex()
	}
	// Node's fetch takes any end of a connection that said "close" for the end of its body. So endStream closes this one if it must.
	// A proxy is still told, since it might otherwise send another client's request just then.
	s.chunked = c.r.ProtoMajor == 1 && c.r.ProtoAtLeast(1, 1) && length < 0 && !headOnly
	if s.chunked && !c.acknowledged && !c.gateway.config.Proxies.trusts(withoutPort(c.r.RemoteAddr)) {
		c.w.Header().Del("Connection")
	}
	deadline := c.deadline()
	if s.protocol != plainHTTP {
		deadline = deadline.Add(lastWords)
	}
	_ = c.control().SetWriteDeadline(deadline)
	c.w.WriteHeader(sent)
	return nil
}

func (c *client) Upgrade(status int, header relay.Fields) (io.Reader, error) {
	if status == http.StatusSwitchingProtocols {
		c.w.Header().Del("Connection") // A leaving gateway has set it.
	}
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
	held := len((*request)(c).bodyRead()) + 2*len(p) // as much again waits behind p, if the client is slow
	if s.kept != nil {
		held += 2 * len(s.kept.Body) // the backlog may hold it too
		if s.kept.Body = append(s.kept.Body, p...); len(s.kept.Body) > ledger.MaxAnswer {
			s.kept = nil
			s.backlog.wait()
		}
	}
	(*request)(c).holdBytes(held)
	if s.unsent > 0 && c.r.Method != http.MethodHead {
		s.unsent -= int64(len(p))
		c.departure.answered.CompareAndSwap(false, s.unsent == 0)
	}
	switch size := int64(len(p)); {
	case s.headOnly || size == 0:
		return nil
	case s.owed < 0:
	case size > s.owed:
		return http.ErrContentLength
	case size == s.owed:
		s.owed, s.withheld, p = 0, []byte{p[size-1]}, p[:size-1]
	default:
		s.owed -= size
	}
	if s.protocol != plainHTTP {
		s.messages.Pass(p, 0)
	}
	if s.kept != nil {
		s.backlog.add(p, false)
		return nil
	}
	_, err := s.to.Write(p)
	return s.unlessForgiven(err)
}

func (c *client) Flush() error {
	// A client follows a redirect as soon as it has the head, and under a key the next hop needs this one stored.
	s := c.stream
	switch {
	case s.upgrade != nil || s.headOnly || s.kept != nil && isRedirect(s.kept.Status):
		return nil
	case s.kept != nil:
		s.backlog.add(nil, true)
		return nil
	}
	return s.unlessForgiven(c.control().Flush())
}

func (c *client) StopReading() {
	if c.stream != nil && c.stream.upgrade != nil {
		_ = c.stream.upgrade.SetReadDeadline(time.Now())
		return
	}
	if c.spooled != nil { // A file's reads end by themselves, and the connection is ready for its next request.
		return
	}
	if c.r.ProtoMajor == 1 {
		c.closeAfterResponse()
	}
	_ = c.control().SetReadDeadline(time.Now())
}

// Closing with bytes unread is a reset, which can overtake the response. A body over its limit
// is the one way to make net/http end the connection gently instead.
func (c *client) closeAfterResponse() {
	_, _ = http.MaxBytesReader(c.w, io.NopCloser(strings.NewReader("x")), 0).Read(make([]byte, 1))
	c.w.Header().Set("Connection", "close")
}

// endStream finishes a response whose head has gone. Unless its protocol has
// words for a failure, the only way left to tell the client is to break it off.
func (q *request) endStream(answer *relay.Answer, err error) {
	if err == nil && answer.Outcome == relay.Done && q.losesTrailer(answer) {
		err = errTrailersDropped
	}
	s, whole := q.stream, err == nil && answer.Outcome == relay.Done
	switch {
	case whole, q.r.Context().Err() != nil:
		q.outcome = done // it is for the client to say when it has had enough
	case err != nil:
		q.gateway.warn(q.r, unknown, err)
	case answer.Outcome == relay.Unknown && answer.Retryable && q.key == "":
		q.outcome = done // Every deploy and move ends such streams, which must not count against a version.
	case answer.Outcome == relay.Failed:
		q.outcome = failed
	}
	if q.outcome != done {
		q.recordBreak(err)
	}
	s.backlog.wait()
	switch {
	case s.upgrade != nil:
		s.upgrade.Close()
	case !whole && s.protocol != plainHTTP && s.messages.Whole():
		n := errUnknown
		if err == nil && answer.Outcome == relay.Failed {
			n = q.failure()
		}
		q.endInError(s.protocol, n)
	case !whole:
		if s.unframed != nil {
			s.unframed.Close() // before TLS can announce a clean end
		}
		panic(http.ErrAbortHandler)
	default:
		// Writes fail only if the client has gone, or is too slow.
		_, _ = q.w.Write(s.withheld)
		_, _ = q.w.Write(answer.Body)
		if s.unframed != nil {
			s.endUnframed(http.NewResponseController(q.w).Flush())
		}
		q.setTrailer(answer.Trailer)
		if s.chunked && q.bodyStreamed && !q.bodyEnded {
			(*client)(q).closeAfterResponse()
		}
	}
}

// endUnframed lets the connection close cleanly, unless the last flush failed.
func (s *stream) endUnframed(flushErr error) {
	if flushErr != nil {
		s.unframed.Close()
	} else {
		_ = s.unframed.SetLinger(-1) // fails only if it is closed
	}
}
