package agent

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/placewell/placewell/internal/cluster/control"
)

// versionState is the state of a process under one version number. A process gets another
// if a rollback adopts it. Work keeps the state under which it began, and every request and call
// names its version, so a request that outlasts two cuts still sees one version.
type versionState struct {
	version control.Version
	// cut is set once the version's cut is known to have committed, and alone
	// once every older version is gone.
	cut, alone atomic.Bool
	// standby is set once the version has drained and stands by. Its modules that cannot resume
	// may write as they close, until adopted is set, which is when a rollback takes the process.
	standby, adopted atomic.Bool
	// serving is closed when the node says that the cut has happened.
	serving  chan struct{}
	draining context.Context
	drain    context.CancelFunc
	// superseded is closed when the process has taken a later version number.
	superseded chan struct{}
	// openStreams counts its event streams and upgraded connections.
	openStreams atomic.Int64

	mu sync.Mutex
	// endings holds what ending has returned, by its argument.
	endings map[context.Context]context.Context
	waves   map[wave]context.Context
}

func newVersionState(stopping context.Context, version control.Version) *versionState {
	e := &versionState{
		version: version, serving: make(chan struct{}), superseded: make(chan struct{}),
		endings: map[context.Context]context.Context{}, waves: map[wave]context.Context{},
	}
	e.draining, e.drain = context.WithCancel(stopping)
	return e
}

// ending returns a context that is done when the version drains or a replica's Ending is done.
func (e *versionState) ending(replica context.Context) context.Context {
	if replica.Err() != nil {
		return replica
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.endings[replica] == nil {
		ctx, cancel := context.WithCancel(e.draining)
		unhook := context.AfterFunc(replica, cancel)
		e.endings[replica] = ctx
		context.AfterFunc(ctx, func() {
			unhook()
			e.mu.Lock()
			defer e.mu.Unlock()
			delete(e.endings, replica)
		})
	}
	return e.endings[replica]
}

// enter returns the state for work that names a version, or the latest if it names 0. With cut,
// the work proves that version's cut. It may do so before the node's orders have come.
// Without, it gets nil if it names a version that this process has not heard of.
func (a *Agent) enter(version control.Version, cut bool) *versionState {
	if e := a.versionState.Load(); (version == e.version || version == 0) && (!cut || e.cut.Load()) {
		return e
	}
	a.changing.Lock()
	defer a.changing.Unlock()
	if version > a.versionState.Load().version && !cut {
		// The rollback may yet be dropped, so the process does not take its number.
		if next := a.next.Load(); next != nil && next.version == version {
			return next
		}
		return nil
	}
	return a.enterLocked(version, cut)
}

func (a *Agent) enterLocked(version control.Version, cut bool) *versionState {
	e := a.versionState.Load()
	switch {
	case version > e.version:
		e = a.adopt(version)
	case version != 0 && version < e.version:
		// The request was admitted before the rollback, by a gateway that had heard of its cut.
		past := newVersionState(context.Background(), version)
		past.cut.Store(true)
		past.drain()
		return past
	}
	if cut {
		e.cut.Store(true)
	}
	return e
}

// setStage follows the node's word on a version. That is out of date if work has named a later one.
func (a *Agent) setStage(version control.Version, stage control.Stage) {
	a.changing.Lock()
	defer a.changing.Unlock()
	if version != 0 && version < a.versionState.Load().version {
		return
	}
	switch e := a.enterLocked(version, stage > control.Starting); stage {
	case control.Alone:
		e.alone.Store(true)
		fallthrough
	case control.Serving:
		select {
		case <-e.serving:
		default:
			close(e.serving)
		}
	case control.Standby:
		a.standBy(e)
	case control.Draining:
		e.drain()
	}
}

// versionState returns the state of the frame's work. A resumable module's open function has a context
// that may outlast any version, and so always has the one in force.
func (f *frame) versionState() *versionState { return f.scope.versionState() }

func (s *scope) versionState() *versionState {
	if e := s.request.versionState; e != nil {
		return e
	}
	return s.agent.inForce()
}

// inForce returns the latest state, or the former one until the cut of the rollback that adopted the process.
// The former version may still be draining then, and the store alone decides whether it may write.
func (a *Agent) inForce() *versionState {
	e := a.versionState.Load()
	if former := a.former.Load(); former != nil && !e.cut.Load() {
		return former
	}
	return e
}
