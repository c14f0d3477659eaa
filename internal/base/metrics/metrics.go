// Package metrics serves a member's figures to Prometheus. Nothing is counted
// here: each scrape asks the sources for what they already know, so a member that
// is not scraped does no work for it.
package metrics

import (
	"errors"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"
)

const (
	prefix = "placewell_"
	// The port is open, so it bounds the work that its clients can cause.
	maxScrapes    = 4
	scrapeTimeout = 10 * time.Second
	maxHeader     = 8 << 10
)

// Registry holds a member's sources. The zero value is ready, and a nil one
// ignores them.
type Registry struct {
	mu      sync.Mutex
	sources []func(Page)
	foreign atomic.Pointer[func() []Foreign]
	healthy atomic.Pointer[func() bool]
}

// Add makes every later scrape call source. Scrapes may overlap.
func (r *Registry) Add(source func(Page)) {
	if r != nil {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.sources = append(r.sources, source)
	}
}

// SetHealth gives the verdict for GET /health. Until then that is not found.
func (r *Registry) SetHealth(healthy func() bool) {
	if r != nil {
		r.healthy.Store(&healthy)
	}
}

// serveHealth gives no reason, since the port is open and a reason may quote an error.
func (r *Registry) serveHealth(w http.ResponseWriter, request *http.Request) {
	if healthy := r.healthy.Load(); healthy == nil {
		http.NotFound(w, request)
	} else if !(*healthy)() {
		http.Error(w, "not healthy; `placewell status` says why", http.StatusServiceUnavailable)
	}
}

// Describe declares nothing, which lets Collect give any metric.
func (*Registry) Describe(chan<- *prometheus.Desc) {}

// Collect implements prometheus.Collector.
func (r *Registry) Collect(out chan<- prometheus.Metric) {
	r.mu.Lock()
	sources := r.sources
	r.mu.Unlock()
	for _, source := range sources {
		source(Page{out})
	}
}

// Serve answers GET /metrics and GET /health, and nothing else, until the listener is closed.
func (r *Registry) Serve(listener net.Listener) error {
	all := prometheus.NewRegistry()
	all.MustRegister(r, collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	mux := http.NewServeMux()
	mux.Handle("GET /metrics", promhttp.HandlerFor(r.withForeign(all), promhttp.HandlerOpts{MaxRequestsInFlight: maxScrapes, Timeout: scrapeTimeout}))
	mux.HandleFunc("GET /health", r.serveHealth)
	server := http.Server{
		Handler: mux, MaxHeaderBytes: maxHeader, ReadTimeout: scrapeTimeout,
		WriteTimeout: 2 * scrapeTimeout, IdleTimeout: 5 * time.Minute,
	}
	defer server.Close()
	if err := server.Serve(listener); !errors.Is(err, net.ErrClosed) {
		return err
	}
	return nil
}

// Page takes the figures of one scrape. Names get the prefix "placewell_", and
// labels are given as name, value, name, value.
type Page struct{ out chan<- prometheus.Metric }

// Gauge adds a figure that may fall.
func (p Page) Gauge(name, help string, value float64, labels ...string) {
	p.add(prometheus.GaugeValue, name, help, value, labels)
}

// Flag adds a gauge that is 1 or 0.
func (p Page) Flag(name, help string, set bool, labels ...string) {
	var value float64
	if set {
		value = 1
	}
	p.Gauge(name, help, value, labels...)
}

// CertificateExpiry adds the end of the member's certificate.
func (p Page) CertificateExpiry(ends time.Time) {
	p.Gauge("certificate_expiry_timestamp_seconds", "When this server's certificate ends, unless it is renewed.", float64(ends.Unix()))
}

// Counter adds a figure that only rises, until it starts again from 0.
func (p Page) Counter(name, help string, value float64, labels ...string) {
	p.add(prometheus.CounterValue, name, help, value, labels)
}

// Histogram adds count durations, of which within[s] took at most s seconds.
func (p Page) Histogram(name, help string, count uint64, sum time.Duration, within map[float64]uint64, labels ...string) {
	p.out <- prometheus.MustNewConstHistogram(describe(name, help, labels), count, sum.Seconds(), within)
}

func (p Page) add(kind prometheus.ValueType, name, help string, value float64, labels []string) {
	p.out <- prometheus.MustNewConstMetric(describe(name, help, labels), kind, value)
}

func describe(name, help string, labels []string) *prometheus.Desc {
	fixed := prometheus.Labels{}
	for i := 0; i < len(labels); i += 2 {
		fixed[labels[i]] = strings.ToValidUTF8(labels[i+1], "\ufffd") // values may come from a user's program
	}
	return prometheus.NewDesc(prefix+name, help, nil, fixed)
}
