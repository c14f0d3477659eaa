// Metered is a program with metrics of its own, whose handler can be told to misbehave.
package main

import (
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/placewell/placewell"
)

var (
	orders = promauto.NewCounter(prometheus.CounterOpts{Name: "orders_total", Help: "Orders so far."})
	fault  atomic.Value
)

type desk struct{}

func (*desk) order(_ http.ResponseWriter, r *http.Request) {
	orders.Inc()
	fault.Store(r.PathValue("fault"))
}

func serveMetrics(w http.ResponseWriter, r *http.Request) {
	switch fault.Load() {
	case "panic":
		panic("no metrics")
	case "hang":
		<-r.Context().Done()
	case "garbage":
		fmt.Fprintln(w, "<html>")
	case "prefix":
		fmt.Fprintln(w, "placewell_admitting_version 9")
	case "huge":
		fmt.Fprint(w, strings.Repeat("\n", 5<<20))
	case "status":
		w.WriteHeader(http.StatusInternalServerError)
	default:
		promhttp.Handler().ServeHTTP(w, r)
	}
}

func main() {
	placewell.ServeMetrics(http.HandlerFunc(serveMetrics))
	placewell.Main(placewell.Define("desk", placewell.New[desk], placewell.Route("POST /order/{fault}", (*desk).order)))
}
