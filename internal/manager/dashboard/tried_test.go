package dashboard_test

import (
	"html"
	"strings"
	"testing"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/manager/admin"
	"github.com/placewell/placewell/internal/manager/dashboard"
)

func TestWhatCopiesShowedIsOnThePageWholeAndAsText(t *testing.T) {
	flag := "--expect-change 'GET /quote answer:<b>'"
	var v dashboard.View
	v.Rollouts = []admin.Rollout{{
		Version: 2, State: admin.Dropped, Reason: strings.Repeat("GET /quote differs; ", 30) + flag,
		Tried: "tried on copies of requests: GET /quote (20)\nnot tried, since module mail is not Contained: POST /<i>",
	}}
	page := string(must.Have(dashboard.Render("", showing(v)))(t).Body)
	for _, want := range []string{flag, "GET /quote (20)", "module mail is not Contained: POST /<i>"} {
		if !strings.Contains(page, html.EscapeString(want)+"</p>") {
			t.Errorf("the page lacks %q", want)
		}
	}
}

func TestThePageNamesChangedSettingsAndTheVersionThatCannotStart(t *testing.T) {
	var v dashboard.View
	v.Rollouts = []admin.Rollout{{Version: 2, State: admin.Starting, Settings: "mail.<host>"}}
	v.Machines = []admin.Machine{{Name: "a", State: admin.MachineUp, Processes: []admin.Process{{Version: 1}, {Version: 2, Problem: "no database"}}}}
	page := string(must.Have(dashboard.Render("", showing(v)))(t).Body)
	for _, want := range []string{"Settings: mail.<host>", "version 2: no database"} {
		if !strings.Contains(page, html.EscapeString(want)) {
			t.Errorf("the page lacks %q", want)
		}
	}
}
