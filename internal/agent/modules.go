package agent

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"sync"
	"time"

	"github.com/placewell/placewell/internal/agent/decl"
	"github.com/placewell/placewell/internal/agent/host"
	"github.com/placewell/placewell/internal/agent/job"
	"github.com/placewell/placewell/internal/base/lifetime"
	"github.com/placewell/placewell/internal/base/sleep"
	"github.com/placewell/placewell/internal/cluster/control"
)

// The pause before failed background work starts again doubles between these bounds.
const (
	firstPause = time.Second
	lastPause  = 30 * time.Second
)

// outside returns a frame for a module's work outside any request. The caller
// must end its scope.
func (a *Agent) outside(parent context.Context, e *versionState, module int) *frame {
	return a.arrive(parent, e, a.graph.Route(control.NoRoute).HandlerEntry(module).To, 0)
}

// Context returns a context, derived from parent, in which calls can be made and
// tables used as if by the first module. It lasts as long as parent.
func (a *Agent) Context(parent context.Context) context.Context {
	f := a.unleased(context.WithValue(parent, noModuleKey{}, true), nil, 0)
	f.function.Begin()
	return f
}

// unleased is outside for a context that a lapse of the lease does not end, though
// its calls are refused meanwhile.
func (a *Agent) unleased(parent context.Context, e *versionState, module int) *frame {
	f := a.outside(parent, e, module)
	f.scope.lease, f.scope.request.workload = new(lifetime.Context), nil
	return f
}

func (a *Agent) open(ctx context.Context, module int, replica *host.Replica) error {
	if err := a.awaitCopies(ctx); err != nil {
		return err
	}
	program := a.config.Program
	a.workload.detached.openModule(module)
	life := newReplicaLife(ctx, replica, program.Description.Modules[module].MaxReplicas > 0)
	defer life.opened.Store(true)
	f := a.unleased(life, a.opensFor(module), module)
	life.done, f.scope.metadata = f.Done(), a.readOnlyIfContained(module)
	err := f.guard("its open function", func() error {
		config, err := a.config.Settings.For(module)
		if err == nil {
			replica.Value, err = program.Modules[module].Open(f, config)
		}
		if err == nil && replica.Value == nil {
			err = fmt.Errorf("its open function returned a nil %v", program.Modules[module].Type)
		}
		return err
	})
	if err != nil {
		return err
	}
	replica.Handlers = map[int]http.Handler{}
	for i, r := range program.Routes {
		if r.Module != module {
			continue
		}
		err := f.guard("making the handler of "+r.Pattern, func() error {
			replica.Handlers[i] = r.Handler(replica.Value)
			return nil
		})
		if err != nil {
			a.close(module, replica)
			return err
		}
	}
	return nil
}

func (a *Agent) close(module int, replica *host.Replica) {
	a.transactions[module].closing.Begin()
	defer a.transactions[module].closing.End()
	err := a.unleased(context.Background(), nil, module).guard("Close", func() error {
		switch value := replica.Value.(type) {
		case io.Closer:
			return value.Close()
		case interface{ Close() }:
			value.Close()
		}
		return nil
	})
	if err != nil {
		a.logger(a.versionState.Load(), module).Error("closing the module failed", "error", err)
	}
}

// startBackground starts a replica's background work, which its drain then waits for.
func (a *Agent) startBackground(module int, replica *host.Replica) {
	e := a.opensFor(module)
	for _, work := range a.config.Program.Modules[module].Background {
		if replica.Enter() {
			go func() {
				defer replica.Leave()
				if e == nil {
					a.runInEachVersion(module, replica, work)
				} else {
					a.keepRunning(e, module, replica, work)
				}
			}()
		}
	}
}

// runInEachVersion runs a resumable module's background work again when a rollback adopts the process,
// unless it had finished by itself. A runner of tasks starts beside the last one, which lasts as long as its attempts.
func (a *Agent) runInEachVersion(module int, replica *host.Replica, work decl.Background) {
	var runners sync.WaitGroup
	defer runners.Wait()
	for replica.Ending.Err() == nil {
		e := a.versionState.Load()
		if work.Tasks {
			runners.Go(func() { a.keepRunning(e, module, replica, work) })
		} else if a.keepRunning(e, module, replica, work) {
			return
		}
		select {
		case <-e.superseded:
		case <-replica.Ending.Done():
		}
	}
}

// keepRunning runs background work while its version serves. It reports whether background work finished by itself.
func (a *Agent) keepRunning(e *versionState, module int, replica *host.Replica, work decl.Background) (finished bool) {
	ctx := e.ending(replica.Ending)
	select {
	case <-e.serving:
	case <-ctx.Done():
	}
	failures := a.backgroundFailures(module, work)
	defer failures.end()
	backoff := sleep.Backoff{First: firstPause, Longest: lastPause}
	run := &backgroundRun{Background: work, agent: a, e: e, module: module, replica: replica}
	for a.lease.await(ctx) {
		began := time.Now()
		lapsed, err := run.attempt(ctx)
		if run.finished && work.Job == "" || ctx.Err() != nil {
			return run.finished && work.Job == ""
		}
		lapsed = lapsed || run.finished // A finished job has lost only its claim, which is no failure.
		if lapsed || time.Since(began) > lastPause {
			backoff.Reset()
		}
		pause := backoff.Next()
		if !lapsed {
			a.logger(e, module).Error("background work failed", "job", work.Job, "error", err, "retry_in", pause)
			failures.note(err, pause)
		}
		sleep.For(ctx, pause)
	}
	return false
}

// A backgroundRun is one piece of background work of one replica, in one version.
type backgroundRun struct {
	decl.Background
	agent   *Agent
	e       *versionState
	module  int
	replica *host.Replica
	// finished is set once the work has returned nil without being told to stop. A job
	// then only keeps its claim, so that no other replica repeats it.
	finished bool
}

func (t *backgroundRun) attempt(ctx context.Context) (lapsed bool, err error) {
	if t.Tasks {
		return t.attemptUnderLease(ctx) // A runner asks its node before each claim.
	}
	if !t.agent.serving.await(ctx) || !t.agent.lease.valid() {
		return true, nil
	}
	term := t.agent.serving.term.Load()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	defer term.ctx.AfterFunc(stop)()
	lapsed, err = t.attemptUnderLease(ctx)
	return lapsed || term.Lapsed(), err
}

func (t *backgroundRun) attemptUnderLease(ctx context.Context) (lapsed bool, err error) {
	a := t.agent
	f := a.outside(ctx, t.e, t.module)
	defer f.scope.end()
	if t.Job == "" {
		err = t.work(f, 0)
	} else {
		err = job.Run(f, a.config.Store, t.e.version, t.Job, t.work)
	}
	return !a.lease.valid() || f.scope.lease.Err() != nil, err
}

func (t *backgroundRun) work(ctx context.Context, holder uint64) error {
	if t.finished {
		return nil
	}
	a := t.agent
	a.workload.count.Add(1)
	defer a.workload.count.Add(-1)
	own := a.outside(ctx, t.e, t.module)
	if t.Job != "" {
		own.scope.metadata = heldBy(holder)
	} else if !t.Tasks {
		own.scope.metadata = a.readOnlyIfContained(t.module)
	}
	defer own.scope.end()
	defer own.scope.request.finish()
	err := t.runWatched(own)
	t.finished = err == nil && a.lease.valid() && own.scope.lease.Err() == nil && ctx.Err() == nil
	return err
}
