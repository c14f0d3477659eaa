package placewell

import (
	"context"
	"net/http"
	"strings"
	"time"

	"github.com/placewell/placewell/internal/agent"
	"github.com/placewell/placewell/internal/agent/decl"
	"github.com/placewell/placewell/internal/cluster/control"
)

// DefaultTimeout bounds the requests of a route that sets no Timeout.
const DefaultTimeout = 30 * time.Second

// A RouteOption changes how a route is served.
type RouteOption struct{ apply func(*decl.Route) }

// Route serves an http.ServeMux pattern, such as "POST /orders/{id}", with a
// method of the module.
func Route[T any](pattern string, serve func(T, http.ResponseWriter, *http.Request), options ...RouteOption) Option {
	mount := Mount(pattern, func(impl T) http.Handler {
		return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { serve(impl, w, r) })
	}, options...)
	return Option{func(m *decl.Module) {
		m.Owns(serve)
		mount.apply(m)
	}}
}

// Mount serves a pattern with any http.Handler, such as a router with its
// middleware. Each replica calls handler once, when it starts.
func Mount[T any](pattern string, handler func(T) http.Handler, options ...RouteOption) Option {
	return Option{func(m *decl.Module) {
		decl.Expect[T](m, "the handler of "+pattern)
		m.Owns(handler)
		var r decl.Route
		r.Handler = func(impl any) http.Handler { return requiringKey(r.Route, handler(impl.(T))) }
		r.Pattern, r.Timeout = pattern, DefaultTimeout
		for _, option := range options {
			option.apply(&r)
		}
		if words := strings.Fields(pattern); r.RequiresKey && len(words) > 1 && !r.NeedsKey(words[0]) {
			m.Problemf("route %q: RequireKey does not apply to a %s request", pattern, words[0])
		}
		m.Keyed = m.Keyed || r.KeyParam != "" && !r.HasKeyMethod
		m.Routes = append(m.Routes, r)
	}}
}

// KeyParam sends each request to the replica that owns the value of the named
// path wildcard or query parameter. It makes the module keyed; see BindKeyed.
func KeyParam(name string) RouteOption {
	return RouteOption{func(r *decl.Route) { r.KeyParam, r.HasKeyMethod = name, false }}
}

// KeyParamOf says that the handler calls a method of a keyed module, with the value of the named path
// wildcard or query parameter as its key. The runtime then tries to place the two modules together, and a request
// goes to that key's owner, where the call is local. It is only a hint, and makes no module keyed.
func KeyParamOf[A, R any](method Contract[A, R], name string) RouteOption {
	return RouteOption{func(r *decl.Route) { r.KeyParam, r.KeyMethod, r.HasKeyMethod = name, method.method, true }}
}

// Timeout bounds a request, streams included, or an attempt at a task. An old version
// may have to wait this long before it can exit.
func Timeout(d time.Duration) RouteOption {
	return RouteOption{func(r *decl.Route) { r.Timeout = d }}
}

// Atomic makes each request of a route one transaction, as if the handler ran inside state.Atomically.
// It commits if the handler answers with a status below 400, and with no gRPC or Connect error.
// Any other answer is sent as it is, and nothing is written. It is aborted if its context ends first, if it writes and then
// reports a GraphQL or JSON-RPC error as a success, or if it returns with no answer after a call or operation gave it an error.
//
// The answer to a request with an idempotency key is stored by the write that commits. So after a
// crash its retry gets either that answer or the outcome "aborted", which means that nothing was
// written. The response is sent whole once the transaction is decided: its body may have 256 KiB,
// Flush does nothing, and Hijack fails. BindTask takes it too.
func Atomic() RouteOption {
	return RouteOption{func(r *decl.Route) { r.Atomic = true }}
}

// RequireKey has the route refuse a request that has no Idempotency-Key header, with status 400, unless its method is GET,
// HEAD, OPTIONS or TRACE. Use it wherever running twice does harm. A client may send a request again by itself when its
// connection breaks, and without a key that is a second request.
func RequireKey() RouteOption {
	return RouteOption{func(r *decl.Route) { r.RequiresKey = true }}
}

// Critical has a route's requests served before all others in an overload. They are refused only
// if the critical routes alone ask for more than the cluster can do.
func Critical() RouteOption {
	return RouteOption{func(r *decl.Route) { r.Priority = 1 }}
}

// Sheddable has a route's requests refused before any others in an overload. They get
// only the capacity that the other routes leave, so a crowd on the route delays no other.
func Sheddable() RouteOption {
	return RouteOption{func(r *decl.Route) { r.Priority = -1 }}
}

// requiringKey enforces RequireKey behind a gateway that does not know of it.
func requiringKey(route control.Route, handler http.Handler) http.Handler {
	if !route.RequiresKey {
		return handler
	}
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Header["Idempotency-Key"] == nil && route.NeedsKey(r.Method) {
			http.Error(w, control.KeyRequiredText, http.StatusBadRequest)
			return
		}
		handler.ServeHTTP(w, r)
	})
}

// CallerHeader names a request header in which a proxy that you trust puts the
// caller's stable identity. On every route of the program, idempotency keys are
// then the caller's own, and a retry gets its answer even with new credentials.
func CallerHeader(name string) Option {
	return Option{func(m *decl.Module) { m.CallerHeader = http.CanonicalHeaderKey(name) }}
}

// TellCauses makes a response that is not done say why, on every route of the
// program, and makes an error that leaves a process name its machine. Causes hold
// addresses and the text of the program's errors, so use it only for clients that you trust
// (journal/fault-tracing.md).
func TellCauses() Option {
	return Option{func(m *decl.Module) { m.TellCauses = true }}
}

// CredentialHeader names a request header that says who the caller is, as Authorization
// does, on every route of the program. A retry that repeats it gets its stored answer
// from any address. If it names Host or one of the headers that may normally change
// between retries, such as X-Forwarded-For, that must instead be repeated exactly.
// With X-Forwarded-For, even a request that has a credential must keep its address.
func CredentialHeader(name string) Option {
	return Option{func(m *decl.Module) {
		m.CredentialHeaders = append(m.CredentialHeaders, http.CanonicalHeaderKey(name))
	}}
}

// AttemptHeader names a request header that may change between retries, on every
// route of the program, besides those of common proxies and tracers. It must not
// say who the caller is: a stored answer is replayed whatever its value. A program
// that serves one site under several names can name Host.
func AttemptHeader(name string) Option {
	return Option{func(m *decl.Module) {
		m.AttemptHeaders = append(m.AttemptHeaders, http.CanonicalHeaderKey(name))
	}}
}

// AttemptCookie is AttemptHeader for one cookie.
func AttemptCookie(name string) Option {
	return Option{func(m *decl.Module) { m.AttemptCookies = append(m.AttemptCookies, name) }}
}

// Fail ends a request that ran only in part. The client gets status 500 and the
// outcome "failed", marked as retryable if Retryable(err); or "unknown" if any
// call in the request had an unknown outcome. The error is logged, not sent.
// Call it instead of writing a response, and then return.
func Fail(w http.ResponseWriter, r *http.Request, err error) { agent.Fail(w, r, err) }

// Succeed says that the handler's answer is a success, and is true whether or not a call or write
// that ended with ErrUnknown has run. Without it such an answer gives way to the outcome
// "unknown", whatever its status. Call it with the
// request's context, before you write the body. A GET without a key does not need it.
func Succeed(ctx context.Context) { agent.Succeed(ctx) }
