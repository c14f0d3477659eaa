package agent

import (
	"context"
	"fmt"
	"time"
)

// Invariant: whatever ends a replica, its Close comes after its calls, its background work and its detached goroutines.
// Only Abandon cuts that wait short.

// A moduleDoor refuses the first step of a goroutine that has come too late for its module's replica.
type moduleDoor struct {
	// closed is set until the module opens again. After that, shutBefore is as in detachedWork.
	closed     bool
	shutBefore uint32
	gaveUp     bool
}

// drainReplica returns once a module whose replica is withdrawn may close.
func (a *Agent) drainReplica(module int) {
	a.awaitLocalCalls(module)
	d := &a.workload.detached
	look, giveUp := d.looks.Add(1), time.Now().Add(detachedPatience)
	for shut := false; !shut; shut = d.tryShutModule(module, look, giveUp) {
		time.Sleep(quietFor)
	}
}

func (d *detachedWork) tryShutModule(module int, look uint32, giveUp time.Time) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.awaitsModuleLocked(module, giveUp) {
		return false
	}
	d.doors[module] = moduleDoor{closed: true, shutBefore: look}
	return true
}

func (d *detachedWork) openModule(module int) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.doors[module] = moduleDoor{shutBefore: d.doors[module].shutBefore}
}

// Settle waits, with every module open, for the work that has outlasted the process's requests. It is for after Drain.
func (a *Agent) Settle() {
	ctx, cancel := context.WithDeadline(context.Background(), a.workload.detached.deadline())
	defer cancel()
	a.workload.awaitQuiet(ctx)
}

// Yield closes a module of a process that is stopping, as soon as that module has no work of its own. Until then it takes
// local calls, since that work may lead back to it. Afterwards they go to its successor.
func (a *Agent) Yield(module int) {
	<-a.stopping.Done()
	for giveUp := time.Now().Add(detachedPatience); ; time.Sleep(quietFor) {
		if replica := a.host.Replica(module); replica != nil && (!replica.Idle() || a.graph.Running(module)) {
			giveUp = time.Now().Add(detachedPatience)
		} else if !a.workload.detached.awaitsModule(module, giveUp) {
			a.host.Yield(module)
			return
		}
	}
}

func (d *detachedWork) awaitsModule(module int, giveUp time.Time) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.awaitsModuleLocked(module, giveUp)
}

// awaitsModuleLocked is awaits for one module, which has its patience only once.
func (d *detachedWork) awaitsModuleLocked(module int, giveUp time.Time) (awaited bool) {
	if !d.giveUp.IsZero() && d.giveUp.Before(giveUp) {
		giveUp = d.giveUp // The whole process has been waiting for longer.
	}
	if door := d.doors[module]; !door.gaveUp {
		awaited, door.gaveUp = d.awaits(func(g detached) bool { return g.module == module }, giveUp)
		d.doors[module] = door
	}
	return awaited
}

// explainClosing adds to a call's refusal, if its caller is a replica whose Close has begun.
func (r *request) explainClosing(refusal error) error {
	if life, fromOpen := r.origin.(*replicaLife); fromOpen && life.opened.Load() && life.Err() != nil {
		return fmt.Errorf("%w; the caller is closing, and a version's modules close together, so Close must write to a table or send a task instead", refusal)
	}
	return refusal
}
