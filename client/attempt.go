package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"strconv"
	"strings"
	"sync/atomic"
	"time"
)

// attempt is how one attempt ended: with the final answer, or with a cause.
type attempt struct {
	answer *http.Response
	cause  error
	// again says that another attempt is safe, and may do better.
	again      bool
	retryAfter time.Duration
	// saturated says that the gateway is overloaded.
	saturated bool
}

// attempt calls the base once. Go's transport resends a request that has a key, or
// is harmless, when a reused connection breaks, and reports only the last send. That
// is safe until the key may expire, but a refusal of it says nothing of those before. So connections are counted.
func (x *exchange) attempt() attempt {
	var sought, got atomic.Int32
	lastSend, doubt := x.lastSend(), x.doubt
	if cause := context.Cause(x.request.Context()); cause != nil {
		return attempt{cause: cause}
	}
	x.aborted = false
	request := x.request.WithContext(httptrace.WithClientTrace(x.request.Context(), &httptrace.ClientTrace{
		GetConn: func(string) { sought.Add(1) },
		GotConn: func(info httptrace.GotConnInfo) {
			mayHaveRun := got.Add(1) > 1 || doubt // A retry may have waited long for its first connection.
			if mayHaveRun && x.key != "" && time.Now().After(lastSend) {
				info.Conn.Close() // Nothing else is sure to stop the send, whatever the request's body.
			}
		},
	}))
	if x.unsent != nil {
		request.Body, x.unsent = x.unsent, nil
	} else if request.GetBody != nil {
		var err error
		if request.Body, err = request.GetBody(); err != nil {
			return attempt{cause: err}
		}
	}
	if x.elsewhere {
		forbidResending(request)
	}
	response, err := x.base.RoundTrip(request)
	switch {
	case err == nil:
		if x.elsewhere {
			response.Request = x.request // A redirect's request looks for its key there.
		}
		x.doubt = x.doubt || got.Load() > 1
		return x.judge(response)
	case got.Load() > 0:
		x.doubt = true
		return attempt{cause: err, again: request.Context().Err() == nil && !x.elsewhere}
	case sought.Load() == 0: // the request is invalid, or the base does not say what it did
		x.doubt = true
		return attempt{cause: err}
	}
	return attempt{cause: err, again: unreachable(err)}
}

// forbidResending makes Go's transport treat a request as one with no key, whatever its body. It looks
// for these entries only by their canonical names, and a server ignores their case.
func forbidResending(r *http.Request) {
	r.Header, r.GetBody = r.Header.Clone(), nil
	for _, name := range []string{KeyHeader, "X-Idempotency-Key"} {
		if values, set := r.Header[name]; set {
			delete(r.Header, name)
			r.Header[strings.ToLower(name)] = values
		}
	}
}

// unreachable reports whether a failure to connect may pass, as a bad certificate
// or a misspelt host will not.
func unreachable(err error) bool {
	if lookup, ok := errors.AsType[*net.DNSError](err); ok {
		return !lookup.IsNotFound
	}
	if slow, ok := errors.AsType[net.Error](err); ok && slow.Timeout() {
		return true
	}
	op, ok := errors.AsType[*net.OpError](err)
	return ok && op.Op != "remote error" || errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF)
}

const requestIDHeader = "Placewell-Request-Id"

func outcomeOf(r *http.Response) string { return r.Header.Get("Placewell-Outcome") }

// statusClientClosed is what nginx and some other proxies answer when they give up on a request.
const statusClientClosed = 499

// mayHavePassedOn reports whether a proxy that answers with a status may have let the request run.
// Without a key that does no harm, so only a status that is likely to pass counts.
func (x *exchange) mayHavePassedOn(status int) bool {
	switch {
	case x.key == "":
		return status >= http.StatusBadGateway && status <= http.StatusGatewayTimeout
	case status == http.StatusNotImplemented, status == http.StatusHTTPVersionNotSupported:
		return false
	}
	return status >= statusClientClosed || status == http.StatusRequestTimeout
}

// judge decides what a response means. It closes any that is not the answer.
func (x *exchange) judge(r *http.Response) attempt {
	if id := r.Header.Get(requestIDHeader); id != "" && !x.toldUnknown {
		x.requestID, x.toldUnknown = id, outcomeOf(r) == "unknown"
	}
	if outcomeOf(r) != "" {
		x.elsewhere = false
	}
	// After a redirect, an answer which says that nothing was done would be untrue of the whole request.
	followed, again := x.chainKey != "", true
	switch outcomeOf(r) {
	case "done":
		return attempt{answer: r}
	case "failed":
		if !followed {
			return attempt{answer: r}
		}
		again = false
	case "aborted":
		// It is final for the key, so it settles any doubt about earlier attempts.
		if !followed && r.Header.Get("Placewell-Retryable") != "true" {
			return attempt{answer: r}
		}
		again, x.aborted = x.key == "", !followed && (x.key != "" || !x.doubt)
	case "refused":
		if r.Header.Get("Placewell-Retryable") != "false" {
			break
		}
		if !x.doubt && !followed {
			return attempt{answer: r}
		}
		again = false
	case "mismatch":
		// Unless the key is known to be another request's, this one may have run with earlier credentials.
		if x.doubt = x.doubt || r.Header.Get("Placewell-Mismatch") != "request"; !x.doubt && !followed {
			return attempt{answer: r}
		}
		again = false
	case "running":
		// The first attempt is within its route's timeout, however long that is.
		if x.doubt = true; x.outwaits {
			x.giveUp = time.Now().Add(DefaultPatience)
		}
	case "unknown":
		// One with a version is this attempt's own, and the ledger may know more.
		x.doubt, again = true, x.key != "" && r.Header.Get("Placewell-Version") != ""
	default: // a proxy or another site speaks
		again = x.mayHavePassedOn(r.StatusCode)
		if !again && !x.doubt && (!followed || r.StatusCode < http.StatusBadRequest) {
			return attempt{answer: r}
		}
		x.doubt, again = true, again && !x.elsewhere
	}
	defer r.Body.Close()
	text, _ := io.ReadAll(io.LimitReader(r.Body, 512)) // the status says enough without it
	seconds, _ := strconv.ParseUint(r.Header.Get("Retry-After"), 10, 16)
	cause := fmt.Errorf("%s: %s", r.Status, bytes.TrimSpace(text))
	return attempt{cause: cause, again: again, saturated: r.Header.Get("Placewell-Saturated") != "", retryAfter: time.Duration(seconds) * time.Second}
}
