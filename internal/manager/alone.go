package manager

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/cluster/notice"
	"github.com/placewell/placewell/internal/manager/records"
	"github.com/placewell/placewell/internal/manager/rollout"
)

// A rollout is over once older versions can neither serve nor write to the store, which needs no word
// from a dead machine. Their code may still run there, and use the program's own database. So a version
// is told that it is alone only when every listed machine has said that their processes have exited.

// aloneKey is the latest version of which that is known. A leader that ignores it only waits longer.
const aloneKey = records.Key[control.Version]("alone")

// unlistedKey is set while machines may exist that the log has forgotten. They may have joined after a backup and be
// cut off since, with no trace left of them anywhere. So only the operator can say that there are none.
const unlistedKey = records.Key[bool]("unlisted-machines")

// removeUnlisted answers admin.OpRemoveUnlisted.
func (r *leaderState) removeUnlisted(_ context.Context, none struct{}) (struct{}, error) {
	// The operator goes by the status, so the next leader must list every machine that it has shown.
	if err := r.inventory.update(nil); err != nil {
		return none, err
	}
	return none, r.commit(unlistedKey.Delete())
}

// An exitWatcher logs aloneKey.
type exitWatcher struct {
	*leaderState
	conditions notice.Conditions
}

func (w *exitWatcher) pass() time.Duration {
	state, silent := w.state(), map[notice.Subject]string{}
	defer w.conditions.Set(&w.notices, silent)
	version := state.Serving.Version
	retired := slices.ContainsFunc(state.Versions(), func(v rollout.Staged) bool { return v.Stage == control.Alone })
	if !retired || version <= w.alone.Load() {
		return idlePollEvery
	}
	unlisted, err := unlistedKey.Get(w.group.State())
	if unlisted {
		silent[notice.Subject{Kind: "old_version_may_run"}] = fmt.Sprintf(
			"The managers were restored or founded again, and a machine that they do not list may still run a version before %d, so OlderVersionsGone stays false. "+
				"Once every machine is either listed or switched off, run `placewell remove --unlisted`.", version)
	}
	// The next leader sets unlistedKey for a past that this one has only just found.
	restore, errRestore := w.unfinishedRestore()
	snapshot, exited := w.fleet.Snapshot(), err == nil && !unlisted && errRestore == nil && restore == nil
	for _, n := range w.inventory.machines(snapshot) {
		if n.Exited() >= version-1 && !n.Orphans {
			continue
		}
		exited = false
		switch subject := (notice.Subject{Kind: "old_version_may_run", Machine: n.Machine.Name}); {
		case n.Up && n.Orphans:
			silent[subject] = "A process that an earlier node started still runs there, so OlderVersionsGone stays false until it exits. " +
				"It has a file named processes-* open, from that node's --dir."
		case !n.Up && !snapshot.Partial:
			silent[subject] = fmt.Sprintf(
				"It is down, and may still run a version before %d, so OlderVersionsGone stays false. If it is switched off for good, run `placewell remove`.",
				version)
		}
	}
	for _, l := range formerListings(*w.inventory.listings.Load(), snapshot) {
		if !l.Left {
			exited = false
			silent[notice.Subject{Kind: "old_version_may_run", Machine: l.Former}] = fmt.Sprintf(
				"An earlier machine of this name, at %s, may still run a version before %d, so OlderVersionsGone stays false. "+
					"If every such machine is switched off for good, run `placewell remove`, which spares the one that is up.", l.Address, version)
		}
	}
	if !exited {
		return idlePollEvery
	}
	if err := w.commit(aloneKey.Set(version)); err != nil {
		w.Logger.Warn("cannot log that the older versions have exited", "cause", err)
		return idlePollEvery
	}
	w.alone.Store(version)
	w.changed.Ring()
	return idlePollEvery
}

// stageOf returns the stage that a version's orders give.
func (r *leaderState) stageOf(v rollout.Staged) control.Stage {
	if v.Stage == control.Alone && v.Version != r.alone.Load() {
		return control.Serving
	}
	return v.Stage
}
