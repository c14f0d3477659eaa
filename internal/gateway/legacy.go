package gateway

import (
	"slices"
	"strings"

	"github.com/placewell/placewell/internal/gateway/ledger"
	"github.com/placewell/placewell/internal/transport/relay"
)

// Gateways of v0.4.0 compare only three headers and the declared ones. They share the
// ledger with this release while members are upgraded, and their keys outlive them.

// appendCoarseCredentials adds the headers that v0.4.0 compares, exactly as it does.
func (id *identity) appendCoarseCredentials(parts []string) []string {
	if id.caller != "" {
		return parts
	}
	for _, name := range id.version.headers.coarse {
		for _, value := range id.r.Header[name] {
			parts = append(parts, name, value)
		}
	}
	return parts
}

// impersonalHeaders are compared in a fingerprint, but seldom say who a caller is.
var impersonalHeaders = headerSet(`Accept Accept-Language Content-Type Content-Encoding Origin User-Agent
	Sec-Fetch-Dest Sec-Fetch-Mode Sec-Fetch-Site Sec-Ch-Ua Sec-Ch-Ua-Mobile Sec-Ch-Ua-Platform`)

// judgeLegacy withholds an answer that v0.4.0 stored, if it may be another caller's. The
// record does not say what other headers its request had. So a request that has one which
// might be a credential gets no answer. A request that has none may have left one out,
// so it gets a personal answer only if what did match names a caller. A cookie or an API
// key is not enough for that, since an application's users often share one.
func (id *identity) judgeLegacy(found ledger.Verdict) ledger.Verdict {
	if found.Standing != ledger.Answered || id.caller != "" {
		return found
	}
	roles := &id.version.headers
	named, doubtful := false, len(id.r.Trailer) > 0
	for name := range id.r.Header {
		named = named || id.r.Header.Get(name) != "" && (name == "Authorization" || slices.Contains(roles.credentials, name))
		doubtful = doubtful || roles.compared(name) && !impersonalHeaders[name] && !slices.Contains(roles.coarse, name)
	}
	if doubtful || !named && isPersonal(found.Answer) {
		found.Standing, found.Answer = ledger.Unknown, nil
	}
	return found
}

// isPersonal reports whether an encoded answer shows that it is meant for one caller.
func isPersonal(encoded []byte) bool {
	answer, _ := relay.DecodeAnswer(encoded) // one that cannot be read has no header, and is not replayed
	caching := strings.ToLower(strings.Join(valuesOf(answer.Header, "Cache-Control"), ","))
	return len(valuesOf(answer.Header, "Set-Cookie")) > 0 || strings.Contains(caching, "private") || strings.Contains(caching, "no-store")
}
