package e2e

import (
	"strings"
	"testing"

	"github.com/placewell/placewell/internal/manager/dashboard/dashboardtest"
	"github.com/placewell/placewell/internal/store/queue"
)

func TestTheDashboardShowsTheBacklogOfTasks(t *testing.T) {
	t.Parallel()
	view := dashboardtest.Troubled(12, 60, dashboardtest.Plain)
	b := openDashboard(t, view)
	b.expect(`all("#tasks")[0].checkVisibility()`, false)
	view.Tasks = []queue.Backlog{
		{Kind: "desk.Expire", Waiting: 10_000, Due: 412, LateSeconds: 95.2, Running: 128, Failed: 3},
		{Kind: strings.Repeat("W", 128), Due: 2, LateSeconds: 0.1},
	}
	b.view.Store(&view)
	b.await(`all("#tasks")[0].checkVisibility()`)
	b.expect(`all("#tasks td").slice(0, 7).map(td => td.textContent)`, "desk.Expire,10000+,412,1m35s,128,3,0")
	b.expect(`all("#tasks .warn, #tasks .bad").map(td => td.textContent)`, "1m35s,3")
	b.narrow()
	b.expectReadable()
	b.screenshot("tasks")
}
