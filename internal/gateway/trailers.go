package gateway

import (
	"errors"
	"net/http"

	"github.com/placewell/placewell/internal/transport/relay"
)

// dropsTrailersHeader is a proxy's word that it passes on no response's trailers. A handler may report a failure
// in one, so a response that has any must not end cleanly there.
const dropsTrailersHeader = headerPrefix + "Drops-Trailers"

var errTrailersDropped = errors.New("the response has trailers, and the proxy says that it drops them")

// errReplayLosesTrailers is not unknown, since the key may have been told done by another way.
var errReplayLosesTrailers = rejection(http.StatusNotAcceptable, "the request with this key has run, and its answer has trailers, "+
	"which the proxy drops; send it past that proxy: under another key it would run twice")

// losesTrailer reports whether the client would miss a trailer of the handler's.
func (q *request) losesTrailer(answer *relay.Answer) bool {
	if !q.dropsTrailers || q.r.Method == http.MethodHead {
		return false
	}
	for name, values := range answer.Trailer {
		if len(values) > 0 && !isOwnHeader(name) {
			return true
		}
	}
	return false
}
