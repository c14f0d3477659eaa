package gateway

import (
	"net/http"
	"slices"
	"strings"
	"sync"

	"github.com/placewell/placewell/internal/cluster/control"
)

// A page can read a response from another origin only if the response allows it. The
// program's CORS middleware never sees the gateway's notices, so the gateway speaks for it.
// It repeats what the program has told that origin, and until it knows that, gives no
// more than is safe whatever the program's policy is. It never answers a preflight itself.

const (
	allowOriginHeader      = "Access-Control-Allow-Origin"
	allowCredentialsHeader = "Access-Control-Allow-Credentials"
	exposeHeadersHeader    = "Access-Control-Expose-Headers"

	ownHeaders = OutcomeHeader + ", " + VersionHeader + ", " + OriginalVersionHeader + ", " +
		RetryableHeader + ", " + HandlerStatusHeader + ", " + MismatchHeader + ", " + RequestIDHeader

	// Clients choose their origins, so the table of them is bounded.
	maxOrigins      = 1024
	maxOriginLength = 300
)

// corsGrant is what an origin may read. Each allows more than the one before.
type corsGrant uint8

const (
	grantUnknown corsGrant = iota
	grantNothing
	grantAnonymous // the responses to requests without credentials
	grantCredentials
)

// originGrants has the most that the newest version to answer each origin has granted it.
type originGrants struct {
	mu       sync.RWMutex
	byOrigin map[string]versionedGrant
}

type versionedGrant struct {
	version control.Version
	grant   corsGrant
}

func (o *originGrants) get(origin string) versionedGrant {
	o.mu.RLock()
	defer o.mu.RUnlock()
	return o.byOrigin[origin]
}

func (o *originGrants) note(origin string, seen versionedGrant) {
	outdates := func(old versionedGrant) bool {
		return seen.version > old.version || seen.version == old.version && seen.grant > old.grant
	}
	if len(origin) > maxOriginLength || !outdates(o.get(origin)) {
		return
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.byOrigin == nil || len(o.byOrigin) >= maxOrigins {
		o.byOrigin = map[string]versionedGrant{}
	}
	if outdates(o.byOrigin[origin]) {
		o.byOrigin[strings.Clone(origin)] = seen
	}
}

// shareAnswer notes what the head of a handler's answer grants, and
// lets a page that may read the answer read the gateway's headers too.
func (q *request) shareAnswer() {
	origin, allowed := q.header.Joined("Origin"), q.head.Joined(allowOriginHeader)
	if allowed != "" && q.r.Method != http.MethodOptions {
		exposed := append(slices.Clip(q.head.Values(exposeHeadersHeader)), ownHeaders)
		q.head = q.head.Set(exposeHeadersHeader, []string{strings.Join(exposed, ", ")})
	}
	if origin == "" || !q.namesVersion { // a replay may be an older version's word
		return
	}
	seen := versionedGrant{q.version.number, grantNothing}
	switch {
	case allowed == origin && q.head.Joined(allowCredentialsHeader) == "true":
		seen.grant = grantCredentials
	case allowed == origin, allowed == "*":
		seen.grant = grantAnonymous
	}
	q.gateway.origins.note(origin, seen)
}

// shareNotice lets the page that sent the request read a notice. It reports whether
// the page may be one that the program does not allow, which must not be told causes.
func (q *request) shareNotice() (stranger bool) {
	origin := q.header.Joined("Origin")
	if origin == "" {
		return false
	}
	h, granted := q.w.Header(), q.gateway.origins.get(origin).grant
	h.Set("Vary", "Origin")
	switch {
	case granted == grantNothing: // it has no CORS for this origin, or leaves that to a proxy
		return false
	case granted == grantCredentials, q.passedPreflight():
		h.Set(allowOriginHeader, origin)
		h.Set(allowCredentialsHeader, "true")
	case granted == grantAnonymous:
		h.Set(allowOriginHeader, origin)
	default: // a browser does not accept this for a request that had the user's cookies
		h.Set(allowOriginHeader, "*")
	}
	h.Set(exposeHeadersHeader, ownHeaders+", Retry-After, Grpc-Status, Grpc-Message")
	return granted == grantUnknown
}

// passedPreflight reports whether a browser sent the request, and could do so only
// once the program had allowed its origin, and its credentials if it has any. That
// preflight may have gone to another gateway.
func (q *request) passedPreflight() bool {
	if q.header.Joined("Sec-Fetch-Mode") != "cors" {
		return false
	}
	switch q.r.Method {
	case http.MethodOptions:
		return false
	case http.MethodGet, http.MethodHead, http.MethodPost:
		mediaType, _, _ := strings.Cut(q.header.Joined("Content-Type"), ";")
		return q.header.Values("Idempotency-Key") != nil || mediaType == "application/json"
	}
	return true
}
