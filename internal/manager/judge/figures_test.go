package judge_test

import (
	"regexp"
	"strconv"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/manager/judge"
)

func TestAGoodVerdictSaysHowMuchSlowerARouteIs(t *testing.T) {
	slowed := regexp.MustCompile(`/other slowed most, from (\S+) to ([^\s;]+)`)
	verdicts(t, sizes[1:], build(func(e *effect) { e.outside = 0.08 }, other), func(_ *world, v judge.Verdict, _ float64) bool {
		said := slowed.FindStringSubmatch(v.Text)
		if v.Result != judge.Good || said == nil {
			return false
		}
		rise := must.Get(time.ParseDuration(said[2])) - must.Get(time.ParseDuration(said[1]))
		return rise > 60*time.Millisecond && rise < 100*time.Millisecond
	})
}

func TestAGoodVerdictCountsTheRequestsThatWereLost(t *testing.T) {
	counts := regexp.MustCompile(`^(\d+) requests, with (\d+) lost.*; version \d+ had \d+ requests, with 0 lost`)
	verdicts(t, sizes[2:], func(w *world) { w.watch.Margins.Failures = 0.01; w.failing(0, never, 0.005) }, func(_ *world, v judge.Verdict, _ float64) bool {
		said := counts.FindStringSubmatch(v.Text)
		if v.Result != judge.Good || said == nil {
			return false
		}
		share := float64(must.Get(strconv.Atoi(said[2]))) / float64(must.Get(strconv.Atoi(said[1])))
		return share > 0.003 && share < 0.007
	})
}
