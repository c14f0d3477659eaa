// Package client is an HTTP transport for programs that call a Placewell cluster.
// It gives each request an idempotency key, so that sending it again cannot run it
// twice. A GET, HEAD, OPTIONS or TRACE gets no key, and a retry may run it again.
//
//	c := &http.Client{Transport: &client.Transport{}}
//	response, err := c.Post("https://api.example.com/orders", "application/json", order)
//
// A response is final. An error means that the request may have run, unless it proves otherwise: ask MayHaveRun.
// Bodies are held in memory, so use a plain transport to stream uploads.
package client

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	mathrand "math/rand/v2"
	"net/http"
	"strconv"
	"time"

	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/base/sleep"
)

const (
	// KeyHeader holds a request's idempotency key. Set it yourself if you must be
	// able to repeat the request after your own process has crashed.
	KeyHeader = "Idempotency-Key"
	// RetryHeader says how often a request has been sent before. An overloaded gateway then
	// keeps a backlog of retries from delaying new requests, and serves the oldest retries first.
	RetryHeader = "Retry-Attempt"
	// DefaultPatience is how long a request is tried without a sign of progress.
	DefaultPatience = time.Minute

	// latestRetry bounds a retry that follows a long attempt, counting from the first. The
	// request may have ended long before its connection broke, and its key does not last for ever.
	latestRetry = DefaultPatience * 3 / 2
	// lateWake is how long after the patience a send may begin, if it was due before.
	lateWake = time.Second
	// maxBody is the gateway's limit for a request with a key.
	maxBody      = 8 << 20
	firstPause   = 25 * time.Millisecond
	longestPause = 2 * time.Second
)

// The errors that prove that a request had no effect. They are those of packages placewell and state.
var (
	// ErrRefused means that no attempt ran anything.
	ErrRefused = outcome.ErrRefused
	// ErrAborted means that the request's route is Atomic, and that a conflict or a fault kept its
	// transaction from writing anything. To try again, send it with a new key. The Transport does not,
	// since the handler may have run, and may have had effects outside its transaction.
	ErrAborted = outcome.ErrAborted
)

// ErrUnknown matches each other error of a Transport. It is that of package placewell.
//
// Deprecated: Use MayHaveRun. An http.Client makes errors of its own, as when its Timeout
// has passed, so an error that does not match ErrUnknown does not show that nothing ran.
var ErrUnknown = outcome.ErrUnknown

// MayHaveRun reports whether the request that gave err may have taken effect: at most once, if it had a key.
// That is so unless err is, or simply wraps, an *Error that matches ErrRefused or ErrAborted.
// An error that joins several may be that of several requests, and so proves nothing.
func MayHaveRun(err error) bool {
	for ; err != nil; err = errors.Unwrap(err) {
		if failure, ok := err.(*Error); ok { //nolint:errorlint // errors.As would look into joined errors
			return !errors.Is(failure, ErrRefused) && !errors.Is(failure, ErrAborted)
		}
	}
	return true
}

// Error is the error of a request that got no answer.
type Error struct {
	// Key is the request's idempotency key, if it had one. Sending the request again
	// with it is safe for as long as the key is kept (6 hours by default), and
	// "placewell lookup" says what became of it.
	Key string
	// Err matches just one of ErrRefused, ErrAborted and placewell.ErrUnknown, and the last attempt's cause.
	Err error
	// RequestID is for "placewell why". It is that of the first attempt that was told unknown, or
	// else of the last that a gateway answered, and is empty if none did.
	RequestID string
}

func (e *Error) Error() string {
	text := e.Err.Error()
	if e.RequestID != "" {
		text += fmt.Sprintf(" (%s: %s)", requestIDHeader, e.RequestID)
	}
	if e.Key != "" {
		text += fmt.Sprintf(" (%s: %s)", KeyHeader, e.Key)
	}
	return text
}

func (e *Error) Unwrap() error { return e.Err }

