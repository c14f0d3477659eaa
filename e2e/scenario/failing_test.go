//go:build scenarios

package scenario

import (
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
)

func TestReplicaThatFailsEveryCallLosesItsTrafficUntilItIsWell(t *testing.T) {
	t.Parallel()
	r := newSicklyRig(t)
	for _, c := range []struct{ path, module string }{{"/local", "pricing"}, {"/remote", "tariffs"}, {"/stock/", "depot"}, {"/page", "shop"}} {
		stop := r.openLoop(c.path, 10*time.Millisecond)
		time.Sleep(time.Second)
		victim := must.Have(strconv.Atoi(r.send(c.path).body))(t)
		r.tell(victim, "error")
		struck := time.Now()
		must.Eventually(t, c.path+" is diverted", func() bool { return len(r.notices("calls_failing")) > 0 })
		avoided := time.Now()
		time.Sleep(3 * time.Second)
		if found := r.notices("calls_failing"); len(found) != 1 || found[0].Module != c.module {
			t.Errorf("%s: the status says %+v", c.path, found)
		}
		r.tell(victim, "")
		must.Eventually(t, c.path+" returns", func() bool { return r.send(c.path).body == strconv.Itoa(victim) })
		returned := time.Since(avoided)
		must.Eventually(t, "the condition is over", func() bool { return len(r.notices("calls_failing")) == 0 })

		failed := slices.DeleteFunc(stop(), func(s sent) bool { return s.status == http.StatusOK })
		count := len(failed)
		late := slices.DeleteFunc(failed, func(s sent) bool { return s.at.Before(avoided) })
		t.Logf("%s: avoided after %v, back %v later; %d failed, %d of them once it was avoided", c.path, avoided.Sub(struck), returned, count, len(late))
		if len(late) > 1 {
			t.Errorf("%s: more than a probe failed", c.path)
		}
	}
}

func TestErrorsEverywhereOrForSomeInputsMoveNoCalls(t *testing.T) {
	t.Parallel()
	r := newSicklyRig(t)
	watch := func(what string) {
		for range 8 {
			time.Sleep(500 * time.Millisecond)
			if found := r.notices("calls_failing"); len(found) > 0 {
				t.Fatalf("%s: the status says %+v", what, found)
			}
		}
	}
	stops := []func() []sent{r.openLoop("/local", 10*time.Millisecond), r.openLoop("/stock/", 10*time.Millisecond)}
	time.Sleep(time.Second)
	r.tell("all", "error")
	watch("when every replica fails")
	r.tell("all", "")
	time.Sleep(200 * time.Millisecond)
	for _, stop := range stops {
		stop()
	}

	// The bad key is its owner's only traffic. Its error names the process.
	ranIn := func() string {
		got := r.send("/stock/bad")
		return regexp.MustCompile(`process \d+`).FindString(got.header.Get("Placewell-Cause") + got.body)
	}
	owner := ranIn()
	r.openLoop("/stock/bad", 10*time.Millisecond)
	r.openLoop("/quote/bad", 10*time.Millisecond)
	watch("when one input fails")
	if now := ranIn(); owner == "" || now != owner {
		t.Errorf("the key moved from %q to %q", owner, now)
	}
}
