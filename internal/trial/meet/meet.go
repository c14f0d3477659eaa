// Package meet is how client hosts take part in one trial. Each joins the
// conductor's host over HTTP, gets its share of the traffic, sets its clock by the
// conductor's, and hands in its evidence. Only data passes: no host runs anything
// on another's word. Nothing is authenticated, so it is for a test network.
package meet

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"time"
)

// prefix carries the protocol's version.
const prefix = "/trial/2"

// Meeting is the conductor's side.
type Meeting struct {
	dir      string
	maxBytes int64
	server   http.Server

	full, begun, complete chan struct{}
	plan                  any // set before begun is closed
	origin                time.Time

	mu       sync.Mutex
	joined   []bool
	strains  []float64
	handedIn map[int]bool
}

type invitation[Plan any] struct {
	Share int
	Plan  Plan
}

// Open starts to take that many hosts. Their evidence, of at most maxBytes each, goes in dir.
func Open(l net.Listener, hosts int, dir string, maxBytes int64) *Meeting {
	m := &Meeting{
		dir: dir, maxBytes: maxBytes, joined: make([]bool, hosts), strains: make([]float64, hosts), handedIn: map[int]bool{},
		full: make(chan struct{}), begun: make(chan struct{}), complete: make(chan struct{}),
	}
	mux := http.NewServeMux()
	mux.HandleFunc("POST "+prefix+"/join", m.join)
	mux.HandleFunc("GET "+prefix+"/clock", m.clock)
	mux.HandleFunc("POST "+prefix+"/portion/{share}", m.portion)
	mux.HandleFunc("PUT "+prefix+"/evidence/{share}", m.take)
	m.server.Handler, m.server.ReadHeaderTimeout = mux, time.Minute
	go func() { _ = m.server.Serve(l) }() // a listener that fails shows as hosts that never come
	return m
}

// Close stops listening.
func (m *Meeting) Close() {
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	_ = m.server.Shutdown(ctx) // lets the last host hear that its evidence arrived
	m.server.Close()
}

// Full is closed when every host has joined.
func (m *Meeting) Full() <-chan struct{} { return m.full }

// Begin gives every host the plan, and makes origin time 0 for all.
func (m *Meeting) Begin(plan any, origin time.Time) {
	m.plan, m.origin = plan, origin
	close(m.begun)
}

// Await returns when all the evidence is in, or else says whose is missing.
func (m *Meeting) Await(ctx context.Context) error {
	select {
	case <-m.complete:
		return nil
	case <-ctx.Done():
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	return fmt.Errorf("only %d of %d client hosts handed in their evidence: %w", len(m.handedIn), len(m.joined), ctx.Err())
}

// File is where the evidence of a share is kept.
func File(dir string, share int) string {
	return filepath.Join(dir, fmt.Sprintf("host%d.evidence", share))
}

func (m *Meeting) join(w http.ResponseWriter, r *http.Request) {
	share := m.seat()
	if share < 0 {
		http.Error(w, "this trial has all its client hosts", http.StatusConflict)
		return
	}
	select {
	case <-m.begun:
		_ = json.NewEncoder(w).Encode(invitation[any]{share, m.plan}) // shows as missing evidence
	case <-r.Context().Done():
		m.mu.Lock()
		defer m.mu.Unlock()
		m.joined[share] = false
	}
}

func (m *Meeting) seat() int {
	m.mu.Lock()
	defer m.mu.Unlock()
	share := slices.Index(m.joined, false)
	if share >= 0 {
		m.joined[share] = true
	}
	select {
	case <-m.full:
	default:
		if !slices.Contains(m.joined, false) {
			close(m.full)
		}
	}
	return share
}

func (m *Meeting) clock(w http.ResponseWriter, r *http.Request) {
	select {
	case <-m.begun:
		fmt.Fprint(w, int64(time.Since(m.origin)))
	case <-r.Context().Done():
	}
}

// shareOf returns the share that a request names, or else answers it.
func (m *Meeting) shareOf(w http.ResponseWriter, r *http.Request) (share int, ok bool) {
	share, err := strconv.Atoi(r.PathValue("share"))
	if ok = err == nil && share >= 0 && share < len(m.joined); !ok {
		http.Error(w, "no such share", http.StatusNotFound)
	}
	return share, ok
}

func (m *Meeting) take(w http.ResponseWriter, r *http.Request) {
	share, ok := m.shareOf(w, r)
	if !ok {
		return
	}
	file, err := os.Create(File(m.dir, share))
	if err == nil {
		_, err = io.Copy(file, http.MaxBytesReader(w, r.Body, m.maxBytes))
		err = errors.Join(err, file.Close())
	}
	if err != nil {
		http.Error(w, err.Error(), http.StatusInternalServerError)
		return
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if !m.handedIn[share] {
		if m.handedIn[share] = true; len(m.handedIn) == len(m.joined) {
			close(m.complete)
		}
	}
}