// Transport is an http.RoundTripper. Its zero value is ready, and it is safe for
// concurrent use. Share one, since in an overload it holds back its requests and retries by how many are answered.
//
// GET, HEAD, OPTIONS and TRACE get no key, which would cost two durable writes:
// HTTP defines them as harmless to repeat. Set KeyHeader on one that is not.
type Transport struct {
	// Base sends each attempt. It is http.DefaultTransport if nil, which shares a connection
	// by HTTP/2 if the URL is https. It must be an *http.Transport, or pass requests on to one with their contexts.
	Base http.RoundTripper
	// Patience is how long after the first attempt another may begin. Keep it well
	// below the nodes' --keep-keys. With 0 it is DefaultPatience, which starts
	// again whenever a gateway says that the request is still running. It also starts
	// again when a request with a key first loses its answer, but then ends within
	// 90 seconds of the first attempt.
	Patience time.Duration

	budget   budget
	throttle throttle
}

// RoundTrip sends the request until it has a final answer, its context ends or
// Patience has passed.
func (t *Transport) RoundTrip(request *http.Request) (*http.Response, error) {
	x := &exchange{
		base: cmp.Or(t.Base, http.DefaultTransport), request: request.Clone(beforeTimeout(request)),
		giveUp: time.Now().Add(cmp.Or(t.Patience, DefaultPatience)), outwaits: t.Patience == 0,
		backoff: sleep.Backoff{First: firstPause, Longest: longestPause}, budget: &t.budget, throttle: &t.throttle,
	}
	if x.request.Header == nil {
		x.request.Header = http.Header{}
	}
	x.chainKey = keyBefore(request)
	x.elsewhere = !harmless(request.Method) && request.URL.Host != firstOf(request).URL.Host
	if x.key = request.Header.Get(KeyHeader); x.key == "" && !harmless(request.Method) {
		x.key = cmp.Or(x.chainKey, rand.Text())
		x.request.Header.Set(KeyHeader, x.key)
	}
	if x.outwaits && x.key != "" {
		x.renewable = time.Now().Add(latestRetry)
	}
	if err := x.makeRepeatable(request.Trailer); err != nil {
		return nil, x.failure(err)
	}
	response, err := x.run()
	if x.unsent != nil {
		x.unsent.Close()
	}
	switch {
	case err != nil, response.StatusCode == http.StatusSwitchingProtocols:
	case x.key != "" && outcomeOf(response) == "done":
		response.Body = &resumingBody{exchange: x, first: response, body: response.Body, sum: sha256.New()}
	case response.Body != nil && response.Body != http.NoBody:
		response.Body = plainBody{response.Body, x}
	}
	return response, err
}

// beforeTimeout returns the request's context. If an http.Client has a Timeout, that ends a little
// sooner, because once its own time is up the client replaces a transport's error with plain text. That loses the key, and any proof.
func beforeTimeout(r *http.Request) context.Context {
	const longestMargin = 250 * time.Millisecond
	deadline, ok := r.Context().Deadline()
	if !ok || r.Cancel == nil { //nolint:staticcheck // http.Client sets it if, and only if, it has a Timeout
		return r.Context()
	}
	ctx, cancel := context.WithDeadline(r.Context(), deadline.Add(-min(time.Until(deadline)/10, longestMargin)))
	context.AfterFunc(ctx, cancel)
	return ctx
}

// firstOf returns the request whose redirects have led to r.
func firstOf(r *http.Request) *http.Request {
	for r.Response != nil && r.Response.Request != nil {
		r = r.Response.Request
	}
	return r
}

// keyBefore returns the key of the request whose redirects have led to r, if any. Hops
// share it, so that the first can be sent again without any of them running twice.
func keyBefore(r *http.Request) string {
	for r.Response != nil && r.Response.Request != nil {
		if r = r.Response.Request; r.Header.Get(KeyHeader) != "" {
			return r.Header.Get(KeyHeader)
		}
	}
	return ""
}

func harmless(method string) bool {
	switch method {
	case "", http.MethodGet, http.MethodHead, http.MethodOptions, http.MethodTrace:
		return true
	}
	return false
}

