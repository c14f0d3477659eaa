package e2e

import (
	"fmt"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/cluster/notice"
	"github.com/placewell/placewell/internal/manager/admin"
	"github.com/placewell/placewell/internal/manager/dashboard"
	"github.com/placewell/placewell/internal/manager/dashboard/dashboardtest"
	"github.com/placewell/placewell/internal/manager/planner"
)

// figureOf gives the tone and the text of the figure with a label.
func figureOf(label string) string {
	return fmt.Sprintf(`all("header dt").filter(t => t.textContent == %q).map(t => t.nextSibling.className + ": " + t.nextSibling.textContent)`, label)
}

// calm is a cluster with 30 routes, on which nothing is wrong.
func calm() dashboard.View {
	view := dashboardtest.Troubled(8, 3, dashboardtest.Plain)
	view.Notices, view.Pending, view.History, view.Routes, view.Rollouts = nil, "", nil, nil, view.Rollouts[:2]
	view.Managers[2].State, view.Shards[0][2] = "follower", admin.Replica{Address: "10.0.0.6:7410", Zone: "c", State: "follower"}
	for i := range 30 {
		view.Routes = append(view.Routes, admin.Route{Pattern: fmt.Sprint("GET /r", i), Recent: admin.Recent{Outcomes: map[string]uint64{"done": 9}}})
	}
	return view
}

func TestTheFirstScreenTellsOfMembersInTrouble(t *testing.T) {
	t.Parallel()
	b := openDashboard(t, calm())
	b.expect(`[text("header .good"), count(".notice")]`, "none|healthy|none|3 of 3|3 of 3|3 of 3,0")

	view := calm()
	view.Managers[2].State, view.Shards[0][2].State = "catching up", "unreachable"
	view.Servers = []admin.Server{
		{Address: "10.0.0.4:7410", Role: "store", Group: "shard 1", State: admin.ServerMember},
		{Address: "10.0.0.9:7410", Role: "store", Zone: "c", State: admin.ServerSpare},
	}
	view.Machines[1].State, view.Machines[1].Problem = admin.MachineUnreachable, "connection refused"
	for _, kind := range []string{"job_failing", "packet_loss", "store_needs_hosts", "member_down"} {
		view.Notices = append(view.Notices, notice.Notice{Subject: notice.Subject{Kind: kind}, Text: "advice on " + kind, Since: view.Now})
	}
	view.Notices = append(view.Notices, notice.Notice{Subject: notice.Subject{Kind: "member_down"}, Text: "other advice", Since: view.Now})
	b.show(view)
	b.screenshot("members")
	b.expect(`seen(unwell) && text("#unwell")`, "Not every member is healthy: 10.0.0.3:7400 (catching up), 10.0.0.6:7410 in c (unreachable).")
	b.expect(`seen(all(".condition")[0]) && text(".condition.bad")`, "member_down, for 0 s: advice on member_down|member_down, for 0 s: other advice")
	b.expect(`[text("#unreachable"), count("#down, #failing")]`, "1 machine cannot be called by the others: web-1.,0")
	b.expect(`text("#spares td")`, "10.0.0.9:7410 c|spare store")

	// One stopped shard of three leaves most of the servers healthy.
	view = calm()
	view.Shards = append(view.Shards, slices.Clone(view.Shards[0]), slices.Clone(view.Shards[0]))
	view.Store = admin.StoreHealth{Stopped: []int{1}, Fault: "shard 2 has lost records"}
	view.Store.Explain(view.Shards)
	b.show(view)
	b.screenshot("stopped")
	b.expect(figureOf("Store servers"), "bad: 6 of 9")
	b.expect(figureOf("Programs"), ": running")
	b.expect(`[text("#replicas h2:has(.bad)"), count("#replicas .badge.good"), text("#unwell").includes("has stopped")]`, "Store shard 2 stopped,9,true")
}

