package gateway

import (
	"errors"
	"net/http"
	"strconv"
	"time"

	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/transport/relay"
)

// deliver ends a request that was given to its version.
func (q *request) deliver(answer *relay.Answer, err error) {
	if err == nil && !q.gateway.leased(q.version) {
		err = errLeaseLost
	}
	if err == nil && q.predatesLoss() {
		err = errWritesLost
	}
	switch {
	case q.stream != nil:
		q.endStream(answer, err)
	case errors.Is(err, outcome.ErrRefused):
		q.fail(errNoProcess, err)
	case err != nil:
		q.namesVersion = true
		q.fail(errUnknown, err)
	default:
		q.namesVersion = true
		q.write(answer)
	}
}

// write sends a whole answer.
func (q *request) write(answer *relay.Answer) {
	switch {
	case answer.Outcome == relay.Failed:
		n := q.failure().because(answer.Cause)
		if answer.Retryable && n.outcome == failed {
			n.retryable = "true"
		}
		q.tell(n)
	case answer.Outcome == relay.Aborted:
		q.tell(q.abortion(answer.Result))
	case answer.Outcome != relay.Done || answer.Status == 0:
		q.tell(errUnknown.because(answer.Cause))
	case q.losesTrailer(answer):
		q.fail(errUnknown.because(errTrailersDropped.Error()), errTrailersDropped)
	default:
		q.writeDone(answer)
	}
}

// failure is the notice for a handler that has failed. It invites a new key, so it does not suit a later hop.
func (q *request) failure() notice {
	if q.laterHop {
		return errFailedHop
	}
	return errFailed
}

func (q *request) writeDone(answer *relay.Answer) {
	q.outcome = done
	if answer.Status == http.StatusServiceUnavailable && protocolOf(q.r, q.header) == connectUnary {
		answer = withoutConnectCode(answer)
	}
	// A small response fits the socket's buffer, and is spared the timer.
	if len(answer.Body) > 4<<10 {
		q.holdAnswer(len(answer.Body))
		_ = http.NewResponseController(q.w).SetWriteDeadline(time.Now().Add(clientTimeout)) // as in limitReading
	}
	status := q.makeHead(answer.Status, answer.Header)
	if q.lane != nil && len(answer.Trailer) == 0 && q.lane.Respond(status, q.head, answer.Body) {
		return
	}
	h := q.w.Header()
	q.head.CopyTo(h)
	if !q.r.ProtoAtLeast(1, 1) && len(answer.Body) > 0 && relay.DeclaredLength(h) < 0 {
		// HTTP/1.0 has no other way to tell a whole body from one that was cut off.
		h.Set("Content-Length", strconv.Itoa(len(answer.Body)))
	}
	q.announceClose()
	q.w.WriteHeader(status)
	_, _ = q.w.Write(answer.Body) // fails only if the client has gone
	q.setTrailer(answer.Trailer)
}

// statusToSend replaces a handler's status if it says that the request has not run. Proxies send a request again
// after a 503, and clients after a 408, 417 or 421. The last three do a read or a keyed request no harm.
func (q *request) statusToSend(status int) int {
	switch status {
	case http.StatusServiceUnavailable:
		return http.StatusInternalServerError
	case http.StatusRequestTimeout, http.StatusExpectationFailed, http.StatusMisdirectedRequest:
		if q.key == "" && q.r.Method != http.MethodGet && q.r.Method != http.MethodHead {
			return http.StatusBadRequest
		}
	}
	return status
}

// makeHead sets head from a handler's header, and returns the status to send. Clients send
// a request again after gRPC's UNAVAILABLE, so a handler's own is never passed on.
func (q *request) makeHead(status int, fields relay.Fields) int {
	q.head = withoutOwnHeaders(fields.List(q.head, q.headValues))
	q.head = q.head.Set(OutcomeHeader, outcomeNames[done:done+1:done+1]).Set(RequestIDHeader, q.id[:])
	if q.namesVersion {
		q.head = q.head.Set(VersionHeader, q.version.inHeader)
	}
	q.shareAnswer()
	if sent := q.statusToSend(status); sent != status {
		q.head = q.head.Set(HandlerStatusHeader, []string{strconv.Itoa(status)})
		status = sent
	}
	code := q.head.Values("Grpc-Status")
	q.noteGRPCStatus(code)
	if isUnavailable(code) {
		q.head = q.head.Without(grpcDetails).Set("Grpc-Status", []string{grpcCodes[unknown]}).Set(HandlerStatusHeader, []string{grpcCodes[refused]})
	}
	if status != http.StatusSwitchingProtocols && q.w.Header()["Connection"] != nil {
		q.head = q.head.Without("Connection") // It would replace the gateway's own.
	}
	q.status = status
	if status >= http.StatusInternalServerError {
		q.recordStatus()
	}
	return status
}

// setTrailer follows the body.
func (q *request) setTrailer(trailer http.Header) {
	if dropOwnHeaders(trailer); len(trailer) == 0 {
		return
	}
	q.noteGRPCStatus(trailer["Grpc-Status"])
	if isUnavailable(trailer["Grpc-Status"]) {
		delete(trailer, grpcDetails)
		delete(q.w.Header(), http.TrailerPrefix+grpcDetails)
		trailer["Grpc-Status"], trailer[HandlerStatusHeader] = []string{grpcCodes[unknown]}, []string{grpcCodes[refused]}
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
