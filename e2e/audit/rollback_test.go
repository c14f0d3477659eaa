package audit

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/placewell/placewell/e2e/audit/wire"
	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/trial/local"
)

// serving returns the latest answer that was no replay.
func (r *rig) serving() (latest Attempt) {
	r.With(func(h *History) {
		for _, a := range slices.Backward(h.Attempts) {
			if latest = a; a.Version != 0 && a.final() && a.Order.Sleep == 0 {
				return
			}
		}
	})
	return latest
}

// awaitCut returns within 10 ms of the first answer from a version above the given one.
func (r *rig) awaitCut(from uint64) {
	for began := time.Now(); r.serving().Version <= from && time.Since(began) < commandPatience; {
		time.Sleep(10 * time.Millisecond)
	}
}

// firstBuild returns the build to which these tests go back.
func (r *rig) firstBuild() (build string) {
	r.With(func(h *History) { build = h.Releases[0].Build })
	return build
}

// standBy deploys d, so that the first build becomes the standby.
func (r *rig) standBy() {
	r.endRelease()
	if err := r.try(r.deployment("d", "--judge-for", "1s")...); err != nil {
		r.t.Errorf("a good release failed: %v", err)
		return
	}
	r.released(Release{Build: "d", Standby: r.firstBuild()})
}

func (r *rig) rollBack() {
	if err := r.release(r.firstBuild(), "rollback"); err != nil {
		r.t.Errorf("a rollback failed: %v", err)
	}
}

// awaitJob waits until the first build runs its job again. It reports whether that version has a
// process that worked for an earlier one.
func (r *rig) awaitJob() (adopted bool) {
	r.t.Helper()
	var chores []wire.Event
	job, began, build := -1, wire.Now(), r.firstBuild()
	r.await("the job runs again", func() bool {
		_, chores = r.logged()
		job = slices.IndexFunc(chores, func(e wire.Event) bool { return e.What == wire.RanJob && e.Build == build && e.At > began })
		return job >= 0
	})
	earlier := map[int]bool{}
	for _, e := range chores {
		adopted = adopted || e.Version == chores[job].Version && earlier[e.Process]
		earlier[e.Process] = earlier[e.Process] || e.Version != 0 && e.Version < chores[job].Version
	}
	r.logf("version %d runs the job; adopted: %t", chores[job].Version, adopted)
	return adopted
}

func (r *rig) requireAdoption() {
	r.t.Helper()
	if !r.awaitJob() {
		r.t.Error("the rollback did not adopt the standby")
	}
}

// strikeIn strikes a member some time after a command is given, and waits for both.
func (r *rig) strikeIn(command func(), after time.Duration, how string, m *local.Member, lasting time.Duration) {
	r.t.Helper()
	wait := background(func(context.Context) { command() })
	defer wait()
	time.Sleep(after)
	f := Fault{Name: fmt.Sprintf("%s %s for %v, %v after the command", how, m.Name, lasting, after), Harmless: m.Gateway == ""}
	r.fault(f, func(f *Fault) { r.strike(how, m, lasting, f) })
}

// A gateway is struck before the recall, and between the recall and the cut, for less
// than its lease and for more. It also misses the deploy that makes the standby.
func TestMachineStruckInAWarmRollback(t *testing.T) {
	fullOnly(t)
	t.Parallel()
	for how, build := range map[string]string{"pause": "c", "kill": "c", "cut off": "c", "pause mixed": "mixed"} {
		t.Run(how, func(t *testing.T) {
			how = strings.TrimSuffix(how, " mixed")
			r := start(t, build, 1)
			r.strikeIn(r.standBy, 0, how, r.Machines[0], 2*longestLease)
			r.strikeIn(r.rollBack, 0, how, r.Machines[1], 2*time.Second)
			r.awaitJob()
			r.standBy()
			r.strikeIn(r.rollBack, 200*time.Millisecond, how, r.Machines[2], longestLease+time.Second)
			r.requireAdoption()
			r.finish()
		})
	}
}

