package gateway

import (
	"cmp"
	"errors"
	"fmt"
	"hash/fnv"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/base/sleep"
	"github.com/placewell/placewell/internal/gateway/ledger"
	"github.com/placewell/placewell/internal/route"
	"github.com/placewell/placewell/internal/transport/relay"
	"github.com/placewell/placewell/internal/transport/rpc"
)

// unroutedTimeout bounds a keyed request that has no route to give it a timeout.
const unroutedTimeout = 10 * time.Second

// serveUnrouted answers for the version's mux. An older version may have had the
// route, so a key is looked up first.
func (q *request) serveUnrouted() {
	answer := q.match.answer()
	if q.key == "" {
		q.deliver(answer, nil)
		return
	}
	id, ok := q.identify()
	if !ok {
		q.tell(errManyCallers)
		return
	}
	q.startLife(time.Now(), unroutedTimeout)
	defer q.endLife()
	found, err := id.locate(&q.life, unroutedTimeout)
	switch standing := found.verdict.Standing; {
	case err != nil:
		q.fail(errNoLedger, err)
	// The mux's redirect is not stored if it begins a chain, so its retry finds a later hop's record.
	case standing == ledger.Free, standing == ledger.Mismatch && isRedirect(answer.Status):
		q.deliver(answer, nil)
	case standing == ledger.Claimed:
		stored := answer.Append(nil)
		q.deliver(answer, q.gateway.ledger.Settle(found.attempt, q.version.number, stored, id.links(stored)...))
	default:
		q.replay(found)
	}
}

// serveKeyed goes on if the client leaves, so that its retry finds the answer.
func (q *request) serveKeyed() {
	q.startLife(q.now(), q.match.entry.Timeout)
	defer q.endLife()
	for !q.tryKeyed() {
		if err := q.awaitReplica(); err != nil {
			q.deliver(&q.reply.Answer, err)
			return
		}
	}
}

// reclaimAfter paces the claims of a request whose module has only a replica that is leaving.
const reclaimAfter = 100 * time.Millisecond

// awaitReplica returns nil once the route's module can be reached, or else a refusal.
func (q *request) awaitReplica() error {
	if !sleep.For(&q.life, reclaimAfter) {
		return route.ErrAwaited
	}
	return q.version.router.Do(&q.life, q.match.entry.target(q.r), func(rpc.Coalescing, bool) error { return nil })
}

// tryKeyed answers the request, unless it is atomic and its module is moving. The claim has then begun a
// transaction, whose time would run out, and so is given up again.
func (q *request) tryKeyed() (answered bool) {
	book, timeout := q.gateway.ledger, q.match.entry.Timeout
	id, ok := q.identify()
	if !ok {
		q.tell(errManyCallers)
		return true
	}
	// One shard's queue is not the route's, so this wait is no measurement.
	if err := id.admit(&q.life); err != nil {
		q.fail(errOverloaded, err)
		return true
	}
	began := q.now()
	found, err := id.locate(&q.life, timeout)
	claiming := time.Since(began)
	if errors.Is(err, ledger.ErrUntraced) {
		q.withholdOutcome(err)
		return true
	}
	if err != nil {
		book.Release(found.reservation)
		q.queued, q.measured = claiming, true
		q.fail(errNoLedger, err)
		return true
	}
	if found.verdict.Standing != ledger.Claimed {
		q.replay(found)
		return true
	}
	if q.overlap.forwarded {
		// The process has counted its wait for the claim among the request's queues.
		err, claiming = q.overlap.err, min(q.reply.Overlapped.Waited, q.reply.Queued)
		q.reply.Queued -= claiming
		q.queued -= claiming
	} else {
		q.attempt = found.attempt
		err = q.forward(began.Add(claiming))
	}
	began = q.now()
	if errors.Is(err, outcome.ErrRefused) {
		book.Release(found.attempt)
		book.Release(found.reservation)
		if errors.Is(err, route.ErrAwaited) {
			return false
		}
	} else if err != nil || !q.awaitPosted(began) {
		if cmp.Or(q.status, q.reply.Status) == http.StatusNotModified {
			id.withValidators = true
			found.attempt.Require(id.fingerprint())
		}
		if q.match.entry.Atomic {
			err = id.decide(err)
		} else {
			stored := q.toStore(err)
			found.attempt.Priority = q.match.entry.Priority
			err = cmp.Or(err, book.Settle(found.attempt, q.version.number, stored, id.links(stored)...))
		}
	}
	q.inLedger = claiming + time.Since(began)
	q.queued += q.inLedger // the store is a queue like any other
	q.deliver(&q.reply.Answer, err)
	return true
}

