package gateway

import (
	"net/http"
	"slices"
	"strings"

	"github.com/placewell/placewell/internal/cluster/control"
)

// attemptHeaders describe how one attempt travelled, and not who sent it. They are those of HTTP,
// its extensions and the protocols that the gateway speaks, and the few that all proxies share.
// No product's own header is among them: a program declares those.
var attemptHeaders = slices.Concat(
	// The connection, the framing, and what caches and browsers add.
	strings.Fields(`Idempotency-Key Connection Proxy-Connection Keep-Alive Te Trailer Transfer-Encoding Content-Length Expect
	Upgrade Http2-Settings Sec-Websocket-Key Priority Early-Data Alt-Used Accept-Encoding Date Max-Forwards Cache-Control
	Pragma Referer Via Cdn-Loop X-Forwarded-Proto`),
	// Traces and deadlines.
	strings.Fields(`Traceparent Tracestate X-Request-Id Grpc-Timeout Grpc-Accept-Encoding Connect-Timeout-Ms Connect-Accept-Encoding`),
	// These are compared as the address and the site, however a proxy spells them.
	addressHeaders, hostHeaders, pathHeaders, []string{portHeader},
)

// looselyCompared are the headers of which a retry need not repeat every byte.
var looselyCompared = append([]string{"User-Agent", "Baggage"}, validators...)

// headerRoles is what a program declares of its headers, whose names are canonical, and of its cookies.
type headerRoles struct {
	caller         string
	credentials    []string
	perAttempt     []string
	attemptCookies []string
}

func rolesOf(program *control.Program) headerRoles {
	return headerRoles{
		caller:         http.CanonicalHeaderKey(program.CallerHeader),
		credentials:    canonical(program.CredentialHeaders),
		perAttempt:     canonical(program.AttemptHeaders),
		attemptCookies: program.AttemptCookies,
	}
}

func canonical(names []string) []string {
	names = slices.Clone(names)
	for i, name := range names {
		names[i] = http.CanonicalHeaderKey(name)
	}
	return names
}

// compared reports whether a retry must repeat a header or trailer.
func (h *headerRoles) compared(name string) bool {
	return slices.Contains(h.credentials, name) || !isAttemptHeader(name) && !slices.Contains(h.perAttempt, name)
}

// isCredential reports whether a header is known to say who the caller is. A cookie or
// an unknown header may be the same for every client, so neither counts unless it is declared.
// To declare one that may normally change is only to have it compared exactly.
func (h *headerRoles) isCredential(name string) bool {
	return name == "Authorization" || slices.Contains(h.credentials, name) && !isAttemptHeader(name) && !slices.Contains(looselyCompared, name)
}

// isAttemptHeader is given a canonical name.
func isAttemptHeader(name string) bool {
	return slices.Contains(attemptHeaders, name) || isRetryCounter(name)
}
