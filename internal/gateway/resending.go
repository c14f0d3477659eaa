package gateway

import (
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/gateway/express"
	"github.com/placewell/placewell/internal/transport/header"
	"github.com/placewell/placewell/internal/transport/relay"
)

// curl and Chromium send even a POST again by themselves, if a connection that they had kept ends before they have read any
// of the response. Without a key, that is a second request. So they are sent a 100 Continue before the handler starts.
// Every interim status breaks some other client or proxy, so no other gets one (journal/clients-own-resend.md).

var (
	errKeyRequired     = rejection(http.StatusBadRequest, control.KeyRequiredText)
	errNotAcknowledged = refusal("the client could not be told that its request had arrived")
)

// lacksRequiredKey reports whether the request's route, if it has one, does not take it without a key.
func (q *request) lacksRequiredKey() bool {
	return q.key == "" && q.match.entry != nil && q.match.entry.NeedsKey(q.r.Method)
}

// forestallResend is for a request without a key that is about to run. After an error it must not.
func (q *request) forestallResend() (err error) {
	if isIdempotent(q.r.Method) || !q.r.ProtoAtLeast(1, 1) || !q.clientResends() || q.cameByProxy() {
		return nil
	}
	if q.r.ProtoMajor == 2 {
		return (*client)(q).Interim(http.StatusContinue, relay.Fields{})
	}
	q.acknowledged, err = express.Acknowledge(q.w, q.r, time.Now().Add(clientTimeout))
	return err
}

// clientResends reports whether the client says that it is one of those two, and a 100 Continue would stop it.
// Chromium opens connections ahead of need, counts those as kept, and gives every such request an Origin. Over HTTP/2 it ignores a 100.
func (q *request) clientResends() bool {
	agent := q.header.Joined("User-Agent")
	if strings.HasPrefix(agent, "curl/") {
		return express.Reused(q.w, q.r)
	}
	return q.r.ProtoMajor == 1 && strings.Contains(agent, "Chrome/") && q.header.Values("Origin") != nil
}

// cameByProxy reports whether a proxy stands in between, which answers for a gateway that has died.
func (q *request) cameByProxy() bool {
	isProxys := func(f header.Field) bool { return f.Name == "Via" || slices.Contains(addressHeaders, f.Name) }
	return slices.ContainsFunc(q.header, isProxys) || q.gateway.config.Proxies.trusts(withoutPort(q.r.RemoteAddr))
}
