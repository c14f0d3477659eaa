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
)

// Handler holds what the program gave to placewell.ServeMetrics.
var Handler atomic.Pointer[http.Handler]

// Serve offers the Handler's page to nodes.
func Serve(server *rpc.Server) {
	mux := rpc.NewMux()
	opPage.Handle(mux, render)
	server.Handle(service, []pki.Role{pki.Node}, mux.Accept)
}

func render(ctx context.Context, _ struct{}) (text []byte, err error) {
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("the handler of metrics panicked: %v", cause)
		}
	}()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "/metrics", http.NoBody)
	if err != nil {
		return nil, err
	}
	p := page{header: http.Header{}}
	(*Handler.Load()).ServeHTTP(&p, request)
	return p.text, cmp.Or(p.err, ctx.Err()) // A handler that ran out of time may have written half a page.
}

// page is the http.ResponseWriter of one scrape.
type page struct {
	header http.Header
	text   []byte
	err    error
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
	conn, err := dialer.Dial(ctx, process.Address, rpc.Target{Role: pki.Process, Service: service, Incarnation: process.Incarnation})
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	return opPage.Call(ctx, conn, struct{}{})
}
