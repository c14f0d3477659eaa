package check

import (
	"fmt"
	"testing"

	"github.com/placewell/placewell/internal/trial/history"
	"github.com/placewell/placewell/internal/trial/synth"
	"github.com/placewell/placewell/internal/trial/workload"
)

func TestABadReleaseExcusesOnlyItsOwnFlaw(t *testing.T) {
	dropped := func(how, why string) func(*scene) {
		return func(x *scene) {
			x.Rollouts = append(x.Rollouts, history.Rollout{
				Do: workload.BadRelease, How: how, Version: 3, Given: 90 * s, Returned: 95 * s, Err: "version 3 was dropped: " + why,
			})
		}
	}
	const onCopies = "on copies of requests it is not like version 2: POST /r/book "
	// served makes version 2 a bad release that is undone at 85 s, and adds to the price of one of its answers.
	served := func(how string, added int) func(*scene) {
		return func(x *scene) {
			r := &x.Rollouts[0]
			r.Do, r.How, r.Undone, r.Err = workload.BadRelease, how, 85*s, "judged bad"
			x.edit("c", `"price":100`, fmt.Sprint(`"price":`, 100+added))
		}
	}
	unpriced := func(id string, firstIsEarlier bool) func(*scene) {
		return func(x *scene) { x.edit(id, `"price":100`, `"price":0`); x.FirstIsEarlier = firstIsEarlier }
	}
	for name, c := range map[string]struct {
		spoil func(*scene)
		want  string
	}{
		"dropped for its failures":         {dropped(synth.Fails, onCopies+"differs in status, in 4 of 99 samples"), ""},
		"dropped for its prices":           {dropped(synth.WrongAnswers, onCopies+"differs in answer:price, in 4 of 99 samples"), ""},
		"dropped for its writes":           {dropped(synth.WrongWrites, onCopies+"differs in write:own.Shape0, in 4 of 99 samples"), ""},
		"dropped for its latency":          {dropped(synth.Slow, onCopies+"takes 30ms instead of 10ms, in 50 of 99 samples"), ""},
		"dropped for another flaw":         {dropped(synth.WrongWrites, onCopies+"differs in status, in 4 of 99 samples"), NoFailure},
		"a leak that copies drop":          {dropped(synth.Leaks, onCopies+"differs in status, in 4 of 99 samples"), NoFailure},
		"dropped since it did not start":   {dropped(synth.Fails, "a process has exited"), NoFailure},
		"the wrong price that it is meant": {served(synth.WrongAnswers, -synth.Underpricing), ""},
		"another wrong price":              {served(synth.WrongAnswers, 1), NeverWrong},
		"a wrong price from a slow build":  {served(synth.Slow, -synth.Underpricing), NeverWrong},
		"no price in an upgrade":           {unpriced("a", true), ""},
		"no price outside one":             {unpriced("a", false), NeverWrong},
		"no price after an upgrade":        {unpriced("c", true), NeverWrong},
		"a failure beside a leak": {func(x *scene) {
			served(synth.Leaks, 0)(x)
			x.add("f", history.Attempt{Sent: 82 * s, Status: 503, Outcome: history.Refused})
		}, ComesBack},
	} {
		t.Run(name, func(t *testing.T) {
			x := newScene(t)
			c.spoil(x)
			expect(t, x.judge(t, 1), c.want)
		})
	}
}
