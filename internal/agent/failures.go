package agent

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"github.com/placewell/placewell/internal/agent/traffic"
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/cluster/failure"
	"github.com/placewell/placewell/internal/transport/relay"
)

// maxFailedCalls bounds the list of a request's failed calls, which starts again when it is full.
const maxFailedCalls = 16

// failureLog is what a request keeps in case it fails. Nothing is formatted until then.
type failureLog struct {
	// id is empty outside a request. It lies in room, unless it is longer than a UUID.
	id   []byte
	room [40]byte
	last atomic.Pointer[failedCall]
}

type failedCall struct {
	method int
	err    error
	remote bool
	peer   string
	before *failedCall
	count  int
}

func setID[T string | []byte](t *failureLog, id T) { t.id = append(t.room[:0], id...) }

// RequestID returns the ID of the request that ctx works for, or "".
func RequestID(ctx context.Context) string {
	if f := frameOf(ctx); f != nil {
		return string(f.scope.request.failures.id)
	}
	return ""
}

// noteFailed adds the call to its request's failureLog, unless err is nil. It returns err.
func (c *callState) noteFailed(err error, remote bool, peer string) error {
	t := &c.scope.request.failures
	if err == nil || len(t.id) == 0 {
		return err
	}
	for call := (&failedCall{method: int(c.site.Method), err: err, remote: remote, peer: peer}); ; {
		last := t.last.Load()
		if call.before, call.count = nil, 1; last != nil && last.count < maxFailedCalls {
			call.before, call.count = last, last.count+1
		}
		if t.last.CompareAndSwap(last, call) {
			return err
		}
	}
}

// countError counts a run's failure. It is the run's own unless one of the request's calls has failed.
func (r *request) countError(node *traffic.Node) { node.Errors.Count(r.failures.last.Load() == nil) }

// recordCall keeps this process's part of a request, if a call that it served has failed. Whether the
// request will fail is not known here, and its caller may be gone.
func (a *Agent) recordCall(f *frame, end ending) {
	if f == nil || end.err == nil && !end.lapsed {
		return
	}
	err := cmp.Or(end.err, errNoLease)
	method := a.config.Program.Description.Methods[f.at.Node.Method].Name
	a.record(f, failure.Record{Method: method, Outcome: outcomeOf(err)}, err)
}

// recordRequest keeps this process's part of a request whose handler has ended, if it has failed.
func (w *response) recordRequest(result relay.Result, end ending) {
	if w.scope == nil || result.Outcome == relay.Done && w.status < http.StatusInternalServerError {
		return
	}
	err := cmp.Or(end.err, end.late)
	if err == nil && end.lapsed {
		err = errNoLease
	}
	told := w.ended(result)
	w.scope.agent.record(w.scope.request.handler, failure.Record{Outcome: told.Outcome, Status: told.Status}, err)
}

func (a *Agent) record(f *frame, r failure.Record, cause error) {
	program, t := &a.config.Program.Description, &f.scope.request.failures
	if a.config.Failures == nil || len(t.id) == 0 {
		return
	}
	r.RequestID, r.EndedMicros, r.Version, r.Module = string(t.id), time.Now().UnixMicro(), f.versionState().version, a.moduleName(f.at.Node.Module)
	if route := f.at.Node.Route.Index; route != control.NoRoute {
		r.Route = program.Routes[route].Pattern
	}
	// Package fmt survives an Error method that panics.
	if cause != nil {
		r.Cause = a.config.Settings.HideText(fmt.Sprint(cause))
	}
	for call := t.last.Load(); call != nil; call = call.before {
		m := program.Methods[call.method]
		r.Calls = append(r.Calls, failure.Call{
			Module: a.moduleName(m.Module), Method: m.Name, Error: a.config.Settings.HideText(fmt.Sprint(call.err)), Remote: call.remote, Peer: call.peer,
		})
	}
	slices.Reverse(r.Calls)
	a.config.Failures.Add(r)
}
