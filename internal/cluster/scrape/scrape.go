// Package scrape carries a program's own metrics from each of its processes to their node.
// It passes the page on unread, so a user's binary links no library of metrics but its own.
package scrape

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"sync/atomic"

	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/transport/pki"
	"github.com/placewell/placewell/internal/transport/rpc"
)

const (
	service = "scrape"
	opPage  = rpc.Op[struct{}, []byte](1)
	// MaxPage is the most bytes of metrics that one process may give.
	MaxPage = 4 << 20
	// maxRuns is the most calls of the handler at a time, so that one which hangs does not pile up with each scrape.
	maxRuns = 4
)

// Handler holds what the program gave to placewell.ServeMetrics.
var Handler atomic.Pointer[http.Handler]

// Serve offers the Handler's page to nodes.
func Serve(server *rpc.Server) {
	mux := rpc.NewMux()
	opPage.Handle(mux, newRenderer().render)
	server.Handle(service, []pki.Role{pki.Node}, mux.Accept)
}

// A renderer holds a token for each call of the handler that has yet to return.
type renderer chan struct{}

func newRenderer() renderer { return make(renderer, maxRuns) }

// render returns when ctx ends, even if the handler does not, since a process that
// stops waits for its calls before it closes its modules.
func (r renderer) render(ctx context.Context, _ struct{}) ([]byte, error) {
	select {
	case r <- struct{}{}:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	p, written := &page{header: http.Header{}}, make(chan struct{})
	go func() {
		defer close(written)
		defer func() { <-r }()
		p.fill(ctx)
	}()
	select {
	case <-written:
		return p.text, cmp.Or(p.err, ctx.Err()) // A handler that ran out of time may have written half a page.
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// page is the http.ResponseWriter of one scrape.
type page struct {
	header http.Header
	text   []byte
	err    error
}

// fill has the handler write the page.
func (p *page) fill(ctx context.Context) {
	defer func() {
		if cause := recover(); cause != nil {
			p.err = fmt.Errorf("the handler of metrics panicked: %v", cause)
		}
	}()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "/metrics", http.NoBody)
	if err != nil {
		p.err = err
		return
	}
	(*Handler.Load()).ServeHTTP(p, request)
}

func (p *page) Header() http.Header { return p.header }

func (p *page) WriteHeader(status int) {
	if status != http.StatusOK {
		p.err = fmt.Errorf("the handler of metrics answered %d", status)
	}
}

func (p *page) Write(text []byte) (int, error) {
	if len(p.text)+len(text) > MaxPage {
		p.err = fmt.Errorf("the metrics are over the limit of %d MiB", MaxPage>>20)
		return 0, p.err
	}
	p.text = append(p.text, text...)
	return len(text), nil
}

// Fetch returns the page of a process.
func Fetch(ctx context.Context, dialer *rpc.Dialer, process control.ProcessStatus) ([]byte, error) {
	target := rpc.Target{Role: pki.Process, Service: service, Incarnation: process.Incarnation}
	return opPage.CallOnce(ctx, dialer, process.Address, target, struct{}{})
}
