package manager

import (
	"fmt"
	"time"

	"github.com/placewell/placewell/internal/base/release"
	"github.com/placewell/placewell/internal/base/sleep"
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/manager/records"
)

// The log holds a part that the previous release does not know only after its format
// has been raised, and it is raised only when every manager runs this release.
//
// Any manager may lead next. One of the previous release would ignore a key that it
// does not know, and drop such a field when it rewrites a value. It stops at the raised
// format instead, so raising that any sooner would cost the group its majority.

// upgradedKey is set by the first command of the raised format.
const upgradedKey = records.Key[bool]("upgraded to v0.10.0")

// upgraded reports whether the log may hold parts that are new in this release.
func (r *leaderState) upgraded() bool { return r.raised.Load() }

// format is that of the commands that this leader logs.
func (r *leaderState) format() records.Format {
	if r.upgraded() {
		return records.Current
	}
	return records.Previous
}

// requireUpgraded returns an error that names what must wait, unless the format is raised or
// can be now. The caller does not hold r.deciding.
func (r *leaderState) requireUpgraded(what string) error {
	if r.upgraded() {
		return nil
	}
	status, _ := r.group.Status()
	for _, m := range status.Members {
		switch {
		case m.Release == nil:
			return fmt.Errorf("%s needs every manager to run %s, and %s has not answered", what, release.Current, m.Address)
		case *m.Release < release.Current:
			return fmt.Errorf("%s needs every manager to run %s, and %s runs %s", what, release.Current, m.Address, *m.Release)
		}
	}
	r.deciding.Lock()
	defer r.deciding.Unlock()
	// Every leader reads the rollouts, so an earlier one that starts from a copy of this state stops there.
	if err := r.commitAs(records.Current, upgradedKey.Set(true), rolloutsKey.Set(r.state())); err != nil {
		return err
	}
	r.raised.Store(true)
	r.Logger.Info("every manager is upgraded, and their state is now closed to earlier releases", "release", release.Current)
	return nil
}

// awaitUpgrade raises the format as soon as it can be.
func (r *leaderState) awaitUpgrade() {
	for !r.upgraded() && sleep.For(r.ctx, 100*time.Millisecond) {
		_ = r.requireUpgraded("") // It is tried again.
	}
}

// checkMembersCanRun refuses a build of this release while a manager, or a node that is up, runs the previous one.
func (r *leaderState) checkMembersCanRun(program *control.Program) error {
	if program.Release < release.Current {
		return nil
	}
	return r.requireMembersUpgraded("a program that is built with " + program.Release.String())
}

func (r *leaderState) requireMembersUpgraded(what string) error {
	for _, n := range r.fleet.Snapshot().Nodes {
		if n.Up && n.Machine.Release == release.Previous {
			return fmt.Errorf("%s needs every node to run %s, and %s runs %s", what, release.Current, n.Machine.Name, n.Machine.Release)
		}
	}
	return r.requireUpgraded(what)
}

// checkLibrary returns an error if the library of a build that the log holds is refused.
func (r *leaderState) checkLibrary(origin control.Version) error {
	if build := r.release(origin); build != nil {
		return build.Program.CheckLibrary()
	}
	return nil
}
