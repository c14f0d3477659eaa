package gateway

import (
	"context"
	"errors"
	"net/http"
	"time"

	"github.com/placewell/placewell/internal/base/clock"
	"github.com/placewell/placewell/internal/base/lifetime"
	"github.com/placewell/placewell/internal/cluster/outcome"
	"github.com/placewell/placewell/internal/gateway/ledger"
	"github.com/placewell/placewell/internal/gateway/overload"
	"github.com/placewell/placewell/internal/transport/buffer"
	"github.com/placewell/placewell/internal/transport/relay"
	"github.com/placewell/placewell/internal/transport/rpc"
)

var errLeaseLost = errors.New("the machine's lease has ended")

// request is one request on its way through the gateway.
type request struct {
	gateway *Gateway
	w       http.ResponseWriter
	r       *http.Request
	arrived time.Time
	id      requestID

	key     string
	attempt *ledger.Attempt // once the key is claimed
	body    *buffer.Buffer  // nil if there is none, or it is streamed

	// These are set by enter. The last two are nil unless it found a route.
	usage        *usage
	heldBytes    int
	earlyVersion *version
	earlyEntry   *entry

	version *version
	pinned  clock.Time
	match   match

	limiter *overload.Limiter // nil until it has a route
	ticket  overload.Ticket   // in flight until it ends or starts to stream
	waited  time.Duration     // for its turn

	life      lifetime.Context // of its run
	toClient  lifetime.Link
	departure disconnectNotifier

	encoded []byte    // while it is forwarded
	sent    time.Time // to the last process that was tried
	reply   relay.Reply

	queued time.Duration
	// inLedger is the time of its claim and answer, and inHandler is known only if it was sampled.
	inLedger, inHandler time.Duration

	status int     // of the response, once its head is known
	stream *stream // nil unless some of the response was streamed

	// The small fields lie together, which keeps the whole in a smaller size class.
	outcome      outcomeName
	bodyStreamed bool
	continued    bool // the client has been sent 100 Continue
	turnedAway   bool // its turn never came
	narrow       bool // its stream is
	hopped       bool
	measured     bool // queued is known
	openEnded    bool // it is an event stream or an upgrade
}

// ServeHTTP serves a client's request.
func (g *Gateway) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if r.URL.Path == HealthPath {
		g.health(w, r)
		return
	}
	q := &request{gateway: g, w: w, r: r, outcome: unknown, arrived: time.Now()}
	defer q.end()
	q.limitReading(clientTimeout)
	entered := q.enter()
	if !q.name() {
		q.tell(errBadRequestID)
		return
	}
	if !entered {
		q.tell(errOverloaded)
		return
	}
	if problem, ok := q.takeIn(); !ok {
		q.tell(problem)
		return
	}
	routed := q.route()
	if routed && q.match.entry != nil && q.takeTurn() {
		routed = q.route()
	}
	switch {
	case !routed:
		q.tell(errNoRight)
	case q.match.entry == nil:
		q.serveUnrouted()
	case q.turnedAway:
		if q.r.Context().Err() == nil {
			q.noteRefusal("route_overloaded", "Requests were refused after waiting for their turn, because the route's requests meet long queues.")
		}
		q.tell(errOverloaded)
	case q.key == "":
		q.servePlain()
	default:
		q.serveKeyed()
	}
}

// end gives back all that the request holds, and counts it.
func (q *request) end() {
	g := q.gateway
	if q.openEnded {
		g.openEnded.Add(-1)
	}
	q.leave()
	if q.body != nil {
		q.body.Free()
	}
	if q.match.entry == nil {
		g.unrouted[q.outcome].Add(1)
	}
	if q.version == nil && q.limiter == nil {
		return
	}
	gone := q.outcome != done && q.r.Context().Err() != nil || q.stream == nil && q.departure.left.Load()
	g.mu.Lock()
	now := g.config.Now()
	if e := q.match.entry; e != nil {
		e.count(q.outcome, q.hopped, q.key != "", q.waited+now.Sub(q.pinned))
		e.countRun(q, gone)
		e.countTime(q, q.waited+now.Sub(q.pinned))
		if q.measured && q.ticket.InFlight() {
			q.limiter.Observe(now, &q.ticket, q.queued, e.Timeout)
		}
	}
	if q.limiter != nil {
		if gone {
			q.limiter.Abandoned(now, &q.ticket)
		}
		q.limiter.Leave(now, &q.ticket)
	}
	drained := q.version != nil && g.unpin(q.version, now)
	g.mu.Unlock()
	if drained {
		g.config.Changed()
	}
}

// now is time.Now at half the cost, since it does not read the wall clock.
func (q *request) now() time.Time { return q.arrived.Add(time.Since(q.arrived)) }

func (q *request) servePlain() {
	began := q.now()
	q.life.Until = began.Add(q.match.entry.Timeout)
	q.followClient()
	defer q.life.Cancel()
	defer q.toClient.Break()
	err := q.forward(began)
	q.deliver(&q.reply.Answer, err)
}

// forward runs the request in a process of its version, and sets reply. An error matches
// outcome.ErrRefused only if nothing ran.
func (q *request) forward(began time.Time) error {
	e := q.match.entry
	if q.bodyStreamed {
		q.limitReading(e.Timeout)
	}
	if q.version.traced {
		q.r.Header.Set(relay.WaitedHeader, time.Since(q.arrived).String())
	}
	encoded := buffer.Get(len(q.bodyRead()) + 512)
	defer encoded.Free()
	relayed := relay.Request{Version: q.version.number, Route: e.index, HTTP: q.r, Wildcards: e.wildcards, Body: q.bodyRead(), Streamed: q.bodyStreamed}
	relayed.ID, relayed.Token, relayed.StreamsEarly = q.id.String(), q.attempt.Token(), q.shortOfRoom()
	encoded.B = relayed.Append(encoded.B)
	q.encoded = encoded.B
	err := q.version.router.Do(&q.life, e.target(q.r), q.send)
	switch {
	case q.stream != nil:
	case err == nil:
		q.queued, q.measured = q.sent.Sub(began)+q.reply.Queued, true
	case errors.Is(err, outcome.ErrRefused), errors.Is(q.life.Err(), context.DeadlineExceeded):
		// When nothing comes back at all, these are the only sign of a queue.
		q.queued, q.measured = time.Since(began), true
	}
	return err
}

func (q *request) send(conn rpc.Coalescing, sameMachine bool) (err error) {
	q.hopped, q.narrow, q.sent = !sameMachine, q.crowded(), q.now()
	q.reply, err = relay.Forward(&q.life, conn, q.encoded, (*client)(q), q.narrow)
	q.noteTimed()
	return err
}