// The cut is logged about 150 ms after the command, and is due 300 ms later.
func TestLeaderStruckInAWarmRollback(t *testing.T) {
	fullOnly(t)
	r := start(t, "c", 1)
	for _, how := range []string{"kill", "pause"} {
		for _, after := range []time.Duration{30, 120, 200, 420} {
			r.standBy()
			leader := r.byRole(r.Managers)[0]
			time.Sleep(2 * newsTravels)
			r.strikeIn(r.rollBack, after*time.Millisecond, how, leader, 2500*time.Millisecond)
			r.requireAdoption()
		}
	}
	r.finish()
}

// queueBehind gives a deploy once the rollout of the next version is known, and requires
// that it is dropped.
func (r *rig) queueBehind(build string) (wait func()) {
	r.await("a rollout is under way", func() bool {
		rollouts := r.status().Rollouts
		return len(rollouts) > 0 && !slices.Contains([]string{"done", "dropped"}, rollouts[len(rollouts)-1].State)
	})
	return background(func(context.Context) {
		if r.try(r.deployment(build)...) == nil {
			r.t.Errorf("the deploy of %s was not dropped", build)
		}
	})
}

func (r *rig) awaitQueued() {
	r.await("the second deploy waits", func() bool {
		rollouts := r.status().Rollouts
		return len(rollouts) > 0 && rollouts[len(rollouts)-1].State == "queued"
	})
}

// Requests of the first version outlast both cuts, and must end under its number.
func TestRollbackOvertakesADrainAndADeploy(t *testing.T) {
	fullOnly(t)
	r := start(t, "c", 1)
	for range 3 {
		blue := r.serving().Version
		r.endRelease()
		stopSlow := background(func(ctx context.Context) {
			for ; ctx.Err() == nil; time.Sleep(200 * time.Millisecond) {
				request := r.Request(wire.Order{Op: wire.Append, Key: fmt.Sprint("slow", blue), Hops: 2, Sleep: 6 * time.Second})
				defer background(func(context.Context) { r.Send(request, first, r.Gateway()) })()
			}
		})
		overtaken := background(func(context.Context) { _ = r.try(r.deployment("d")...) }) // either status is true
		dropped := r.queueBehind("a")
		r.awaitCut(blue)
		r.awaitQueued()
		r.rollBack()
		overtaken()
		dropped()
		stopSlow()
		r.requireAdoption()
	}
	r.finish()
}

// deployBad requires the runtime to go back to c, and to drop the deploy that waits.
func (r *rig) deployBad(build string, atCut func()) {
	r.t.Helper()
	blue := r.serving().Version
	r.endRelease()
	hold := wire.HoldFile(r.file(""), build) // Otherwise the rollback could come before the second command has begun.
	must.Pass(r.t, os.WriteFile(hold, nil, 0o600))
	judged := background(func(context.Context) {
		if err := r.try(r.deployment(build)...); err == nil || !strings.Contains(err.Error(), "it was rolled back") {
			r.t.Errorf("the deploy of %s gave %v", build, err)
			return
		}
		r.released(Release{Build: "c"})
	})
	defer judged()
	defer r.queueBehind("a")()
	r.awaitQueued()
	must.Pass(r.t, os.Remove(hold))
	r.awaitCut(blue)
	atCut()
}

func TestBadReleasesAreRolledBack(t *testing.T) {
	r := start(t, "c", 1)
	r.deployBad(wire.Bad, func() {})
	r.requireAdoption()
	if !testing.Short() {
		r.deployBad(wire.Flaky, func() {})
		r.requireAdoption()
		for _, group := range [][]*local.Member{r.Managers, r.Shards[0], r.Machines} {
			m := r.Machines[0]
			if group[0].Gateway == "" {
				m = r.byRole(group)[0]
			}
			r.deployBad(wire.Bad, func() { r.strikeIn(func() {}, 500*time.Millisecond, "kill", m, 3*time.Second) })
			r.awaitJob()
		}
		r.deploy("d") // the failures that came before are not held against a good build
	}
	r.finish()
}
