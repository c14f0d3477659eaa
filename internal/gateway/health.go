package gateway

import (
	"cmp"
	"net/http"
	"net/url"
)

// HealthPath answers 200 while the gateway admits requests, and 503 otherwise. Given the
// path of a route, it answers 421 in place of 200 if that route runs on other machines.
const HealthPath = "/.placewell/health"

var healthy = notice{outcome: done, status: http.StatusOK, text: "ok"}

func (g *Gateway) health(w http.ResponseWriter, r *http.Request) {
	g.mu.Lock()
	number, _, ok := g.rights.Admit(g.config.Now())
	v := g.versions[number]
	g.mu.Unlock()
	w.Header().Set("Cache-Control", "no-store")
	switch query := r.URL.Query(); {
	case g.leaving.Load():
		tell(w, nil, refusal("this machine is shutting down"))
	case !ok || number != 0 && v == nil:
		tell(w, nil, errNoRight)
	case query.Has("path"):
		tell(w, nil, suits(v, &http.Request{
			Method: cmp.Or(query.Get("method"), http.MethodGet), Host: r.Host, URL: &url.URL{Path: query.Get("path")},
		}))
	default:
		tell(w, nil, healthy)
	}
}

// suits says whether a load balancer should send requests like r here. v may be nil.
func suits(v *version, r *http.Request) notice {
	var m match
	if v != nil {
		v.mux.ServeHTTP(&m, r)
	}
	switch {
	case m.entry == nil:
		return rejection(http.StatusNotFound, "no route of the serving version has that method and path")
	case !v.router.Keeps(m.entry.target(r)):
		return notice{outcome: refused, status: http.StatusMisdirectedRequest, text: "this gateway would pass that route on to another machine"}
	}
	return healthy
}