// toStore returns what a retry should get, or nil if it cannot be given anything.
func (q *request) toStore(err error) []byte {
	switch {
	case err != nil && q.version.tellsCauses:
		return (&relay.Answer{Result: relay.Result{Outcome: relay.Unknown, Cause: err.Error()}}).Append(nil)
	case err != nil: // A program may settle a key only if it is stored that the client got no answer.
		return (&relay.Answer{Result: relay.Result{Outcome: relay.Unknown}}).Append(nil)
	case q.stream == nil || q.reply.Outcome != relay.Done:
		return q.reply.Encoded
	}
	return q.stream.whole(&q.reply.Answer)
}

// replay answers a request whose key another attempt has used, or whose own process stored the answer but did not reply.
func (q *request) replay(found hop) {
	verdict := found.verdict
	if !q.gateway.leased(q.version) {
		problem := errNoRight
		if q.overlap.forwarded {
			problem, q.namesVersion = errUnknown, true // The version tells a client that the ledger may know more.
		}
		q.tell(problem)
		return
	}
	if q.overlap.forwarded && verdict.Version == q.version.number {
		q.namesVersion = true // The answer is this attempt's own, and so no replay.
	} else if verdict.Version != 0 {
		q.w.Header().Set(OriginalVersionHeader, strconv.FormatUint(verdict.Version, 10))
	}
	switch answer, err := relay.DecodeAnswer(verdict.Answer); {
	case verdict.Standing == ledger.Running:
		q.tell(errRunning)
	case found.circular:
		q.tell(errCircular)
	case verdict.Standing == ledger.Mismatch && found.sameCaller:
		q.tell(errOtherRequest)
	case verdict.Standing == ledger.Mismatch:
		q.tell(errOtherCredentials)
	case err != nil:
		q.tell(errNoAnswer)
	case !q.acceptsEncoding(answer.Header):
		q.tell(errOtherEncoding)
	case !q.overlap.forwarded && q.losesTrailer(&answer):
		q.tell(errReplayLosesTrailers)
	default:
		if answer.Outcome == relay.Done {
			q.w.Header().Set(HeadDigestHeader, headDigest(answer.Status, answer.Header))
		}
		q.write(&answer)
	}
}

// headDigest lets a client tell whether a replay is the answer that broke off, or one that Settle has given since.
func headDigest(status int, fields relay.Fields) string {
	sum := fnv.New64a()
	fmt.Fprint(sum, status, maps.Collect(fields.All)) // which prints a map in order
	return strconv.FormatUint(sum.Sum64(), 36)
}

// acceptsEncoding reports whether a retry may be given a stored answer's bytes. One that names
// no encoding takes any, unless the handler has said that it chose by that header.
func (q *request) acceptsEncoding(stored relay.Fields) bool {
	listed := func(values []string) []string {
		return strings.Split(strings.ToLower(strings.ReplaceAll(strings.Join(values, ","), " ", "")), ",")
	}
	offers := q.header.Values("Accept-Encoding")
	if offers == nil && !slices.Contains(listed(valuesOf(stored, "Vary")), "accept-encoding") {
		return true
	}
	accepted := map[string]bool{"": true, "identity": true}
	for _, offer := range listed(offers) {
		name, weight, weighed := strings.Cut(offer, ";q=")
		accepted[name] = accepted[name] || !weighed || strings.Trim(weight, "0.") != ""
	}
	return !slices.ContainsFunc(listed(valuesOf(stored, "Content-Encoding")), func(coding string) bool {
		yes, named := accepted[coding]
		return !yes && (named || !accepted["*"])
	})
}
