package gateway

import "github.com/placewell/placewell/internal/gateway/overload"

// surplusHeader, on an answer, asks a proxy to send fewer requests of that route, or of that caller on that route. It comes long
// before a refusal would, so the proxy can keep a crowd from filling the machines. On a request, it says which of the two the proxy is throttling.
const surplusHeader = headerPrefix + "Surplus"

// noSurplus asks it to send more, since it has cut the route below its usual rate.
const noSurplus = "none"

var surplusNames = [...]string{overload.SurplusRoute: "route", overload.SurplusCaller: "caller"}

// throttledAs returns what a request's surplusHeader says.
func throttledAs(values []string) overload.Surplus {
	for kind, name := range surplusNames {
		if len(values) == 1 && values[0] == name {
			return overload.Surplus(kind)
		}
	}
	return overload.NoSurplus
}

// markSurplus is for a request that has been to its route's limiter, and has perhaps waited.
func (q *request) markSurplus(waited bool) {
	held := waited || q.turnedAway
	if !held && q.throttled == overload.NoSurplus {
		return
	}
	var mark string
	q.gateway.mu.Lock()
	if q.throttled == overload.NoSurplus {
		mark = surplusNames[q.ticket.Surplus()]
	} else if tooMany, tooFew := q.limiter.Throttled(q.pinned); tooMany || held {
		mark = surplusNames[q.throttled]
	} else if tooFew {
		mark = noSurplus
	}
	q.gateway.mu.Unlock()
	if mark != "" {
		q.w.Header().Set(surplusHeader, mark)
	}
}
