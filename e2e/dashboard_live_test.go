package e2e

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/trial/local"
)

func TestTheDashboardFollowsARealCluster(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Machines: 3, Lease: shortLease})
	output, _ := background(t, c.command(t.Context(), "dashboard"))
	must.Eventually(t, "the URL is printed", func() bool { return strings.HasSuffix(output(), "/\n") })
	b := openTab(t, strings.TrimSpace(output()))
	b.expect(`[text("header .good"), count(".notice.bad")]`, "none|healthy|none|3 of 3|1 of 1|3 of 3,0")
	b.expect(`text(".when b")`, c.status().Rollouts[0].Cut.UTC().Format("2 Jan 15:04:05.000 UTC"))
	expect(t, c.Machines[0].Gateway+"/count/a", "0")
	b.await(`/ \d.*%$/.test(text(".slowest"))`)

	c.ok(c.deployment(`crashing = true`, "--judge-for", "0")...)
	send(fresh, http.MethodGet, c.Machines[0].Gateway+"/greet")
	b.await(`/(crashed|failing) on [1-3]/.test(text("header :is(.warn, .bad)")) && all("#crashed a, #failing a").some(seen)`)

	c.Machines[2].Kill()
	b.await(fmt.Sprintf(`text("#down a") == %q && seen(down)`, c.Machines[2].Name))

	background(t, c.command(t.Context(), c.deployment(`stuck = true`)...))
	b.await(`/^\d of [1-9] processes ready/.test(text("article svg text"))`)
	b.screenshot("live")
}
