package gateway

import (
	"cmp"
	"fmt"
	"net/http"
	"net/url"
	"time"
)

// HealthPath answers 200 while the gateway admits requests, and 503 otherwise. Given the
// path of a route, it answers 421 in place of 200 if that route runs on other machines.
// Given "weight" too, its 200 carries the gateway's weight for that route.
const HealthPath = "/.placewell/health"

var healthy = notice{outcome: done, status: http.StatusOK, text: "ok"}

// SetEvacuated says whether load balancers should use other machines. The health check then fails, but requests are served.
func (g *Gateway) SetEvacuated(evacuated bool) { g.evacuated.Store(evacuated) }

// SetIsolated says whether the machine's zone is cut off. The gateway then admits no request, as if it had no lease.
func (g *Gateway) SetIsolated(isolated bool) { g.isolated.Store(isolated) }

func (g *Gateway) health(w http.ResponseWriter, r *http.Request) {
	g.mu.Lock()
	number, _, ok := g.rights.Load().Admit(g.config.Now())
	v := g.versions[number]
	g.mu.Unlock()
	w.Header().Set("Cache-Control", "no-store")
	query, answer, weight := r.URL.Query(), healthy, float32(1)
	switch {
	case g.leaving.Load():
		answer = refusal("this machine is shutting down")
	case g.cutOff.Load(), g.isolated.Load():
		answer = refusal("this machine cannot call the others")
	case !ok || number != 0 && v == nil:
		answer = errNoRight
	case g.evacuated.Load():
		answer = refusal("this machine is still opening its modules, or work is withheld from its zone; see `placewell status`")
	case query.Has("path"):
		answer, weight = suits(v, &http.Request{
			Method: cmp.Or(query.Get("method"), http.MethodGet), Host: r.Host, URL: &url.URL{Path: query.Get("path")},
		})
	}
	if query.Has("weight") && answer.status == http.StatusOK {
		tellWeight(w, weight)
	} else {
		tell(w, r, nil, answer)
	}
}

// tellWeight answers with a percentage. It is the reason phrase as well as the body, since HAProxy's
// agent check reads only the first line, and skips the words that it does not know.
func tellWeight(w http.ResponseWriter, weight float32) {
	percent := fmt.Sprintf("%.0f%%", 100*weight)
	conn, _, err := http.NewResponseController(w).Hijack()
	if err != nil { // HTTP/2 has no reason phrase
		fmt.Fprintln(w, percent)
		return
	}
	defer conn.Close()
	_ = conn.SetWriteDeadline(time.Now().Add(time.Second)) // without it the write only takes longer to fail
	fmt.Fprintf(conn, "HTTP/1.0 200 %s\r\nCache-Control: no-store\r\nContent-Type: text/plain\r\n\r\n%[1]s\n", percent)
}

// suits says whether a load balancer should send requests like r here, and with what weight. v may be nil.
func suits(v *version, r *http.Request) (notice, float32) {
	var m match
	if v != nil {
		v.mux.ServeHTTP(&m, r)
	}
	if m.entry == nil {
		return rejection(http.StatusNotFound, "no route of the serving version has that method and path"), 0
	}
	weight := v.router.Intake(m.entry.target(r))
	if weight == 0 {
		return notice{outcome: refused, status: http.StatusMisdirectedRequest, text: "this gateway would pass that route on to another machine"}, 0
	}
	return healthy, weight
}
