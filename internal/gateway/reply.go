package gateway

import (
	"errors"
	"net/http"
	"strconv"
	"time"

	"github.com/placewell/placewell/internal/cluster/outcome"
	"github.com/placewell/placewell/internal/transport/relay"
)

// deliver ends a request that was given to its version.
func (q *request) deliver(answer *relay.Answer, err error) {
	if err == nil && !q.gateway.leased(q.version) {
		err = errLeaseLost
	}
	switch {
	case q.stream != nil:
		q.endStream(answer, err)
	case errors.Is(err, outcome.ErrRefused):
		q.fail(errNoProcess, err)
	case err != nil:
		q.setVersion()
		q.fail(errUnknown, err)
	default:
		q.setVersion()
		q.write(answer)
	}
}

func (q *request) setVersion() { q.w.Header()[VersionHeader] = q.version.inHeader }

// write sends a whole answer.
func (q *request) write(answer *relay.Answer) {
	switch {
	case answer.Outcome == relay.Failed:
		n := errFailed.because(answer.Cause)
		if answer.Retryable {
			n.retryable = "true"
		}
		q.tell(n)
	case answer.Outcome != relay.Done || answer.Status == 0:
		q.tell(errUnknown.because(answer.Cause))
	default:
		q.outcome = done
		// A small response fits the socket's buffer, and is spared the timer.
		if len(answer.Body) > 4<<10 {
			q.holdAnswer(len(answer.Body))
			_ = http.NewResponseController(q.w).SetWriteDeadline(time.Now().Add(clientTimeout)) // as in limitReading
		}
		status := q.setHead(answer.Status, answer.Header)
		if h := q.w.Header(); !q.r.ProtoAtLeast(1, 1) && len(answer.Body) > 0 && relay.DeclaredLength(h) < 0 {
			// HTTP/1.0 has no other way to tell a whole body from one that was cut off.
			h.Set("Content-Length", strconv.Itoa(len(answer.Body)))
		}
		q.w.WriteHeader(status)
		_, _ = q.w.Write(answer.Body) // fails only if the client has gone
		q.setTrailer(answer.Trailer)
	}
}

// setHead adopts a handler's header, and returns the status to send. Proxies send
// a request again after a 503, so a handler's own is never passed on.
func (q *request) setHead(status int, header relay.Fields) int {
	h := q.adoptHeader(header)
	h[OutcomeHeader] = outcomeNames[done : done+1 : done+1]
	q.shareAnswer(h)
	if status == http.StatusServiceUnavailable {
		h.Set(HandlerStatusHeader, strconv.Itoa(status))
		status = http.StatusInternalServerError
	}
	if q.status = status; status >= http.StatusInternalServerError {
		q.recordStatus()
	}
	return status
}

func (q *request) adoptHeader(header relay.Fields) http.Header {
	h := q.w.Header()
	for name, values := range header.All {
		if !isOwnHeader(name) {
			h[name] = values
		}
	}
	return h
}

// setTrailer follows the body.
func (q *request) setTrailer(trailer http.Header) {
	if dropOwnHeaders(trailer); len(trailer) == 0 {
		return
	}
	if q.r.ProtoMajor == 1 {
		// Once the head has gone, a short body is chunked too, and the header may change.
		_ = http.NewResponseController(q.w).Flush() // fails only if the client has gone
	}
	for name, values := range trailer {
		delete(q.w.Header(), name) // net/http would send the head's value again
		q.w.Header()[http.TrailerPrefix+name] = values
	}
}
