package relay

import (
	"cmp"
	"net/http"
	"net/url"
	"strings"

	"github.com/placewell/placewell/internal/base/outcome"
)

// The states of Exchange.effects, which leaves the first at most once.
const (
	hasNotActed = iota
	hasActed
	movedAway // Its answer lets it run at another host.
)

var errMovedAway = outcome.Refused("the request was redirected to its own path and may run there, so it can do nothing more here")

// actedTrailer tells the gateway that the handler of a permanent redirect may have had an effect.
const actedTrailer = "Placewell-Acted"

// NoteActed records that the request has begun a write, or a call whose writes this process cannot see. Any goroutine may call it.
func (x *Exchange) NoteActed() { x.effects.CompareAndSwap(hasNotActed, hasActed) }

// ActDetached is NoteActed for work that may begin after the answer. It returns a refusal, or nil.
func (x *Exchange) ActDetached() error {
	if x.NoteActed(); x.effects.Load() == movedAway {
		return errMovedAway
	}
	return nil
}

// actedBeforeMoving is called as a permanent redirect ends. If it reports false, a keyed request may run again at another host.
func (x *Exchange) actedBeforeMoving() bool {
	from := x.request.movable
	if from == nil {
		return false
	}
	for name, values := range x.header {
		if strings.EqualFold(name, "Location") && len(values) > 0 && from.differsOnlyInHost(values[0]) {
			x.effects.CompareAndSwap(hasNotActed, movedAway)
		}
	}
	return x.effects.Load() != movedAway
}

// An address is where a request was sent. Its handler may change the request itself.
type address struct{ host, target string }

func (a *address) differsOnlyInHost(location string) bool {
	from, err := url.ParseRequestURI(a.target)
	if err != nil {
		return false
	}
	to, err := from.Parse(strings.TrimSpace(location))
	return err == nil && TargetOf(to) == TargetOf(from) && to.Host != "" && HostName(to.Host) != HostName(a.host)
}

// HostName returns a host without its port, in one spelling.
func HostName(hostPort string) string {
	u := url.URL{Host: strings.Trim(hostPort, " \t\"")}
	return strings.TrimSuffix(strings.ToLower(u.Hostname()), ".")
}

// TargetOf returns a path and query without escapes, which clients add as they see fit.
func TargetOf(u *url.URL) string {
	query, err := url.QueryUnescape(u.RawQuery)
	if err != nil {
		query = u.RawQuery
	}
	return cmp.Or(u.Path, "/") + "?" + query
}

// MayMove reports whether a keyed request may follow a redirect to its own path at another host. Its retry
// might go to that host too, so only a method that HTTP defines as safe to repeat may.
func MayMove(method string) bool { return method == http.MethodPut || method == http.MethodDelete }

// OnlyMoved reports whether an answer says that its URL is served elsewhere, and its handler is not known to have done
// anything else. Any other redirect may follow the work, as a 303 does, and some clients repeat their method after each.
func (a *Answer) OnlyMoved() bool {
	return isPermanentRedirect(a.Status) && a.Trailer[actedTrailer] == nil
}

func isPermanentRedirect(status int) bool {
	return status == http.StatusMovedPermanently || status == http.StatusPermanentRedirect
}
