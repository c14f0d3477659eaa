package check

import (
	"encoding/json"
	"strings"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/trial/history"
	"github.com/placewell/placewell/internal/trial/workload"
)

// In the scene, the stock is 3 from 20 s on, and 4 from 71 s on.
func TestARecentReadMayBeAsOldAsItsTableAllowsAndNoOlder(t *testing.T) {
	copied := strings.NewReplacer(`"machine"`, `"max_age_s": {"stock": 5}, "machine"`, `"add", "by": "key"`, `"recent", "by": "key"`)
	w, err := workload.Parse([]byte(copied.Replace(file)))
	if err != nil {
		t.Fatal(err)
	}
	for _, c := range []struct {
		at    time.Duration
		stock int64
		wrong bool
	}{{72 * s, 4, false}, {75900 * time.Millisecond, 3, false}, {76100 * time.Millisecond, 3, true}, {72 * s, 2, true}, {72 * s, 5, true}} {
		x := newScene(t)
		x.route = w.Routes[0]
		want := x.route.Expect("b2", 0, "x")
		want.Counts[0].Count, want.Counts[1].Count = 1, c.stock
		body, _ := json.Marshal(workload.Answer{Build: "b2", Digest: want.Digest, Price: want.Price, Counts: want.Counts})
		x.add("x", history.Attempt{Sent: c.at, Status: 200, Outcome: history.Done, Version: 2, Body: body})
		x.ran("x", "b2", c.at, "0", "0.0.0")
		if v := x.judge(t, 1); (v[NeverTooOld] != nil) != c.wrong || v.Total() > 0 != c.wrong {
			t.Errorf("for a read of %d at %v, the violations are %v", c.stock, c.at, v)
		}
	}
}