func TestTheFirstScreenNamesADeadZoneAndAnOverload(t *testing.T) {
	t.Parallel()
	view := calm()
	view.ZoneLoss = &planner.ZoneLoss{Zone: "b", MachinesNeeded: 6}
	for i := range view.Machines {
		view.Machines[i].Zone, view.Machines[i].CPU = "<b>"+strconv.Itoa(i), 0.95
	}
	view.Machines[0].State, view.Shapes = admin.MachineExpired, nil
	view.Routes[7].Recent.Outcomes["refused"] = 30
	view.Notices = []notice.Notice{{Subject: notice.Subject{Kind: notice.RouteOverloaded}, Since: view.Now, Times: 1}}
	b := openDashboard(t, view)
	b.screenshot("zone-down")
	b.expect(`all(".headline.bad").every(seen) && text(".headline b")`, "Zone <b>0 is down.|Gateways are refusing requests for overload.")
	b.expect(`text(".headline").endsWith("short of CPU, with 95% in use. Recent refusals: GET /r7 (30).")`, true)
	b.expect(figureOf("Conditions"), "warn: see below")
	b.expect(figureOf("Survives another zone's loss"), "bad: no needs 6 machines")
}

func TestWhatTheLeaderDoesNotKnowIsUnknown(t *testing.T) {
	t.Parallel()
	const failed = "Not done or 5xx"
	view := calm()
	view.LeaderSince = view.Now.Add(-time.Minute)
	b := openDashboard(t, view)
	b.expect(figureOf(failed), "quiet: unknown before 02:59:00")
	b.expect(`text(".outcomes").split("|")[0]`, "none since 02:59:00")

	view = calm()
	view.Routes[29] = admin.Route{Pattern: "GET /new", Waiting: 12, LongestWaitMS: 8000}
	b.show(view)
	b.screenshot("hanging")
	b.expect(`[text(".hanging"), text(".outcomes").split("|")[0]]`,
		"Requests are waiting: 12 on GET /new, for up to 8.0 s, and none has ended lately.,12 waiting")
	b.expect(figureOf(failed)+".concat("+figureOf("Programs")+")", "quiet: unknown while requests wait,: running")

	view = calm()
	view.Machines[0].State, view.Machines[0].Processes = admin.MachineSilent, nil
	b.show(view)
	b.expect(figureOf(failed), "quiet: unknown on silent machines")
	b.expect(`/^bad: \d of 8 modules run nowhere$/.test(`+figureOf("Programs")+")", true)

	view = calm()
	for i := range view.Machines {
		view.Machines[i].State, view.Machines[i].Processes = admin.MachineExpired, nil
	}
	b.show(view)
	b.expect(`text("header dd.quiet")`, "unknown|unknown on every machine|unknown|unknown")
	b.expect(`text(".outcomes").split("|")[0]`, "unknown")
}

func TestARollbackLeavesItsReasonsOnThePage(t *testing.T) {
	t.Parallel()
	view := calm()
	back := view.Rollouts[1]
	back.Version, back.Rollback = 42, true
	view.Rollouts[1].Verdict, view.Rollouts[1].Regression = admin.Good, "GET /new fails"
	view.Rollouts, view.Serving, view.Standby = append(view.Rollouts, back), 42, 41
	view.Routes = append(view.Routes, admin.Route{
		Pattern: "GET /new", Removed: true, Recent: admin.Recent{Failed: 180, Outcomes: map[string]uint64{"done": 180}},
	})
	b := openDashboard(t, view)
	b.expect(figureOf("Not done or 5xx"), "bad: 40%")
	b.expect(`text("td.route").split("|")[0]`, "GET /new removed")
	b.expect(`[text(".verdict"), text("article:has(.verdict) .badge")]`, "Verdict: regressed – GET /new fails,rolled back|standby")
}

func TestScrollingAndRefreshingKeepTheReadersPlace(t *testing.T) {
	t.Parallel()
	b := openDashboard(t, calm())
	b.eval(`all("#routes .scroll")[0].scrollTo(0, 300)`)
	b.eval(`all("#machines td a")[2].focus()`)
	// The next page has more links, both in the part that has the focus and before it.
	next := dashboardtest.Troubled(8, 6, dashboardtest.Plain)
	next.Routes = calm().Routes
	b.view.Store(&next)
	b.await(`count("#down a") == 1`)
	b.expect(`document.activeElement.matches("#machines td a") && document.activeElement.text`, "web-2")
	b.expect(`(box => [box.scrollTop, Math.round(box.querySelector("th").getBoundingClientRect().top - box.getBoundingClientRect().top)])(
		all("#routes .scroll")[0])`, "300,0")
}
