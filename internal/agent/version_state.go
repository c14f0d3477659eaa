package agent

import (
	"context"
	"fmt"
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
	// serving is closed when the node says that the cut has happened.
	serving  chan struct{}
	draining context.Context
	drain    context.CancelFunc
	// superseded is closed when the process has taken a later version number.
	superseded chan struct{}

	mu sync.Mutex
	// endings holds what ending has returned, by its argument.
	endings map[context.Context]context.Context
}

func newVersionState(stopping context.Context, version control.Version) *versionState {
	e := &versionState{
		version: version, serving: make(chan struct{}), superseded: make(chan struct{}),
		endings: map[context.Context]context.Context{},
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
func (a *Agent) enter(version control.Version, cut bool) *versionState {
	if e := a.versionState.Load(); (version == e.version || version == 0) && (!cut || e.cut.Load()) {
		return e
	}
	a.changing.Lock()
	defer a.changing.Unlock()
	return a.enterLocked(version, cut)
}

func (a *Agent) enterLocked(version control.Version, cut bool) *versionState {
	e := a.versionState.Load()
	switch {
	case version > e.version:
		old := e
		e = newVersionState(a.stopping, version)
		a.versionState.Store(e)
		old.drain()
		close(old.superseded)
	case version != 0 && version < e.version:
		// The request was admitted before the rollback, by a gateway that had heard of its cut.
		past := newVersionState(context.Background(), version)
		past.cut.Store(true)
		past.drain()
		return past
	}
	if cut && !e.cut.Load() {
		a.writes.Store(true)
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
		a.writes.Store(false)
		fallthrough
	case control.Draining:
		e.drain()
	}
}

// versionState returns the state of the frame's work. A module's open function has a context that
// lasts as long as the module, and so always has the latest.
func (f *frame) versionState() *versionState { return f.scope.versionState() }

func (s *scope) versionState() *versionState {
	if e := s.request.versionState; e != nil {
		return e
	}
	return s.agent.versionState.Load()
}

// retainedVersionState is versionState for a caller of the named function. A module that learns its answer outside any
// request or task may rely on it for good, so the process can no longer take another number.
func (f *frame) retainedVersionState(function string) *versionState {
	if a := f.scope.agent; f.scope.request.versionState == nil && a.unadoptable.Load() == nil {
		why := fmt.Sprintf("module %s calls %s with the context of an open function", a.moduleName(f.node.Module), function)
		a.unadoptable.Store(&why)
		a.config.Changed()
	}
	return f.versionState()
}
