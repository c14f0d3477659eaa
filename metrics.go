package placewell

import (
	"net/http"

	"github.com/placewell/placewell/internal/cluster/scrape"
)

// ServeMetrics adds the program's own metrics to those of each node. Call it before Main, with
// a handler that writes Prometheus's text format, such as promhttp.Handler(). At each scrape the
// node asks its processes, and labels their series with placewell_version and placewell_process.
func ServeMetrics(handler http.Handler) { scrape.Handler.Store(&handler) }
