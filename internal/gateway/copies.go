package gateway

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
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

// ErrTimedOut is the error of a copy that has had all of its route's CopyTimeout.
var ErrTimedOut = errors.New("the copy has outlasted its route's timeout")

// A Sample is a real request that has been answered.
type Sample struct {
	// Route is its index in the version that served it.
	Route int
	// Request is for relay.ParseRequest, and Undo for scratch.NewSnapshot.
	Request, Undo []byte
	// Done is set if its handler's answer stood, which had the Status.
	Done    bool
	Status  int
	Arrived time.Time
	Took    time.Duration
	// PassedOver is set, with only Route, for a request that was drawn and cannot be copied.
	PassedOver scratch.Cause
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
	switch {
	case oneIn == 0 || rand.Uint32N(oneIn) != 0:
	case q.r.ContentLength > maxSampledBody || q.spooled != nil || len(q.bodyRead()) > maxSampledBody:
		s.keep(Sample{Route: q.match.entry.index, PassedOver: "its body is too large to copy"})
	case q.bodyStreamed:
		s.keep(Sample{Route: q.match.entry.index, PassedOver: "its body is streamed to the handler, as a gRPC call's is"})
	default:
		return true
	}
	return false
}

// keepSample is for a request that drawSample has chosen, and whose process has replied.
func (q *request) keepSample() {
	s := q.gateway.sampling.Load()
	if s == nil || s.version != q.version.number {
		return
	}
	sample := Sample{Route: q.match.entry.index}
	switch {
	case q.stream != nil:
		sample.PassedOver = "its answer is streamed"
	case q.outcome != done && q.outcome != failed, q.outcome == failed && q.reply.Outcome == relay.Done: // Nobody knows what it has written.
		sample.PassedOver = scratch.Fault
	default:
		sent := relay.Request{HTTP: q.r, Header: q.header, Local: q.local, Body: q.bodyRead()}
		sample.Request, sample.Undo = sent.Append(make([]byte, 0, len(sent.Body)+512)), bytes.Clone(q.reply.Undo)
		sample.Done, sample.Status, sample.Arrived, sample.Took = q.outcome == done, q.reply.Status, q.arrived, time.Since(q.arrived)
	}
	s.keep(sample)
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
	deadline := time.Now().Add(m.entry.CopyTimeout())
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	encoded := copied.Append(nil)
	var reply []byte
	err = v.router.Do(ctx, m.entry.target(copied.HTTP), func(conn rpc.Coalescing, _ bool) (err error) {
		reply, err = scratch.Call(ctx, conn, relay.CopyOp, encoded, nil, host)
		return err
	})
	var answer relay.Answer
	if err == nil {
		answer, err = relay.DecodeAnswer(reply)
	}
	// The process may be the first to notice the deadline, and its clock may run a little ahead.
	gaveUp := err != nil && !errors.Is(err, outcome.ErrRefused) || err == nil && answer.Outcome != relay.Done
	if gaveUp && time.Until(deadline) <= m.entry.CopyTimeout()/100 {
		return relay.Answer{}, ErrTimedOut
	}
	return answer, err
}

// Queueing reports whether requests are waiting for their turn.
func (g *Gateway) Queueing() bool { return g.waiting.Load() > 0 }
