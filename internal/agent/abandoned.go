package agent

import (
	"context"
	"sync"
)

// A call or write whose context ends while it runs has an unknown outcome. Its own goroutine notes that, but another
// that watches the same context may answer first, as a GraphQL server does at its deadline. So before an answer is
// let through, the runtime looks at the contexts of the steps that are still under way.

// A cancellable is a step whose context the program may end, or that may outlast its handler. It is listed until its outcome has been noted.
type cancellable struct {
	ctx        context.Context
	request    *request
	prev, next *cancellable
}

// cancellables lists a request's.
type cancellables struct {
	mu    sync.Mutex
	first *cancellable
}

// mayBeLeftBehind reports whether the request can be answered while a step of the calling goroutine runs.
func (r *request) mayBeLeftBehind() bool { return r.answers && !r.owner.IsCurrent() }

func (r *request) listStep(ctx context.Context) *cancellable {
	list := r.cancellables.Load()
	if list == nil {
		r.cancellables.CompareAndSwap(nil, new(cancellables))
		list = r.cancellables.Load()
	}
	list.mu.Lock()
	defer list.mu.Unlock()
	step := &cancellable{ctx: ctx, request: r, next: list.first}
	if step.next != nil {
		step.next.prev = step
	}
	list.first = step
	return step
}

func (step *cancellable) unlist() {
	list := step.request.cancellables.Load()
	list.mu.Lock()
	defer list.mu.Unlock()
	if step.next != nil {
		step.next.prev = step.prev
	}
	if step.prev != nil {
		step.prev.next = step.next
	} else {
		list.first = step.next
	}
}

// EndWrite implements table.Writing.
func (step *cancellable) EndWrite() {
	step.unlist()
	step.request.end()
}

// noteAbandoned makes the request remember an unknown outcome if a step has outlasted its context.
func (r *request) noteAbandoned() {
	list := r.cancellables.Load()
	if list == nil {
		return
	}
	list.mu.Lock()
	defer list.mu.Unlock()
	for step := list.first; step != nil; step = step.next {
		if step.ctx.Err() != nil {
			r.SawUnknown()
		}
	}
}

// hasListedSteps reports whether a step is under way that the handler's return might leave unknown.
func (r *request) hasListedSteps() bool {
	list := r.cancellables.Load()
	if list == nil {
		return false
	}
	list.mu.Lock()
	defer list.mu.Unlock()
	for step := list.first; step != nil; step = step.next {
		if step.ctx.Done() != nil {
			return true
		}
	}
	return false
}

// excuseTheRest is called as a handler or method in a transaction returns. The transaction accounts for its own steps,
// and the program has put any others outside it, so their cancellation is no reason to abort.
func (r *request) excuseTheRest() {
	r.noteAbandoned()
	r.excused = true
	r.finish()
}

// AsOneStep runs work of several steps, which is in doubt between them too.
func AsOneStep(ctx context.Context, work func() error) error {
	if f := frameOf(ctx); f != nil && f.scope.request.mayBeLeftBehind() && ctx.Err() == nil {
		defer f.scope.request.listStep(ctx).unlist()
		defer f.scope.request.noteAbandoned()
	}
	return work()
}
