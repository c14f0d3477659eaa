package gateway

import (
	"errors"
	"io"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/placewell/placewell/internal/ledger"
	"github.com/placewell/placewell/internal/outcome"
	"github.com/placewell/placewell/internal/relay"
)

// The headers that the gateway sets. No client or handler can.
const (
	headerPrefix          = "Placewell-"
	OutcomeHeader         = headerPrefix + "Outcome"
	VersionHeader         = headerPrefix + "Version"
	OriginalVersionHeader = headerPrefix + "Original-Version"
	RetryableHeader       = headerPrefix + "Retryable"
	HandlerStatusHeader   = headerPrefix + "Handler-Status"
)

type outcomeName uint8

const (
	done outcomeName = iota
	refused
	failed
	unknown
	running
	mismatch
)

var outcomeNames = [...]string{"done", "refused", "failed", "unknown", "running", "mismatch"}

func (o outcomeName) String() string { return outcomeNames[o] }

// grpcCodes are the outcomes as gRPC has them. Its clients would read both 503
// and 504 as UNAVAILABLE, which they may send again.
var grpcCodes = [...]string{refused: "14", failed: "13", unknown: "2", running: "10", mismatch: "3"}

// notice is a response that the gateway words itself.
type notice struct {
	outcome   outcomeName
	status    int
	text      string
	retryable string // the value of RetryableHeader, if any
	cause     string // follows the text, if the program tells causes
}

func (n notice) because(cause string) notice {
	n.cause = cause
	return n
}

func refusal(why string) notice {
	return notice{outcome: refused, status: http.StatusServiceUnavailable, text: why + "; nothing ran, so try again"}
}

// rejection is a refusal that trying again will not cure.
func rejection(status int, why string) notice {
	return notice{outcome: refused, status: status, text: why, retryable: "false"}
}

var (
	errNoRight    = refusal("this machine has no lease, or no version to serve")
	errOverloaded = refusal("the service is overloaded")
	errNoLedger   = refusal("the store of idempotency keys cannot be used")
	errNoProcess  = refusal("no process could take the request")
	errFailed     = notice{outcome: failed, status: http.StatusInternalServerError, text: "the request ran in part and has stopped"}
	errUnknown    = notice{outcome: unknown, status: http.StatusGatewayTimeout, text: "the request may have run"}
	errNoAnswer   = notice{
		outcome: unknown, status: http.StatusGatewayTimeout,
		text: "a request with this key may have run, and no answer is kept",
	}
	errRunning  = notice{outcome: running, status: http.StatusConflict, text: "the first request with this key is still running"}
	errMismatch = notice{
		outcome: mismatch, status: http.StatusUnprocessableEntity,
		text: "this key was used for another request, or with other credentials",
	}
)

// tell writes a notice in answer to a request with the given header.
func tell(w http.ResponseWriter, asked http.Header, n notice) {
	h := w.Header()
	h.Set(OutcomeHeader, n.outcome.String())
	if n.retryable != "" {
		h.Set(RetryableHeader, n.retryable)
	}
	if n.status == http.StatusServiceUnavailable || n.outcome == running {
		h.Set("Retry-After", "1")
	}
	if kind := asked.Get("Content-Type"); strings.HasPrefix(kind, "application/grpc") {
		code := grpcCodes[n.outcome]
		if n.retryable == "false" {
			code = grpcCodes[mismatch]
		}
		h.Set("Content-Type", kind)
		h.Set("Grpc-Status", code)
		h.Set("Grpc-Message", n.text)
		return
	}
	h.Set("Content-Type", "text/plain; charset=utf-8")
	w.WriteHeader(n.status)
	if n.cause != "" {
		n.text += "\ncause: " + n.cause
	}
	_, _ = io.WriteString(w, n.text+"\n") // fails only if the client has gone
}

func (q *request) tell(n notice) {
	q.outcome = n.outcome
	if q.version == nil || !q.version.tellsCauses {
		n.cause = ""
	}
	// A read that was interrupted cancels the context of an HTTP/1 connection for
	// good, and so would fail every later request on it.
	if q.r.ProtoMajor == 1 && q.r.Context().Err() != nil {
		q.w.Header().Set("Connection", "close")
	}
	tell(q.w, q.r.Header, n)
}

func (q *request) fail(n notice, cause error) {
	if q.r.Context().Err() == nil {
		q.gateway.warn(q.r, n.outcome, cause)
	}
	q.tell(n.because(cause.Error()))
}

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

// replay answers a request whose key another attempt has used.
func (q *request) replay(verdict ledger.Verdict) {
	if !q.gateway.leased(q.version) {
		q.tell(errNoRight)
		return
	}
	if verdict.Version != 0 {
		q.w.Header().Set(OriginalVersionHeader, strconv.FormatUint(verdict.Version, 10))
	}
	switch answer, err := relay.DecodeAnswer(verdict.Answer); {
	case verdict.Standing == ledger.Running:
		q.tell(errRunning)
	case verdict.Standing == ledger.Mismatch:
		q.tell(errMismatch)
	case err != nil:
		q.tell(errNoAnswer)
	default:
		q.write(&answer)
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
			_ = http.NewResponseController(q.w).SetWriteDeadline(time.Now().Add(clientPatience)) // as in limitReading
		}
		q.setTrailer(answer.Trailer)
		q.w.WriteHeader(q.setHead(answer.Status, answer.Header))
		_, _ = q.w.Write(answer.Body) // fails only if the client has gone
	}
}

// setHead adopts a handler's header, and returns the status to send. Proxies send
// a request again after a 503, so a handler's own is never passed on.
func (q *request) setHead(status int, header relay.Fields) int {
	h := q.w.Header()
	for name, values := range header.All {
		if !isOwnHeader(name) {
			h[name] = values
		}
	}
	h[OutcomeHeader] = outcomeNames[done : done+1 : done+1]
	if status == http.StatusServiceUnavailable {
		h.Set(HandlerStatusHeader, strconv.Itoa(status))
		return http.StatusInternalServerError
	}
	return status
}

func (q *request) setTrailer(trailer http.Header) {
	dropOwnHeaders(trailer)
	for name, values := range trailer {
		q.w.Header()[http.TrailerPrefix+name] = values
	}
}
