package gateway

import (
	"io"
	"net/http"
	"strings"

	"github.com/placewell/placewell/internal/route"
	"github.com/placewell/placewell/internal/transport/header"
)

// The headers that the gateway sets. No client or handler can.
const (
	headerPrefix          = "Placewell-"
	OutcomeHeader         = headerPrefix + "Outcome"
	VersionHeader         = headerPrefix + "Version"
	OriginalVersionHeader = headerPrefix + "Original-Version"
	RetryableHeader       = headerPrefix + "Retryable"
	MismatchHeader        = headerPrefix + "Mismatch"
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
	differs   string // the value of MismatchHeader, if any
	cause     string // follows the text, if the program tells causes
	peer      string // the machine that gave no answer, for the operator
}

func (n notice) because(cause string) notice {
	n.cause = cause
	return n
}

func refusal(why string) notice {
	return notice{outcome: refused, status: http.StatusServiceUnavailable, text: why + "; this attempt ran nothing, so send it again unchanged"}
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
		text: "a request with this key may have run, and there is no answer to give; under another key it could run twice",
	}
	errRunning = notice{
		outcome: running, status: http.StatusConflict,
		text: "the first request with this key is still running; send it again later, unchanged",
	}
	// Either mismatch may meet a retry of a request that has finished, so neither suggests another key.
	errOtherRequest = notice{
		outcome: mismatch, status: http.StatusUnprocessableEntity, differs: "request",
		text: "this key was used with another method, URL or body, and that request may have run; " +
			"to retry it, send it unchanged: under another key it could run twice",
	}
	errOtherCredentials = notice{
		outcome: mismatch, status: http.StatusUnprocessableEntity, differs: "credentials",
		text: "a request with this key may have run, and its answer goes only to a retry with the same credentials and headers; " +
			"if it was yours, send it as it first was, or check its effect: under another key it could run twice",
	}
)

// tell writes a notice in answer to a request with the given header.
func tell(w http.ResponseWriter, asked header.List, n notice) {
	h := w.Header()
	h.Set(OutcomeHeader, n.outcome.String())
	if n.retryable != "" {
		h.Set(RetryableHeader, n.retryable)
	}
	if n.differs != "" {
		h.Set(MismatchHeader, n.differs)
	}
	if n.status == http.StatusServiceUnavailable || n.outcome == running {
		h.Set("Retry-After", "1")
	}
	if kind := asked.Values("Content-Type"); len(kind) > 0 && strings.HasPrefix(kind[0], "application/grpc") {
		code := grpcCodes[n.outcome]
		if n.retryable == "false" {
			code = grpcCodes[mismatch]
		}
		h.Set("Content-Type", kind[0])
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
	q.outcome, q.status = n.outcome, n.status
	q.recordNotice(n)
	if stranger := q.shareNotice(); stranger || q.version == nil || !q.version.tellsCauses {
		n.cause = ""
	}
	// A read that was interrupted cancels the context of an HTTP/1 connection for
	// good, and so would fail every later request on it.
	if q.r.ProtoMajor == 1 && q.r.Context().Err() != nil {
		q.w.Header().Set("Connection", "close")
	}
	q.w.Header().Set(RequestIDHeader, q.id[0])
	if q.namesVersion {
		q.w.Header()[VersionHeader] = q.version.inHeader
	}
	tell(q.w, q.header, n)
}

func (q *request) fail(n notice, cause error) {
	if q.r.Context().Err() == nil {
		q.gateway.warn(q.r, n.outcome, cause)
	}
	n.peer = route.MachineOf(cause)
	q.tell(n.because(cause.Error()))
}
