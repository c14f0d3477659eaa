// Package relay carries one HTTP exchange over one rpc call, between a gateway
// ([Call.Forward]) and the process that runs the handler ([Serve]).
//
// An ordinary exchange is one frame each way: the call holds the request, and
// its reply holds the whole [Answer]. The call's stream is used only for a body
// that is large or of unknown length, a response that is flushed or outgrows
// [MaxBuffered], and an upgraded connection. A streamed request body is not
// touched until the handler reads it, so a refused call can go to another process.
package relay

import (
	"errors"
	"fmt"
	"net/http"

	"github.com/placewell/placewell/internal/base/field"
)

// Op is the rpc operation that Serve answers. Those below 16 are kept for relay.
const Op uint16 = 1

// WaitedHeader tells a traced program, as a time.Duration, how long a request was
// in its gateway before it was sent on.
const WaitedHeader = "Placewell-Waited"

// MaxBuffered is the largest response body that is held back until its handler
// returns. Only until then can a failure still replace the response.
const MaxBuffered = 256 << 10

// The formats, each of which is the first byte of what it describes. A node and its
// processes may be different builds, and answers are stored.
const (
	answerFormat  = 1
	requestFormat = 2
)

// Outcome is how a request that ran has ended. The values are stored.
type Outcome uint8

// The outcomes.
const (
	Done    Outcome = iota // the handler's response stands
	Failed                 // it ran in part and has stopped
	Unknown                // it, or a call in it, may have run
	Aborted                // its route is Atomic, and its transaction wrote nothing
)

// Result is a process's verdict on a request that it ran.
type Result struct {
	Outcome Outcome
	// Retryable says that the cause of a failure was a refused call. With Unknown, it says
	// that the runtime ended an open-ended stream, whose client is expected to reconnect.
	Retryable bool
	// Cause may say why the outcome is not Done. It travels in place of a body.
	Cause string
}

// Answer is the end of an exchange.
type Answer struct {
	Result
	// Status is 0 if the outcome is not Done, or if the head was streamed. In that
	// case Body is only the part that was not.
	Status  int
	Header  Fields
	Trailer http.Header
	Body    []byte
}

// Append encodes the answer.
func (a *Answer) Append(b []byte) []byte {
	b = a.Header.append(appendNumber(appendResult(b, a.Result), a.Status))
	return append(a.appendTail(b), a.Cause...)
}

func appendResult(b []byte, r Result) []byte {
	return append(b, answerFormat, byte(r.Outcome), byte(field.Flags(r.Retryable)))
}

func (a *Answer) appendTail(b []byte) []byte {
	return append(appendHeader(b, a.Trailer), a.Body...)
}

// DecodeAnswer reverses Append. The header and the body are parts of b.
func DecodeAnswer(b []byte) (Answer, error) {
	if err := checkFormat(b, answerFormat); err != nil {
		return Answer{}, fmt.Errorf("malformed answer: %w", err)
	}
	d := decoder{Reader: field.Read(b[1:])}
	var a Answer
	var ok bool
	a.Outcome, a.Retryable = Outcome(d.Int(int(Aborted))), d.Int(1) == 1
	a.Status, a.Header, ok = d.head()
	if a.Trailer, a.Body = d.header(), d.Rest(); !ok || d.Failed() {
		return Answer{}, errors.New("malformed answer")
	}
	if a.Outcome != Done {
		a.Cause, a.Body = string(a.Body), nil
	}
	return a, nil
}
