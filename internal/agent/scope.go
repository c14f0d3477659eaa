package agent

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/placewell/placewell/internal/agent/goroutine"
	"github.com/placewell/placewell/internal/agent/table"
	"github.com/placewell/placewell/internal/agent/timing"
	"github.com/placewell/placewell/internal/agent/traffic"
	"github.com/placewell/placewell/internal/agent/txn"
	"github.com/placewell/placewell/internal/base/lifetime"
	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/store/kv"
)

// request is what all of one request's work in this process shares.
type request struct {
	// versionState is nil for work that may outlast any version number.
	versionState *versionState
	// origin is the context in which it entered the process, which is told of its waits in queues.
	// No context that a module derives leads there, since a frame hides its parent's values.
	origin context.Context
	// unknown is set once anything in it has had an unknown outcome.
	unknown atomic.Bool
	// leftRunning is set once a method in another process has returned with calls or writes under way, and succeeded by Succeed.
	leftRunning, succeeded atomic.Bool
	// calls counts the table writes under way, and the calls that may outlast the handler or method. It leaves out the local
	// calls of owner, which is the goroutine that runs the handler or method, if that is known.
	calls atomic.Int32
	owner goroutine.ID
	// cancellables is nil until it has such a step.
	cancellables atomic.Pointer[cancellables]
	// workload is the process's, or nil for work that no drain waits for, such as that of an open function.
	workload *workload
	chain    chain
	// recursive is set if the work came from another process along a cycle, and
	// ranAway once a recursion within it has passed a bound.
	ranAway   atomic.Bool
	recursive bool
	// answers is set if it is a handler or a method, whose caller is told an outcome.
	answers bool
	// excused is set by excuseTheRest, before over.
	excused bool
	// over is set once its task, handler or method has returned, and endedAfter is then how many looks a drain had begun.
	over       atomic.Bool
	endedAfter atomic.Uint32
	// mayResume is set once the handler has its settle token. The program may then finish the work
	// later, so the client is never told that it has stopped.
	mayResume atomic.Bool
	// undeclared is set once its work has met a missing declaration of an error.
	undeclared atomic.Bool
	// heartbeat is nil unless it is a run of background work.
	heartbeat *heartbeat
	// failure is set by Fail, and with undeclared.
	failure atomic.Pointer[error]
	// handler is the frame of its HTTP handler, if that runs here. Only that frame has the
	// exchange's values, since a method in another process would not.
	handler  *frame
	exchange *response
	failures failureLog
}

// SawUnknown implements outcome.Witness.
func (r *request) SawUnknown() {
	if r.over.Load() && r.excused {
		r.leftRunning.Store(true)
	} else {
		r.unknown.Store(true)
	}
}

// scope is the work of one request that has one deadline, cancellation and set of
// metadata. It ends with its parent, with the lease, and when end is called.
type scope struct {
	agent    *Agent
	request  *request
	parent   context.Context
	lease    *lifetime.Context
	metadata *metadata
	// timed is nil unless the request is sampled, and is set before the scope is used.
	timed *timing.Span
	// txn is nil outside a transaction, and is set before the scope is used.
	txn *txn.Scope
	// frames has one for each of the Frames that its entry had when the scope began.
	// They are made together, so that a call allocates nothing.
	frames []frame

	// watched is set once, to &live or to that of an outer scope. Work that makes
	// no call and never looks at its context does not pay for a real one.
	watched atomic.Pointer[context.Context]
	// bare is set, with watched, to the whole of a real context that is bare.
	bare atomic.Pointer[lifetime.Context]
	mu   sync.Mutex
	live context.Context
	// own follows the lease. It is live itself if the parent is a call from another
	// process or a caller that waits apart, and otherwise it cancels a standard child
	// of the parent.
	own               lifetime.Context
	toLease, toParent lifetime.Link
}

// frame is the context of a method or handler. Only its function changes.
type frame struct {
	scope *scope
	at    *traffic.Position
	// depth is how many calls lie between it and its handler or task.
	depth int
	// meter is set if this run is sampled.
	meter    *traffic.Meter
	function txn.Function
}

type frameKey struct{}

// arrival is the memory for work that enters the process. Calls side by side write to
// shared, so it lies far from what they read.
type arrival struct {
	first frame
	scope
	shared request
}

