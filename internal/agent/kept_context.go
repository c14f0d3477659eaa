package agent

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/placewell/placewell/internal/agent/goroutine"
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/store/scratch"
)

// A copy of a request shares its modules' memory with real work, and may find there a context of the process's
// own agent. Two rules keep it from writing with one (journal/kept-contexts.md):
//
//   - The contexts of a Contained module's open function and Background never write, and nor do their calls. That
//     holds for any goroutine at any time, so it also covers a timer, and a worker that is handed a copy's work.
//   - A goroutine that descends from a copy is marked for life, and may not write or call with a real context. One that the copy has
//     started may have joined a pool of workers, so it may use that of a request or task which is still running.
//     Once any goroutine of a copy has been refused, none may.

// readOnlyKey is the metadata that names the Contained module whose open function or Background began the work.
const readOnlyKey = "\x00placewell-read-only"

// readOnlyIfContained returns the metadata for a module's open function or Background.
func (a *Agent) readOnlyIfContained(module int) *metadata {
	if !a.config.Program.Modules[module].Contained {
		return nil
	}
	return &metadata{values: map[string]string{readOnlyKey: a.moduleName(module)}}
}

// errReadOnly is no refusal, since no later try would do better.
func errReadOnly(module string) error {
	return fmt.Errorf("module %s is Contained, so the context of its open function or Background may not write shared data "+
		"or begin a transaction; use that of the request, or a task or a Job", module)
}

var worksForCopy = goroutine.NewInherited[*copyMark]("placewell_copy")

// KeptContext stops a copy that uses another context than it was given.
const KeptContext scratch.Cause = "it writes or calls with a context that its module has kept"

// errKeptContext is no refusal either.
var errKeptContext = errors.New("a goroutine that a copy of a request has started may write and call only with the copy's context")

type copyMark struct {
	process *Agent
	// handler is the goroutine on which the copy entered the process.
	handler goroutine.ID
	// store is nil once the copy has ended.
	store atomic.Pointer[scratch.Client]
	// refused is set once one of its goroutines has tried to use a context that a module has kept.
	refused atomic.Bool
}

// refuseCopy returns an error if the calling goroutine descends from a copy, and so may not use ctx, which belongs to r.
func (r *request) refuseCopy(ctx context.Context) error {
	running := r.workload != nil && r.heartbeat == nil && !r.over.Load()
	if running && r.owner.IsCurrent() {
		return nil
	}
	mark := worksForCopy.Get()
	if mark == nil {
		return nil
	}
	f, store := frameOf(ctx), (*mark).store.Load()
	mayBePooled := (store == nil || !(*mark).handler.IsCurrent()) && !(*mark).refused.Load()
	if f.scope.agent.scratch() != nil || running && mayBePooled {
		return nil
	}
	if store != nil {
		(*mark).refused.Store(true)
		store.Stop(ctx, KeptContext)
		return errKeptContext
	}
	if ctx.Err() != nil { // It could have done nothing, as when a pool's worker outlasts a real request.
		return errKeptContext
	}
	// It may be a worker that real requests need, or try again for ever. Only a restart ends it.
	(*mark).refused.Store(true)
	(*mark).process.leftByCopy.CompareAndSwap(nil, &control.Sickness{
		Kind: control.LeftByCopy, Module: f.at.Node.Module,
		Cause: "a goroutine that a copy of a request left behind uses a context that its module has kept, so a declaration of Contained is false",
	})
	return errKeptContext
}
