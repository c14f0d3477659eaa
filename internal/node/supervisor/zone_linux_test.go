package supervisor

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/base/release"
	"github.com/placewell/placewell/internal/cluster/control"
)

func TestAProcessRunsInUTCWhateverItsMachinesZone(t *testing.T) {
	t.Setenv("TZ", "Asia/Tokyo")
	f := newFixture(t)
	older, current := f.version(1, control.Serving, 1), f.version(2, control.Serving, 1)
	older.Release.Program.Release = release.OldestBuild
	f.order(older, current)
	for version, want := range map[control.Version]string{1: "TZ=Asia/Tokyo", 2: "TZ=UTC"} {
		environment := string(must.Get(os.ReadFile(fmt.Sprintf("/proc/%d/environ", f.await(version, running(1)).PID))))
		zones := slices.DeleteFunc(strings.Split(environment, "\x00"), func(variable string) bool { return !strings.HasPrefix(variable, "TZ=") })
		if !slices.Equal(zones, []string{want}) {
			t.Errorf("version %d has %q, want %s", version, zones, want)
		}
	}
}
