package gateway

import (
	"strings"
	"time"

	"github.com/placewell/placewell/internal/cluster/failure"
	"github.com/placewell/placewell/internal/route"
)

// maxQuotedBody is how much of a handler's own error is kept, in bytes.
const maxQuotedBody = 200

// recordNotice keeps the gateway's part of a failure that it words itself.
func (q *request) recordNotice(n notice) {
	text, _, _ := strings.Cut(n.text, ";") // the rest is advice to the client
	if n.cause != "" {
		text += ": " + n.cause
	}
	q.record(n.outcome, text, n.peer)
}

// recordBreak keeps the gateway's part of a response that broke off after its head.
func (q *request) recordBreak(err error) {
	text := "the response broke off"
	if err != nil {
		text += ": " + err.Error()
	}
	q.record(q.outcome, text, route.MachineOf(err))
}

// recordStatus keeps the gateway's part of an error that the handler itself has answered with.
func (q *request) recordStatus() {
	var cause string
	if text := strings.TrimSpace(q.version.settings.HideStart(q.reply.Body, maxQuotedBody)); text != "" && q.head.Joined("Content-Encoding") == "" {
		cause = "the handler answered: " + text
	}
	q.record(done, cause, "")
}

func (q *request) record(outcome outcomeName, cause, peer string) {
	now := time.Now()
	r := failure.Record{
		RequestID: q.id[0], EndedMicros: now.UnixMicro(), TookMicros: now.Sub(q.arrived).Microseconds(),
		Outcome: outcome.String(), Status: q.status, Cause: cause, Path: q.r.URL.Path, Key: q.key, Peer: peer,
	}
	if q.version != nil {
		r.Version = q.version.number
	}
	if q.match.entry != nil {
		r.Route = q.match.entry.Pattern
	}
	q.gateway.config.Failures.Add(r)
}
