// Package handlers holds the cases of the differential test: each is a handler, and a request
// that exercises it. The test runs them under net/http and in a cluster, and compares what the
// client gets and what the handler notes.
package handlers

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"time"
)

// Sizes on either side of the gateway's limits.
const (
	// Large is streamed in either direction, and is still stored under a key.
	Large = 300_000
	// Huge is not stored.
	Huge = 2 << 20
)

// Case is one exchange.
type Case struct {
	Name  string
	Serve func(w http.ResponseWriter, r *http.Request, note Note)

	// Method is POST unless it is set.
	Method          string
	Header, Trailer http.Header
	Body            []byte
	// Chunked sends the body without a length. With Stall, its last byte is never sent.
	Chunked, Stall bool
	// HalfClose ends the client's sending after the request. Leave closes its connection once
	// the handler has begun. AfterUpgrade is sent once the response's head has come.
	HalfClose, Leave bool
	AfterUpgrade     string

	// Only lists the protocols to which the case applies, if not all. Unkeyed marks a case
	// that a key changes by design, since the body is then read first and the client may leave.
	Only    []string
	Unkeyed bool
	// Fails marks a response that is not whole, even where net/http cannot show it.
	Fails bool
	// Unstored marks an answer that is given only to the first attempt.
	Unstored bool
}

// Note records something that a handler saw.
type Note func(values ...any)

// The protocols, as in Request.Proto.
const (
	HTTP10 = "HTTP/1.0"
	HTTP11 = "HTTP/1.1"
	HTTP2  = "HTTP/2.0"
)

var (
	http1  = []string{HTTP10, HTTP11}
	framed = []string{HTTP11, HTTP2}
	http11 = []string{HTTP11}
)

// Cases lists every case.
func Cases() []Case {
	return slices.Concat(headCases(), lengthCases(), streamCases(), requestCases(), connectionCases(), libraryCases())
}

// Text returns n bytes that are sniffed as HTML.
func Text(n int) []byte {
	return append([]byte("<html>"), bytes.Repeat([]byte("0123456789"), n/10+1)...)[:n]
}

func flush(w http.ResponseWriter) { w.(http.Flusher).Flush() }

// run is one run of a handler.
type run struct {
	began, ended chan struct{}
	mu           sync.Mutex
	notes        strings.Builder
}

// New returns a handler that serves the case numbered N at /case/N/ID. It answers /began/ID once
// that run has begun, and /notes/ID with its notes once it has ended. A second run of an ID panics.
func New() http.Handler {
	var runs sync.Map
	find := func(r *http.Request) *run {
		found, _ := runs.LoadOrStore(r.PathValue("id"), &run{began: make(chan struct{}), ended: make(chan struct{})})
		return found.(*run)
	}
	mux := http.NewServeMux()
	for i, c := range Cases() {
		mux.HandleFunc(fmt.Sprintf("/case/%d/{id}", i), func(w http.ResponseWriter, r *http.Request) {
			run := find(r)
			close(run.began)
			defer close(run.ended)
			c.Serve(w, r, func(values ...any) {
				run.mu.Lock()
				defer run.mu.Unlock()
				fmt.Fprintln(&run.notes, values...)
			})
		})
	}
	mux.HandleFunc("/upload", upload)
	mux.HandleFunc("/slow-reader/{id}", func(w http.ResponseWriter, r *http.Request) { outwait(w, find(r)) })
	mux.HandleFunc("/began/{id}", func(_ http.ResponseWriter, r *http.Request) { await(r, find(r).began) })
	mux.HandleFunc("/notes/{id}", func(w http.ResponseWriter, r *http.Request) {
		if run := find(r); await(r, run.ended) {
			fmt.Fprint(w, "ended\n", run.notes.String())
		}
	})
	return mux
}

func await(r *http.Request, event <-chan struct{}) bool {
	select {
	case <-event:
		return true
	case <-r.Context().Done():
		return false
	}
}

// outwait writes until its deadline interrupts a write that the client does not take.
func outwait(w http.ResponseWriter, run *run) {
	defer close(run.ended)
	err := http.NewResponseController(w).SetWriteDeadline(time.Now().Add(500 * time.Millisecond))
	for text := Text(Large); err == nil; {
		_, err = w.Write(text)
	}
	fmt.Fprintln(&run.notes, errors.Is(err, os.ErrDeadlineExceeded))
}
