package agent

import (
	"context"
	"slices"

	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/cluster/notice"
)

// Invariant: a replica of a module that cannot resume belongs to one version. It is closed when
// that version has drained, just as if its process were exiting, and a rollback opens another.
// So nothing that it remembers or has started outlasts its version. Only a resumable module's
// replica stays open in a standby, whose writes the store refuses once its last work has ended.

func (a *Agent) resumes(module int) bool {
	return slices.Contains(a.config.Program.Description.Resumable, module)
}

// opensFor returns the version to which a new replica of a module belongs, or nil if it can resume.
func (a *Agent) opensFor(module int) *versionState {
	if a.resumes(module) {
		return nil
	}
	if next := a.next.Load(); next != nil {
		return next
	}
	return a.versionState.Load()
}

// standBy closes the modules that cannot resume. Like those of a version that exits, they may
// write until the store refuses the version, so one that hears of this after the rollout overwrites nothing.
// The caller holds a.changing.
func (a *Agent) standBy(e *versionState) {
	if e.standby.Load() {
		return
	}
	e.standby.Store(true)
	e.drain()
	a.host.Sleep()
}

// wake opens a standby's closed modules for the rollback with the given version, ahead of its cut.
// With 0, it closes them again.
func (a *Agent) wake(version control.Version) {
	a.changing.Lock()
	defer a.changing.Unlock()
	if e := a.versionState.Load(); e.standby.Load() && (version == 0 || version > e.version) {
		a.prepare(version)
	}
}

// prepare is wake for a caller that holds a.changing.
func (a *Agent) prepare(version control.Version) {
	if next := a.next.Load(); next != nil {
		if next.version == version {
			return
		}
		a.host.Sleep()
		next.drain()
		a.next.Store(nil)
	}
	if version != 0 {
		a.next.Store(newVersionState(a.stopping, version))
		a.host.Wake()
	}
}

// adopt gives the process a rollback's number. The caller holds a.changing.
func (a *Agent) adopt(version control.Version) *versionState {
	old := a.versionState.Load()
	old.adopted.Store(true)
	if a.config.Program.Description.Reopens() {
		a.standBy(old) // in case its machine was away, and it has not heard
	}
	if old.cut.Load() {
		a.former.Store(old)
	}
	a.prepare(version)
	next := a.next.Load()
	a.versionState.Store(next)
	a.next.Store(nil)
	a.host.Resume()
	old.drain()
	close(old.superseded)
	return next
}

// moduleStatus is the host's status, with the process's notices.
func (a *Agent) moduleStatus() control.ProcessStatus {
	a.changing.Lock()
	defer a.changing.Unlock()
	awake := a.host.Awake() // This comes first, so that the status lists what it has counted as down.
	status := a.host.Status()
	if next := a.next.Load(); next != nil && awake {
		status.Awake = next.version
	}
	status.Quiet, status.Round, status.Stirred = a.workload.quiet()
	status.Asleep = status.Quiet && a.host.Asleep()
	for module := range a.config.Program.Modules {
		subject := notice.Subject{Kind: "module_down", Module: a.moduleName(module)}
		i := slices.IndexFunc(status.Running, func(m control.ModuleStatus) bool { return m.Module == module && m.Down != "" })
		if i < 0 {
			a.notices.Clear(subject)
		} else {
			a.notices.Raise(subject, status.Running[i].Down)
		}
	}
	status.Notices = a.notices.List()
	return status
}

// writerOf returns the version under which ctx's work writes, and whether a rollback has left that work behind.
// A resumable module's work follows its process from cut to cut, unless it belongs to a version that has had none.
func (a *Agent) writerOf(ctx context.Context) (e *versionState, left bool) {
	if f := frameOf(ctx); f != nil {
		if e = f.versionState(); !a.resumes(f.at.Node.Module) || !e.cut.Load() {
			return e, e.adopted.Load()
		}
	}
	return a.inForce(), false
}

// gate decides whether shared data may be used now.
func (a *Agent) gate(ctx context.Context, write bool) error {
	if !a.lease.valid() {
		return errNoLease
	}
	if !write {
		return nil
	}
	if module := Metadata(ctx, readOnlyKey); module != "" {
		return errReadOnly(module)
	}
	switch e, left := a.writerOf(ctx); {
	case left:
		return outcome.Refused("version %d has been replaced, and may not write shared data", e.version)
	case !e.cut.Load() && Metadata(ctx, checkKey) != "":
		return errCheckWrites
	case !e.cut.Load():
		return outcome.Refused("version %d may not write shared data before its cut", e.version)
	}
	return nil
}
