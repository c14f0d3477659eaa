package sim

import (
	"path/filepath"
	"regexp"
	"strconv"
	"testing"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/testing/mutant"
)

// Each mutant replaces one piece of a source file, whose path is under internal.
var mutants = []struct{ name, file, right, wrong string }{
	{"rights are not shrunk", "cluster/lease/lease.go", "return d * slow / fast", "return d"},
	{"waits are not stretched", "cluster/lease/lease.go", "return (d*fast + slow - 1) / slow", "return d"},
	{"the lease is counted from receipt", "cluster/lease/holder.go", "sent.Add(g.Length)", "now.Add(g.Length)"},
	{"blue is counted from receipt", "cluster/lease/holder.go", "sent.Add(right.For)", "now.Add(right.For)"},
	{"green is counted from the send", "cluster/lease/holder.go", "now.Add(right.After)", "sent.Add(right.After)"},
	{"a countdown is not shrunk", "cluster/lease/countdown.go", "For: Shrink(left)", "For: left"},
	{"a countdown is not stretched", "cluster/lease/countdown.go", "After: Stretch(left)", "After: left"},
	{"a countdown's blue is counted from receipt", "cluster/lease/countdown.go", "request.Sent.Add(c.For)", "now.Add(c.For)"},
	{"a countdown's green is counted from the send", "cluster/lease/countdown.go", "now.Add(c.After)", "request.Sent.Add(c.After)"},
	{"a follower's blue is counted from receipt", "cluster/lease/follower.go", "sent.Add(c.For)", "now.Add(c.For)"},
	{"a follower's green is counted from the send", "cluster/lease/follower.go", "now.Add(c.After)", "sent.Add(c.After)"},
	{"a follower keeps blue until green opens", "cluster/lease/follower.go", "For: max(f.until.Sub(now), 0)", "For: max(f.from.Sub(now), 0)"},
	{"a follower opens green when blue ends", "cluster/lease/follower.go", "After: max(f.from.Sub(now), 0)", "After: max(f.until.Sub(now), 0)"},
	{"a new leader counts down", "cluster/lease/countdown.go", "|| g.previous == 0", ""},
	{"a retired version stays leased", "cluster/lease/rights.go", "case v >= r.Floor:", "case true:"},
	{"closed before green opens", "cluster/lease/rights.go", "v < r.Newer.Version && now >= r.Newer.From", "v < r.Newer.Version"},
	{"green works once the cut is logged", "cluster/lease/rights.go", "return r.Closed(v-1, now)", "return v <= r.Newer.Version"},
	{"rights are not capped", "cluster/lease/grantor.go", "end = min(end, g.limit)", ""},
	{"a new leader opens green at once", "cluster/lease/grantor.go", "now.Add(Stretch(Lead))", "now"},
	{"a new leader assumes no rights", "cluster/lease/grantor.go", "worst.admit = worst.lease", ""},
	{"a new leader assumes no requests", "cluster/lease/grantor.go", ", oldAdmit: g.opens}", "}"},
	{"a standby is not fenced", "manager/rollout/blue.go", "facts.StoreFloor <= s.Blue.Version", "false"},
	{"a restored version is admitted", "cluster/lease/grantor.go", "g.serving == 0 || g.restored", "g.serving == 0"},
	{"a recall is confirmed by any request", "cluster/lease/grantor.go", "request.Yielded == g.recall", "true"},
	{"a recall is confirmed by an earlier one", "cluster/lease/grantor.go", "request.Yielded == g.recall", "request.Yielded != 0"},
	{"a holder keeps a recalled right", "cluster/lease/holder.go", "r.Newer.Until = end\n", "\n"},
	{"a late grant restores a recalled right", "cluster/lease/holder.go", "sent <= h.void && g.Recall != h.yielded", "false"},
	{"the cut does not wait for confirmation", "manager/rollout/driver.go", "!d.Leases.Confirmed()", "false"},
	{"the drain ignores deadlines", "cluster/lease/waits.go", "r.oldAdmit.Add(Stretch(timeout))", "r.oldAdmit"},
	{"holders are forgotten early", "cluster/lease/waits.go", "r.lease.Add(g.length)", "r.lease.Add(-g.length)"},
	{"an unlisted version has exited", "cluster/lease/waits.go", "exited = status.Exited()", "status.Oldest = 1 << 62\n\texited = status.Exited()"},
	{"the cut is logged early", "manager/rollout/driver.go", "d.cutAt.Add(-lease.Lead)", "d.cutAt.Add(-3 * lease.Lead)"},
	{"a command lifts the cap", "manager/rollout/driver.go", "	d.setState(next)\n", "	d.setState(next)\n	d.Leases.Lift()\n"},
	{"a grant hides the standby", "manager/rollout/driver.go", "d.Leases.StandBy(state.Blue.Version)", ""},
	{"the store is not fenced", "manager/rollout/blue.go", "facts.StoreFloor < s.Serving.Version", "false"},
	{"the drain ignores a live lease", "cluster/lease/waits.go", "r.oldAdmit != 0 && now < r.lease", "r.oldAdmit != 0 && now < r.lease.Add(-g.length)"},
	{"an overtaken drain forgets its holders", "cluster/lease/grantor.go", "max(r.oldAdmit, r.admit), 0", "r.admit, 0"},
	{"an overtaken drain forgets its timeout", "manager/rollout/blue.go", "s.Serving.Adopted != 0 {", "false {"},
	{"a rollback is cut before the last cut's instant", "manager/rollout/driver.go", "opens := d.Leases.Opens(); now < opens", "opens := now; false"},
	{"any build adopts blue", "manager/rollout/blue.go", "s.BuildOf(r.Request).Origin != s.Blue.Build.Origin", "false"},
	{"a module is reopened under its requests", "manager/rollout/blue.go", "blue.Reopens && !d.state.Standby", "false"},
	{"a cut forgets a version that drains", "manager/rollout/changes.go", "s.Older = s.leaving()", ""},
	{"a drain forgets an older timeout", "manager/rollout/blue.go", "max(timeout, old.Build.Timeout)", "old.Build.Timeout"},
	{"a retired version is adopted", "manager/rollout/blue.go", "return s.blueRuns() && ", "return "},
	{"a rolled-back build stands by", "manager/rollout/blue.go", "!s.inIncident() && len(s.Older) == 0", "true"},
	{"a standby never ends", "manager/rollout/blue.go", "d.waited(now) >= d.Standby", "false"},
	{"a standby ends the judging", "manager/rollout/blue.go", `active.Phase != 0 && facts.Judging != ""`, "false"},
	{"an exit ends the judging", "manager/rollout/blue.go", `r.Phase == Retiring && facts.Judging == ""`, "r.Phase == Retiring"},
	{"a rollback waits for a drain", "manager/rollout/rollback.go", "case Draining, Retiring:", "case 0:"},
	{"a rollback waits for a deploy", "manager/rollout/rollback.go", "case Queued, Starting:", "case 0:"},
	{"green is alone beside a standby", "manager/rollout/state.go", " || s.Blue.Version != 0:", ":"},
	{"a repeated command deploys twice", "manager/rollout/changes.go", "s.Find(request.ID).Version != 0", "false"},
	{"a restore reuses versions", "manager/rollout/changes.go", "max(s.Last, highest) + 1", "s.Last + 1"},
	{"a holder never asks again", "cluster/lease/holder.go", "wait = retryEvery", "return 1 << 52"},
	{"grants skip the quorum round", "manager/rollout/sim/leader_test.go", "l.quorum(func() {}, func() {\n", "l.after(0, func() {\n"},
}

func TestMutantsAreCaught(t *testing.T) {
	for _, m := range mutants {
		t.Run(m.name, func(t *testing.T) {
			output := mutant.Test(t, filepath.Join("..", "..", "..", m.file), m.right, m.wrong, "-run", "TestPromises", "-seeds", "20000")
			caught := regexp.MustCompile(`-seed (\d+) at .*`).FindSubmatch(output)
			if caught == nil {
				t.Fatalf("not caught:\n%s", output)
			}
			t.Logf("%s", caught[0])
			seed, err := strconv.ParseUint(string(caught[1]), 10, 64)
			must.Pass(t, err)
			if failure := run(seed, nil).failure; failure != nil {
				t.Fatalf("the real code fails that seed too: %v", failure)
			}
		})
	}
}
