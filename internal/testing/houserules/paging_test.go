package houserules

import (
	"os"
	"regexp"
	"testing"

	"github.com/placewell/placewell/internal/base/must"
)

// The rules on failed requests need a gateway that still counts them.
func TestARulePagesWhenNoMachineIsUp(t *testing.T) {
	rule := regexp.MustCompile(`expr: placewell_machines\{state="up"\} == 0.*\n.*\n.*severity: page`)
	if !rule.Match(must.Get(os.ReadFile("../../../deploy/alerts.yml"))) {
		t.Error("none does")
	}
}

// The backup's metrics vanish when it is off, so no rule on their values can fire.
func TestARuleNoticesThatTheBackupHasEnded(t *testing.T) {
	rule := regexp.MustCompile(`expr: .*_over_time\(placewell_backup_problem\[.* unless on\(\) placewell_backup_problem\n`)
	if !rule.Match(must.Get(os.ReadFile("../../../deploy/alerts.yml"))) {
		t.Error("none does")
	}
}
