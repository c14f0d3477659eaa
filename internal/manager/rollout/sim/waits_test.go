package sim

import (
	"testing"
	"time"

	"github.com/placewell/placewell/internal/cluster/lease"
	"github.com/placewell/placewell/internal/manager/rollout"
)

// The times in these tests are simulated, so they do not depend on the host.

const (
	length = lease.DefaultLength
	// aLease is the longest that the slowest clock takes to wait one out, and to act on that.
	aLease = length*11/9*10/9 + 2*time.Second
)

// servingWorld returns 20 machines on which version 1 serves.
func servingWorld(standby time.Duration, cold bool) *world {
	w := newWorld(1, length, 20)
	w.log.standby, w.log.cold = standby, cold
	w.replaceLeader()
	w.runFor(time.Minute, w.deployWithTimeout(time.Hour))
	w.runFor(length, nil)
	return w
}

func (w *world) replaceLeader() {
	w.log.leader.dead = true
	w.elect()
}

func (w *world) deployWithTimeout(timeout time.Duration) (done func() bool) {
	done = w.deploy(false)
	w.log.wanted[len(w.log.wanted)-1].Build.Timeout = timeout
	return done
}

func (w *world) within(t *testing.T, most time.Duration, what string, done func() bool) {
	t.Helper()
	if w.log.leader.step(); done() {
		return
	}
	began := w.now
	if w.runFor(most, done); w.failure != nil || w.now-began >= most {
		t.Fatalf("%s took over %v, with failure %v", what, most, w.failure)
	}
}

func TestARollbackOvertakesADrainAndADeploy(t *testing.T) {
	t.Parallel()
	w := servingWorld(rollout.DefaultStandby, false)
	w.nodes[0].dead = true
	w.runFor(aLease, nil)
	w.deployWithTimeout(time.Hour)
	w.within(t, time.Second, "the cut", func() bool { return w.judge.newest == 2 })
	w.deploy(false)
	w.runFor(2*time.Second, nil)
	if phase := w.log.state.Active().Phase; phase != rollout.Draining {
		t.Fatalf("version 2 is %v, though requests of up to an hour are in flight", phase)
	}
	w.deploy(true)
	w.within(t, time.Second, "the rollback", func() bool { return w.judge.newest == 4 })
	if state := w.log.state; state.Serving.Adopted != 1 || state.Rollouts[2].Phase != rollout.Dropped {
		t.Fatalf("the state is %+v", state)
	}
}

// A machine that died after the cut may be only cut off, and still admit to the bad version.
func TestARollbackWaitsOnlyForAMachineThatDiedAfterTheCut(t *testing.T) {
	t.Parallel()
	for diesFirst, most := range map[bool]time.Duration{true: time.Second, false: aLease} {
		w := servingWorld(rollout.DefaultStandby, false)
		w.deployWithTimeout(time.Hour)
		w.nodes[0].dead = diesFirst
		w.within(t, aLease, "the cut", func() bool { return w.judge.newest == 2 })
		w.runFor(100*time.Millisecond, nil)
		w.nodes[0].dead = true
		w.runFor(time.Second, nil)
		w.deploy(true)
		w.within(t, most, "the rollback", func() bool { return w.judge.newest == 3 })
	}
}

func TestARollbackWithNoStandbyAndItsFixWaitForNoDrain(t *testing.T) {
	t.Parallel()
	w := servingWorld(rollout.DefaultStandby, true)
	w.deployWithTimeout(time.Hour)
	w.within(t, time.Second, "the cut", func() bool { return w.judge.newest == 2 })
	w.runFor(2*time.Second, nil)
	w.deploy(true)
	w.within(t, time.Second, "the rollback", func() bool { return w.judge.newest == 3 })
	done := w.deploy(false)
	w.within(t, 2*time.Second, "the fix", func() bool { return w.judge.newest == 4 })
	if versions := w.log.state.Versions(); len(versions) != 4 {
		t.Fatalf("only %+v run, though requests of up to an hour are in flight", versions)
	}
	w.within(t, 2*time.Hour, "the drain", done)
}

func TestAnUrgentDeployAndThoseAheadOfItWaitForNoDrain(t *testing.T) {
	t.Parallel()
	for _, ahead := range []int{0, 1} {
		w := servingWorld(rollout.DefaultStandby, false)
		w.deployWithTimeout(time.Hour)
		w.within(t, time.Second, "the cut", func() bool { return w.judge.newest == 2 })
		for range ahead {
			w.deploy(false)
		}
		done := w.deploy(false)
		w.log.wanted[len(w.log.wanted)-1].Urgent = true
		w.within(t, 4*time.Second, "the fix", func() bool { return int(w.judge.newest) == 3+ahead })
		w.within(t, 2*time.Hour, "the drain", done)
	}
}

func TestADeadMachineHoldsUpADrainForOneLease(t *testing.T) {
	t.Parallel()
	for _, cold := range []bool{false, true} {
		w := servingWorld(rollout.DefaultStandby, cold)
		done := w.deployWithTimeout(time.Hour)
		w.within(t, time.Second, "the cut", func() bool { return w.judge.newest == 2 })
		// Only the dead machine has requests in flight.
		w.nodes[0].dead = true
		for _, n := range w.nodes[1:] {
			n.quiet = true
			n.endRequests()
		}
		w.within(t, aLease, "the drain", done)
	}
}

func (n *node) endRequests() {
	clear(n.admitted)
	clear(n.owed)
}

func TestANewLeaderDoesNotWaitForAMachineThatIsLongDead(t *testing.T) {
	t.Parallel()
	w := servingWorld(0, false)
	w.nodes[0].dead = true
	w.runFor(3*length, nil)
	w.replaceLeader()
	w.runFor(length/2, nil)
	w.deploy(false)
	w.within(t, time.Second, "the cut", func() bool { return w.judge.newest == 2 })
}

func TestNewLeadersGoOnWithAWait(t *testing.T) {
	t.Parallel()
	const wait = 10 * length // the patience of every deploy
	for name, stuck := range map[string]bool{"patience": true, "a standby": false} {
		w := servingWorld(wait, false)
		w.log.stuck = stuck
		done := w.deploy(false)
		if !stuck {
			w.runFor(2*time.Hour, done)
		}
		over := func() bool { return w.log.state.Active().Phase == 0 && !w.log.state.Standby }
		for range 2 {
			if w.runFor(wait/3, nil); over() {
				t.Fatalf("%s ended early", name)
			}
			w.replaceLeader()
		}
		w.within(t, wait*3/4, name, over)
	}
}