// arrive returns the frame of work that enters at node, depth calls below its handler or task.
// The caller must end its scope.
func (a *Agent) arrive(parent context.Context, e *versionState, node *traffic.Node, depth int) *frame {
	n := new(arrival)
	n.agent, n.request, n.parent, n.lease = a, &n.shared, parent, a.lease.term.Load().ctx
	n.shared.origin = parent
	n.first = frame{scope: &n.scope, at: &node.Entry.Position, depth: depth}
	n.shared.versionState, n.shared.workload, n.shared.chain.tree = e, &a.workload, rand.Uint64()
	if below := node.Entry.Frames(); len(below) > 0 {
		n.frames = make([]frame, len(below))
		for i, each := range below {
			f := &n.frames[i]
			f.scope, f.at, f.depth = &n.scope, each.Position, depth+each.Depth
		}
	}
	return &n.first
}

// frame returns the context for a run at a position.
func (s *scope) frame(at *traffic.Position, depth int) *frame {
	if i := at.Frame(); uint(i) < uint(len(s.frames)) {
		return &s.frames[i]
	}
	return &frame{scope: s, at: at, depth: depth}
}

// context returns the real context that stands behind the scope's frames.
func (s *scope) context() context.Context {
	if live := s.watched.Load(); live != nil {
		return *live
	}
	return s.watch()
}

// lasts is a short cut. If it reports true, the real context has not ended.
func (s *scope) lasts() bool {
	own := s.bare.Load()
	return own != nil && own.Lasts()
}

func (s *scope) watch() context.Context {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.live != nil {
		return s.live
	}
	if s.own.Err() == nil {
		s.own.Follow(s.lease, &s.toLease)
	}
	if _, ok := s.parent.(lifetime.Holder); ok {
		s.live = (*bareContext)(s)
		s.own.Follow(s.parent, &s.toParent)
		s.bare.Store(&s.own)
	} else {
		var cancel context.CancelFunc
		if s.live, cancel = context.WithCancel(s.parent); s.own.Err() != nil {
			cancel()
		}
		s.own.AfterFunc(cancel)
	}
	s.watched.Store(&s.live)
	return s.live
}

// followCaller is watch for a new scope whose caller passes on the parent's end.
func (s *scope) followCaller() {
	s.own.Follow(s.lease, &s.toLease)
	s.live = (*bareContext)(s)
	s.bare.Store(&s.own)
	s.watched.Store(&s.live)
}

func (s *scope) end() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.toLease.Break()
	s.own.Cancel()
}

// bareContext is the real context of a scope that needs no standard one.
type bareContext scope

func (s *bareContext) Deadline() (time.Time, bool) { return s.parent.Deadline() }
func (s *bareContext) Done() <-chan struct{}       { return s.own.Done() }
func (s *bareContext) Err() error                  { return s.own.Err() }
func (s *bareContext) Lifetime() *lifetime.Context { return &s.own }
func (s *bareContext) Value(key any) any           { return s.parent.Value(key) }

func (s *bareContext) AfterFunc(run func()) (stop func() bool) { return s.own.AfterFunc(run) }

func (f *frame) Deadline() (time.Time, bool) { return f.scope.parent.Deadline() }
func (f *frame) Done() <-chan struct{}       { return f.scope.context().Done() }
func (f *frame) Err() error                  { return f.scope.context().Err() }

// AfterFunc lets package context attach children without a goroutine for each.
func (f *frame) AfterFunc(run func()) (stop func() bool) {
	live := f.scope.context()
	if bare, ok := live.(*bareContext); ok {
		return bare.AfterFunc(run)
	}
	return context.AfterFunc(live, run)
}

// Value never asks the parent, whose values another process would not have.
func (f *frame) Value(key any) any {
	switch key.(type) {
	case frameKey, txn.OwnerKey:
		return f
	case metadataKey:
		return f.scope.metadata
	case table.SessionKey:
		return f.scope.agent.session
	case table.TallyKey:
		return f.scope.metadata.taskTally()
	case table.UndoKey:
		return f.scope.metadata.undoLog()
	case txn.Key:
		return f.scope.txn
	case outcome.WitnessKey:
		return f.scope.request
	case kv.PriorityKey:
		return f.priority().Value()
	}
	if r := f.scope.request; r.handler == f {
		if value := r.exchange.Value(key); value != nil {
			return value
		}
	}
	if md := f.scope.metadata; md != nil && md.span != nil {
		return md.span.Value(key)
	}
	return nil
}

// frameOf returns the frame that ctx was derived from, or nil.
func frameOf(ctx context.Context) *frame {
	f, _ := ctx.Value(frameKey{}).(*frame)
	return f
}

// metered returns a frame for a sampled run at a position, on the calling goroutine,
// which must stop its meter.
func (s *scope) metered(at *traffic.Position, depth int) *frame {
	return &frame{scope: s, at: at, depth: depth, meter: at.Node.Start()}
}
