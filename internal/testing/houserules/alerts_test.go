package houserules

import (
	"os"
	"regexp"
	"testing"

	"github.com/placewell/placewell/internal/base/must"
)

// An alert on a misspelt metric never fires, and nothing else would show that.
func TestAlertsUseMetricsThatTheManualLists(t *testing.T) {
	manual := must.Have(os.ReadFile("../../../docs/metrics.md"))(t)
	names := regexp.MustCompile(`placewell_(\w+)`).FindAllSubmatch(must.Have(os.ReadFile("../../../deploy/alerts.yml"))(t), -1)
	if len(names) == 0 {
		t.Fatal("the alerts name no metric")
	}
	for _, name := range names {
		if !regexp.MustCompile("`" + string(name[1]) + "[`{]").Match(manual) {
			t.Errorf("docs/metrics.md does not list %s", name[0])
		}
	}
}
