package agent

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/placewell/placewell/internal/cluster/control"
)

// An era is the time that a process spends under one version number. It has more than one
// if a rollback adopts it. Work stays in the era in which it began, and every request and call
// names its era, so a request that outlasts two cuts still sees one version.
type era struct {
	version control.Version
	// cut is set once the version's cut is known to have committed, and alone
	// once every older version is gone.
	cut, alone atomic.Bool
	// serving is closed when the node says that the cut has happened.
	serving  chan struct{}
	draining context.Context
	drain    context.CancelFunc
	// superseded is closed when a later era has begun.
	superseded chan struct{}

	mu sync.Mutex
	// endings holds what ending has returned, by its argument.
	endings map[context.Context]context.Context
}

func newEra(stopping context.Context, version control.Version) *era {
	e := &era{
		version: version, serving: make(chan struct{}), superseded: make(chan struct{}),
		endings: map[context.Context]context.Context{},
	}
	e.draining, e.drain = context.WithCancel(stopping)
	return e
}

// ending returns a context that is done when the era drains or a replica's Ending is done.
func (e *era) ending(replica context.Context) context.Context {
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

// enter returns the era of work that names a version, or the latest if it names 0. With cut,
// the work proves that version's cut. It may do so before the node's orders have come.
func (a *Agent) enter(version control.Version, cut bool) *era {
	if e := a.era.Load(); (version == e.version || version == 0) && (!cut || e.cut.Load()) {
		return e
	}
	a.changing.Lock()
	defer a.changing.Unlock()
	return a.enterLocked(version, cut)
}

func (a *Agent) enterLocked(version control.Version, cut bool) *era {
	e := a.era.Load()
	switch {
	case version > e.version:
		old := e
		e = newEra(a.stopping, version)
		a.era.Store(e)
		old.drain()
		close(old.superseded)
	case version != 0 && version < e.version:
		// The request was admitted before the rollback, by a gateway that had heard of its cut.
		past := newEra(context.Background(), version)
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
	if version != 0 && version < a.era.Load().version {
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

// era returns the era of the frame's work. A module's open function has a context that
// lasts as long as the module, and so is always in the latest.
func (f *frame) era() *era { return f.scope.era() }

func (s *scope) era() *era {
	if e := s.request.era; e != nil {
		return e
	}
	return s.agent.era.Load()
}

// keptEra is era for a caller of the named function. A module that learns its answer outside any
// request or task may rely on it for good, so the process can no longer take another number.
func (f *frame) keptEra(function string) *era {
	if a := f.scope.agent; f.scope.request.era == nil && a.unadoptable.Load() == nil {
		why := fmt.Sprintf("module %s calls %s with the context of an open function", a.moduleName(f.node.Module), function)
		a.unadoptable.Store(&why)
		a.config.Changed()
	}
	return f.era()
}
