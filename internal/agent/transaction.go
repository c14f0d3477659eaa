package agent

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"strings"

	"github.com/placewell/placewell/internal/agent/goroutine"
	"github.com/placewell/placewell/internal/agent/txn"
	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/gateway/ledger"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/transport/relay"
)

// Each call in a transaction gets a scope of its own, as a timed one does, and that holds its txn.Scope.
// So a call outside a transaction pays only for the tests of a pointer and a flag.

var errNotBegun = outcome.Refused("the route is Atomic, and its gateway has not begun a transaction")

var (
	errLateStatus  = errors.New("the handler of an Atomic route gave an error status after its response had begun as a success")
	errNoRPCStatus = errors.New("the gRPC or Connect response of an Atomic route must end in a status, with no compression but gzip")
	errNoAnswer    = errors.New("the handler of an Atomic route got an error from a call or operation, and returned with no answer; to commit all the same, write a status")
	errUpgrade     = errors.New("an Atomic route cannot switch protocols")
	errErrorInBody = errors.New("the handler of an Atomic route made writes, and answered with a GraphQL or JSON-RPC error under the status of a success; " +
		"give it a status of 400 or above, or call Succeed to commit all the same")
)

// enterTransaction gives the call its part in the transaction of ctx, if that has one.
func (c *callState) enterTransaction(ctx context.Context, from *frame) (err error) {
	if concerned := txn.Concerned(ctx); concerned != nil {
		c.cleanup.any, c.cleanup.concerned = true, concerned
	}
	if err := txn.CheckContext(ctx, true); err != nil {
		return err
	}
	inBody := txn.InBody()
	if inBody || from.function.HasBodies() {
		c.cleanup.any, c.cleanup.bodyLabels = true, goroutine.CurrentLabels()
	}
	if inBody {
		txn.SuspendBody()
	}
	if caller := txn.Of(ctx); caller != nil {
		c.cleanup.any = true
		c.cleanup.txn, err = caller.Enter()
	}
	return err
}

// departTransaction returns the transaction as the header of a remote call has it.
func (c *callState) departTransaction() ([]byte, error) {
	s := c.scope
	defer s.timed.Child(control.InStore).End()
	return s.txn.Depart(s.context(), kv.Writer(s.agent.authorOf(c.from)), &s.agent.methods[c.site.Method].habit)
}

// closeTransaction waits for the writes of a handler or method that has returned.
func (s *scope) closeTransaction() {
	defer s.timed.Child(control.InStore).End()
	s.txn.Close()
}

// transactionOf returns the transaction of a request to an Atomic route. The claim of a key has begun it.
func (a *Agent) transactionOf(ctx context.Context, x *relay.Exchange) (*txn.Scope, error) {
	switch {
	case !x.Atomic():
		return nil, errNotBegun
	case x.Transaction() == "":
		return txn.New(ctx, a.data).Using(a.session), nil
	}
	return a.join(ctx, []byte(x.Transaction()))
}

func (a *Agent) join(ctx context.Context, encoded []byte) (*txn.Scope, error) {
	s, err := txn.Join(ctx, a.data, encoded)
	if err != nil {
		return nil, err
	}
	return s.Using(a.session), nil
}

// putAgain is the process's ledger.Putter.
func (a *Agent) putAgain(ctx context.Context, transaction []byte, by kv.Writer, fresh kv.Rider) error {
	if !a.lease.valid() {
		return errNoLease
	}
	s, err := a.join(ctx, transaction)
	if err != nil {
		return err
	}
	defer s.Close()
	return a.config.Settings.Hide(s.Make(ctx, by, fresh))
}

// decide turns the result that any other route would have had into that of an Atomic one. The gateway
// commits a request with a key, along with its answer. Any other is committed here.
func (w *response) decide(ctx context.Context, result relay.Result, end *ending) relay.Result {
	s, a, keyed := w.scope, w.scope.agent, w.Transaction() != ""
	if keyed && result.Outcome == relay.Done && w.isSuccess() {
		writes := s.timed.Child(control.InStore)
		s.txn.Prepare(kv.Writer{Version: w.Version()})
		writes.End()
	}
	decision, err := s.txn.Decision(w.isSuccess())
	if keyed {
		w.Decision = ledger.AppendDecision(make([]byte, 0, 256), a.config.Store, &decision)
	}
	if result.Outcome != relay.Done {
		end.err = cmp.Or(end.err, err, end.late, outcome.ErrUnknown)
		retryable := result.Retryable || result.Outcome == relay.Unknown || outcome.Retryable(err)
		if !keyed && retryable {
			_ = s.txn.Abort(end.err) // The cause is known.
		} else if !keyed {
			if err := s.txn.Commit(ctx, kv.Writer(a.authorOf(s.request.handler)), false); outcome.Retryable(err) {
				end.err, retryable = errors.Join(err, end.err), true
			}
		}
		return relay.Result{Outcome: relay.Aborted, Retryable: retryable, Cause: a.cause(end.err)}
	}
	if !keyed {
		commit := s.timed.Child(control.InStore)
		err = s.txn.Commit(ctx, kv.Writer(a.authorOf(s.request.handler)), w.isSuccess())
		commit.End()
	}
	if err == nil {
		return result
	}
	end.err = err
	if errors.Is(err, outcome.ErrUnknown) {
		return relay.Result{Outcome: relay.Unknown, Cause: a.cause(err)}
	}
	return relay.Result{Outcome: relay.Aborted, Retryable: outcome.Retryable(err), Cause: a.cause(err)}
}

// checkVerdict returns an error unless the handler, its client and isSuccess are sure to agree on whether the answer is a success.
func (w *response) checkVerdict() error {
	kind, succeeded := w.Header().Get("Content-Type"), w.scope.request.succeeded.Load()
	switch {
	case w.Status() >= http.StatusBadRequest:
	case w.gaveError:
		return errLateStatus
	case w.silent && w.grpcStatus() == "" && w.scope.txn.GotError() && !succeeded:
		return errNoAnswer
	case w.Status() == http.StatusSwitchingProtocols:
		return errUpgrade
	case w.last != nil && len(w.last.held) > 0:
		if len(w.last.body()) == 0 {
			return errNoRPCStatus
		}
	case strings.HasPrefix(kind, "application/connect+"), strings.HasPrefix(kind, "application/grpc") && w.grpcStatus() == "":
		return errNoRPCStatus
	case !succeeded && w.scope.txn.Wrote() && hasErrorInBody(w.Held()):
		return errErrorInBody
	}
	return nil
}

// isSuccess reports whether the handler's answer says that its work was done.
func (w *response) isSuccess() bool {
	if w.last != nil && len(w.last.held) > 0 && !w.last.isSuccess() {
		return false
	}
	return w.status < http.StatusBadRequest && !w.reportsError()
}
