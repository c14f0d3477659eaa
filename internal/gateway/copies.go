package gateway

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"net/http"
	"time"

	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/store/scratch"
	"github.com/placewell/placewell/internal/transport/relay"
	"github.com/placewell/placewell/internal/transport/rpc"
)

// A sample is taken when its request has ended, and has only bytes. So a copy has no client, no claim in
// the ledger and no place in any count or limit, and its request cannot wait for it.

// maxSampledBody is the size of the largest body that is copied.
const maxSampledBody = 256 << 10

// ErrNoRoute is the error of a copy for which its version has no route.
var ErrNoRoute = errors.New("the version has no route for the request")

// A Sample is a real request that has been answered.
type Sample struct {
	// Route is its index in the version that served it.
	Route int
	// Request is for relay.ParseRequest, and Undo for scratch.NewSnapshot.
	Request, Undo []byte
	// Failed says that it was not done, or had a status of 400 or more.
	Failed bool
	Took   time.Duration
}

type sampling struct {
	version control.Version
	oneIn   []uint32
	keep    func(Sample)
}

// Sample gives keep one in oneIn[i] of the requests to each route i of a version, or none if that is 0. It
// replaces the last call. Keep must not block. The version's library must be of this release.
func (g *Gateway) Sample(version control.Version, oneIn []uint32, keep func(Sample)) {
	if len(oneIn) == 0 {
		g.sampling.Store(nil)
	} else {
		g.sampling.Store(&sampling{version, oneIn, keep})
	}
}

// drawSample decides whether the request's process should say what its writes replace.
func (q *request) drawSample() bool {
	s := q.gateway.sampling.Load()
	if s == nil || s.version != q.version.number || q.match.entry.index >= len(s.oneIn) {
		return false
	}
	oneIn := s.oneIn[q.match.entry.index]
	return oneIn > 0 && rand.Uint32N(oneIn) == 0 && !q.bodyStreamed && q.spooled == nil && len(q.bodyRead()) <= maxSampledBody
}

// keepSample is for a request that drawSample has chosen, and whose process has replied.
func (q *request) keepSample() {
	s := q.gateway.sampling.Load()
	if s == nil || s.version != q.version.number || q.stream != nil {
		return
	}
	sent := relay.Request{HTTP: q.r, Header: q.header, Local: q.local, Body: q.bodyRead()}
	s.keep(Sample{
		Route: q.match.entry.index, Request: sent.Append(make([]byte, 0, len(sent.Body)+512)), Undo: bytes.Clone(q.reply.Undo),
		Failed: q.reply.Outcome != relay.Done || q.reply.Status >= http.StatusBadRequest, Took: time.Since(q.arrived),
	})
}

// Copy runs a copy of a sample in a version, whether or not that serves. The copy has the given request ID, and host as its only store.
// The version's library must be of this release. An error matches outcome.ErrRefused if nothing ran.
func (g *Gateway) Copy(ctx context.Context, sample Sample, number control.Version, id string, host scratch.Host) (relay.Answer, error) {
	g.mu.Lock()
	v := g.versions[number]
	g.mu.Unlock()
	if v == nil || !g.leased(v) {
		return relay.Answer{}, outcome.Refused("%w", errLeaseLost)
	}
	copied, err := relay.ParseRequest(sample.Request)
	if err != nil {
		return relay.Answer{}, outcome.Refused("%w", err)
	}
	var m match
	if v.mux.ServeHTTP(&m, copied.HTTP); m.entry == nil {
		return relay.Answer{}, ErrNoRoute
	}
	copied.Version, copied.Route, copied.Wildcards, copied.ID = number, m.entry.index, m.entry.wildcards, id
	ctx, cancel := context.WithTimeout(ctx, m.entry.Timeout)
	defer cancel()
	encoded := copied.Append(nil)
	var reply []byte
	err = v.router.Do(ctx, m.entry.target(copied.HTTP), func(conn rpc.Coalescing, _ bool) (err error) {
		reply, err = scratch.Call(ctx, conn, relay.CopyOp, encoded, nil, host)
		return err
	})
	if err != nil {
		return relay.Answer{}, err
	}
	return relay.DecodeAnswer(reply)
}

// Queueing reports whether requests are waiting for their turn.
func (g *Gateway) Queueing() bool { return g.waiting.Load() > 0 }