// exchange is one request, over all its attempts.
type exchange struct {
	base    http.RoundTripper
	request *http.Request
	key     string
	// unsent is the caller's own body until the first attempt takes it, if that is too large to keep.
	unsent io.ReadCloser
	// chainKey is set if the request follows the redirect of one with a key, which has run.
	chainKey string
	// elsewhere is set after a redirect to another host, until that has shown itself
	// to be a gateway. It may ignore the key, so nothing that it has received is sent again.
	elsewhere bool
	giveUp    time.Time
	backoff   sleep.Backoff
	retries   int
	budget    *budget
	throttle  *throttle
	subject   subject
	// outwaits says that giveUp moves on for as long as the key is running.
	outwaits bool
	// renewable is the time up to which renew may move giveUp, or zero.
	renewable time.Time
	// doubt is set once an attempt may have run. No later refusal undoes it.
	doubt bool
	// aborted is set if the last attempt was told so, and that holds for the whole request.
	aborted bool
	// requestID is for an Error. It no longer changes once toldUnknown is set.
	requestID   string
	toldUnknown bool
}

// run makes attempts until one has an answer, or no more may be made.
func (x *exchange) run() (*http.Response, error) {
	// Until it is sent it is no retry, so it does not compete for the budget with the backlog of those that are.
	for x.subject.request = x.request; x.throttle.holds(&x.subject); {
		if err := x.wait(time.Second); err != nil {
			return nil, x.failure(fmt.Errorf("%w; %w", errHeldBack, err))
		}
		x.subject.parts, x.subject.groups = nil, nil
	}
	for {
		a := x.attempt()
		if a.saturated {
			x.throttle.noteRefusal(&x.subject)
		}
		if a.answer != nil {
			x.budget.noteAnswer()
			x.throttle.noteAnswer(&x.subject)
			return a.answer, nil
		}
		if !a.again {
			return nil, x.failure(a.cause)
		}
		err := x.wait(a.retryAfter)
		for err == nil && a.saturated && !x.budget.spend() {
			err = x.wait(a.retryAfter)
		}
		if err != nil {
			return nil, x.failure(fmt.Errorf("%w; %w", a.cause, err))
		}
		x.retries++
		x.request = x.request.Clone(x.request.Context()) // the base may still be reading the last attempt's header
		x.request.Header.Set(RetryHeader, strconv.Itoa(x.retries))
	}
}

var (
	errNoPatience = errors.New("no time is left for another attempt")
	errHeldBack   = errors.New("the request was not sent, because the service is overloaded and refuses most like it")
)

// renew starts the patience again, once. An attempt that a proxy cuts off
// may have taken all of it, and its request may still be running.
func (x *exchange) renew() {
	if left := min(DefaultPatience, time.Until(x.renewable)); left > time.Until(x.giveUp) {
		x.giveUp = time.Now().Add(left)
	}
	x.renewable = time.Time{}
}

// lastSend returns the time after which a request that may have run must not be sent again.
func (x *exchange) lastSend() time.Time {
	if x.renewable.After(x.giveUp) {
		return x.renewable.Add(lateWake)
	}
	return x.giveUp.Add(lateWake)
}

// wait pauses before the next attempt, for a random part longer than it must, so
// that clients that were refused together do not return together.
func (x *exchange) wait(atLeast time.Duration) error {
	if x.doubt {
		x.renew()
	}
	pause := max(x.backoff.Next(), atLeast)
	pause += mathrand.N(pause / 2)
	if pause > time.Until(x.giveUp) {
		return errNoPatience
	}
	ctx := x.request.Context()
	if !sleep.For(ctx, pause) {
		return context.Cause(ctx)
	}
	if x.doubt && time.Now().After(x.lastSend()) { // The process was paused.
		return errNoPatience
	}
	return nil
}

// failure takes the outcome only from what the attempts have shown. The cause may be
// that of the context, which an errgroup sets to the error of another request.
func (x *exchange) failure(cause error) error {
	verdict := ErrRefused
	switch {
	case x.aborted:
		verdict = ErrAborted
	case x.doubt || x.chainKey != "":
		verdict = outcome.ErrUnknown
	}
	return &Error{cmp.Or(x.key, x.chainKey), fmt.Errorf("%w: %w", verdict, mereCause{cause}), x.requestID}
}

// A mereCause matches all that its error does, except an outcome.
type mereCause struct{ error }

func (c mereCause) Is(target error) bool {
	return target != ErrRefused && target != ErrAborted && target != outcome.ErrUnknown && errors.Is(c.error, target)
}

func (c mereCause) As(target any) bool { return errors.As(c.error, target) }
