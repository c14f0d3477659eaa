// Package door lets an operator's browser, and nothing else, read the dashboard
// that a manager serves.
//
// Any user or web page on the operator's host can reach a loopback port, so the
// URL holds a secret. It is in the path because a cookie would also be sent to
// every other port of the host.
package door

import (
	"context"
	"crypto/rand"
	"crypto/subtle"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"strings"
	"time"

	"github.com/placewell/placewell/internal/manager/admin"
)

const (
	maxHeader    = 16 << 10
	fetchTimeout = 10 * time.Second
	policy       = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; " +
		"base-uri 'none'; form-action 'none'; frame-ancestors 'none'"
)

// Fetch gets a document by its relative URL.
type Fetch = func(ctx context.Context, reference string) (admin.Document, error)

// Door is an open port.
type Door struct {
	// URL is the dashboard's. Whoever has it can read until Close.
	URL string

	secret string
	fetch  Fetch
	server *http.Server
}

// Open listens on a port of 127.0.0.1, or on any free one for 0.
func Open(port uint16, fetch Fetch) (*Door, error) {
	listener, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", port))
	if err != nil {
		return nil, err
	}
	d := &Door{secret: rand.Text(), fetch: fetch}
	d.URL = fmt.Sprintf("http://%s/%s/", listener.Addr(), d.secret)
	d.server = &http.Server{Handler: http.HandlerFunc(d.serve), MaxHeaderBytes: maxHeader, ReadTimeout: fetchTimeout}
	go func() { _ = d.server.Serve(listener) }() // it ends with Close
	return d, nil
}

// Close closes the port and its connections.
func (d *Door) Close() error { return d.server.Close() }

func (d *Door) serve(w http.ResponseWriter, r *http.Request) {
	h := w.Header()
	h.Set("Content-Security-Policy", policy)
	h.Set("Cross-Origin-Resource-Policy", "same-origin")
	h.Set("Referrer-Policy", "no-referrer")
	h.Set("X-Content-Type-Options", "nosniff")
	h.Set("Cache-Control", "no-store")
	secret, reference, whole := strings.Cut(strings.TrimPrefix(r.URL.RequestURI(), "/"), "/")
	if subtle.ConstantTimeCompare([]byte(secret), []byte(d.secret)) != 1 || !whole || !fromOperator(r) {
		http.Error(w, "Paste the whole URL that `placewell dashboard` printed into the address bar.", http.StatusForbidden)
		return
	}
	if r.Method != http.MethodGet {
		h.Set("Allow", http.MethodGet)
		http.Error(w, "The dashboard can only be read.", http.StatusMethodNotAllowed)
		return
	}
	ctx, cancel := context.WithTimeout(r.Context(), fetchTimeout)
	defer cancel()
	switch document, err := d.fetch(ctx, reference); {
	case err != nil:
		h.Set("Refresh", "3")
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
	case document.Type == "":
		http.NotFound(w, r)
	default:
		h.Set("Content-Type", document.Type)
		_, _ = w.Write(document.Body) // the browser may have left
	}
}

// fromOperator turns away other sites, and names that were pointed at this host. It
// allows any port, for the sake of SSH tunnels.
func fromOperator(r *http.Request) bool {
	host := (&url.URL{Host: r.Host}).Hostname()
	ip, _ := netip.ParseAddr(host) // a name gives the zero value
	site, origin := r.Header.Get("Sec-Fetch-Site"), r.Header.Get("Origin")
	return (host == "localhost" || ip.IsLoopback()) &&
		(site == "" || site == "none" || site == "same-origin") && (origin == "" || origin == "http://"+r.Host)
}
