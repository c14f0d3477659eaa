package supervisor

import (
	"fmt"
	"os"
	"regexp"
	"strconv"
	"testing"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/cluster/control"
)

func TestTheReserveFollowsARollout(t *testing.T) {
	f := newFixture(t)
	blue := f.version(1, control.Alone, hoarder)
	f.order(blue)
	must.Eventually(t, "green's memory is reserved", func() bool { return f.Reserved() >= hoard })

	f.order(blue, f.version(2, control.Starting, hoarder))
	green := f.await(2, running(1))
	must.Eventually(t, "green has it", func() bool { return f.Reserved() < hoard/2 })
	environment := must.Get(os.ReadFile(fmt.Sprintf("/proc/%d/environ", green.PID)))
	told := regexp.MustCompile(control.HeapEnv + `=(\d+)`).FindSubmatch(environment)
	if told == nil || must.Get(strconv.Atoi(string(told[1]))) < hoard {
		t.Errorf("green was told %q of blue's size", told)
	}

	f.order(f.version(2, control.Alone, hoarder))
	must.Eventually(t, "blue's memory is taken back", func() bool { return f.Reserved() >= hoard })
	if f.Close(); f.Reserved() != 0 {
		t.Error("the reserve outlives the supervisor")
	}
}
