package rollout

import (
	"strings"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/placewell/placewell/internal/base/must"
)

func TestTheProgramsErrorsCannotOutgrowTheLog(t *testing.T) {
	f, cause := newFixture(t), "bad rows: \xff"+strings.Repeat("é", 1<<16)
	for range MaxEnded {
		f.submit(Request{Build: Build{Binary: "a"}})
		for f.state.Active().Phase != 0 {
			f.Committed(f.now, f.Step(f.now, time.Time{}, Facts{Version: f.state.Last, Failed: cause}).Commit)
		}
	}
	encoded := must.Get(cbor.Marshal(f.state))
	var read State
	must.Pass(t, cbor.Unmarshal(encoded, &read))
	if reason := read.Rollouts[0].Reason; len(encoded) > 1<<20 || !strings.HasPrefix(reason, "bad rows") {
		t.Errorf("the state has %d bytes, and a reason is %.40q", len(encoded), reason)
	}
}
