package e2e

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/cluster/notice"
	"github.com/placewell/placewell/internal/manager/admin"
	"github.com/placewell/placewell/internal/manager/dashboard"
	"github.com/placewell/placewell/internal/manager/dashboard/dashboardtest"
	"github.com/placewell/placewell/internal/manager/traffic"
)

// withBookings is a cluster with 30 idle routes, and then one on which 8,300 requests got a handler's 500.
func withBookings(recent map[string]uint64, ago time.Duration) dashboard.View {
	view := dashboardtest.Troubled(8, 3, dashboardtest.Plain)
	view.Routes = nil
	for i := range 30 {
		view.Routes = append(view.Routes, admin.Route{Pattern: fmt.Sprint("GET /idle", i)})
	}
	done := map[string]uint64{"done": 10_000}
	view.Routes = append(view.Routes, admin.Route{
		Pattern: "POST /book/<b>", Outcomes: done, Statuses: map[string]uint64{"5xx": 8300},
		Recent: admin.Recent{PerSecond: 500, P50MS: 8, P99MS: 129, Outcomes: done, Statuses: recent, Failed: recent["5xx"]},
	})
	view.History["POST /book/<b>"] = []traffic.Point{{End: view.Now.Add(-ago), Requests: 10_000, NotDone: 8300, P50MS: 8, P99MS: 102}}
	return view
}

func TestAHandlersErrorsComeFirstAndStay(t *testing.T) {
	t.Parallel()
	b := openDashboard(t, withBookings(map[string]uint64{"2xx": 1000, "3xx": 100, "4xx": 600, "5xx": 8300}, 0))
	b.narrow()
	b.screenshot("errors")
	b.expect(`[text("header .bad"), text("header .good")]`, "83%,3 of 3")
	b.expect(`seen(failures) && text("#failures")`, "Requests are failing: 83% of POST /book/<b>. See placewell why.")
	b.expect(`seen(all(".statuses")[0]) && text(".statuses .bad")`, "8300 5xx")
	b.expect(`text("tr:has(.statuses .bad) .number")`, "500|8.0 ms|129 ms|129 ms|0.00")

	b.show(withBookings(map[string]uint64{"2xx": 10_000}, 4*time.Minute))
	b.screenshot("errors-earlier")
	b.expect(`[count("#failures"), text("header .warn").split("|")[0]]`, "0,8300 until 4 min ago")
	b.expect(`seen(all(".statuses .warn")[0]) && text(".statuses .warn")`, "earlier: 8300 5xx")
}

func TestDroppedDeploysHideNeitherTheServingVersionNorARollback(t *testing.T) {
	t.Parallel()
	view := dashboardtest.Troubled(8, 3, dashboardtest.Plain)
	ended := view.Rollouts[1]
	view.Rollouts = nil
	add := func(state string, r admin.Rollout) {
		r.Version, r.State, r.Binary, r.Requested = uint64(len(view.Rollouts)+1), state, ended.Binary, ended.Requested
		if state == admin.Done {
			r.Cut, r.Ended = ended.Cut, ended.Ended
		}
		view.Rollouts = append(view.Rollouts, r)
	}
	add(admin.Done, admin.Rollout{Verdict: admin.Untested, Evidence: "it had 3 requests"})
	add(admin.Done, admin.Rollout{Verdict: admin.Bad, Evidence: "<i>POST /book</i> fails 83% of its requests, against 0% before"})
	add(admin.Done, admin.Rollout{Rollback: true, Restores: 1})
	for range 9 {
		add(admin.Dropped, admin.Rollout{Reason: "a check of module3 failed"})
	}
	view.Serving = 3
	b := openDashboard(t, view)
	b.narrow()
	b.screenshot("rolled-back")
	b.expect(`text("article .badge")`, "dropped|dropped|done|serving|rollback to 1|rolled back|done")
	b.expect(`text("article .good") + "," + all(".verdict").every(seen)`, "done|done,true")
	b.expect(`text(".verdict")`,
		"Verdict: bad – <i>POST /book</i> fails 83% of its requests, against 0% before|Verdict: untested – it had 3 requests")
	b.expect(`text("#dropped").includes(": 7.")`, true)

	const room = "waiting for room, since the fleet is overloaded"
	view.Rollouts, view.Serving = nil, 2
	add(admin.Done, admin.Rollout{Verdict: admin.Doubtful, Evidence: "the store was away"})
	add(admin.Done, admin.Rollout{Verdict: admin.Good})
	add(admin.Starting, admin.Rollout{Reason: room})
	for range 2 {
		add(admin.Queued, admin.Rollout{By: "ci", Reason: "waiting for version 3, which is starting: " + room})
	}
	b.show(view)
	b.expect(`seen(all(".waits")[0]) && text(".waits")`, "waiting for version 3, which is starting: "+room)
	b.expect(`[text(".verdict .good"), text(".verdict .warn")]`, "good,doubtful")

	// A regression is the newest of four conditions, and still comes first.
	condition := func(kind, text string) notice.Notice {
		return notice.Notice{Subject: notice.Subject{Kind: kind}, Text: text, Since: view.Now.Add(-time.Minute)}
	}
	view.Notices = slices.Insert(slices.Clone(view.Notices), 3,
		condition("store_needs_hosts", "the store needs more hosts; add a shard on new ones"), condition("packet_loss", "2% are lost"),
		condition("release_regressed", "version 2 is doing worse than version 1 did, and `placewell rollback` goes back"))
	view.Rollouts[1].Regression = "POST /book fails"
	b.show(view)
	b.screenshot("regressed")
	b.expect(`[text(".condition.bad b"), text(".condition.warn b"), text(".verdict .bad")]`,
		"release_regressed,module2, sweep|store_needs_hosts,regressed")
	b.expectReadable()
}
