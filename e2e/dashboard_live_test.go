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
	b.expect(`[text("header .good"), count(".notice.bad")]`, "healthy|none|3 of 3|1 of 1|3 of 3,0")
	b.expect(`text(".when b")`, c.status().Rollouts[0].Cut.UTC().Format("2 Jan 15:04:05.000 UTC"))
	expect(t, c.Machines[0].Gateway+"/count/a", "0")
	b.await(`/ \d.*%$/.test(text(".slowest"))`)
	b.expect(`text("header .good").startsWith("none|healthy")`, true)
	b.expect(`all("#machines tr:has(td), #replicas tr").map(r => /v0\.\d+\.\d+/.test(r.textContent))`, strings.Repeat("true,", 6)+"true")

	c.ok(c.deployment(`crashing = true`, "--judge-for", "0")...)
	send(fresh, http.MethodGet, c.Machines[0].Gateway+"/greet")
	b.await(`/(crashed|failing) on [1-3]/.test(text("header :is(.warn, .bad)")) && all("#crashed a, #failing a").some(seen)`)
	b.expect(`text(":is(#crashed, #failing) time").endsWith(" UTC")`, true)

	c.Machines[2].Kill()
	b.await(fmt.Sprintf(`text("#down a") == %q && seen(down)`, c.Machines[2].Name))

	c.fails(c.deployment(`stuck = true`)...)
	b.await(`/^Version 3 dropped.*the database is away/.test(text("article:first-of-type"))`)
	b.screenshot("live")

	c.Machines[0].Kill()
	c.Machines[1].Kill()
	b.await(`count("#down a") == 3 && text("header").includes("Programsunknown")`)
	b.expect(`[all(".group").filter(g => !g.children[1].textContent.startsWith("0 of")).length, count(".edge")]`, "0,0")
}

func TestTheDashboardTellsWhatRealRequestsMet(t *testing.T) {
	t.Parallel()
	c := startEmpty(t, local.Options{Machines: 3, Lease: shortLease})
	must.Eventually(t, "every machine is up", func() bool { return len(c.status().Machines) == len(c.Machines) })
	output, _ := background(t, c.command(t.Context(), "dashboard"))
	must.Eventually(t, "the URL is printed", func() bool { return strings.HasSuffix(output(), "/\n") })
	b := openTab(t, strings.TrimSpace(output()))
	b.narrow()

	// The page is fetched without a pause, to see every position that the bar takes.
	b.eval(`void (window.watched = (async () => {
		const positions = [];
		for (let page = ""; !page.includes(">done<"); ) {
			page = await (await fetch(location.href)).text();
			const bar = page.match(/aria-valuenow="(\d+)"/);
			if (bar) positions.push({at: +bar[1], measuring: page.includes("measuring the memory"),
				counted: /\d of [1-9] processes ready/.test(page)});
		}
		return positions;
	})())`)
	c.ok(c.deployment("failing = true\nslow = true")...)
	b.expect(`watched.then(bars => [bars.some(b => b.measuring && !b.counted), bars.some(b => b.counted),
		bars.filter((b, i) => i > 0 && b.at < bars[i-1].at).length])`, "true,true,0")

	greet := c.Machines[0].Gateway + "/greet"
	send(fresh, http.MethodGet, greet)
	b.await(`/100% of .*\/greet/.test(text("#failures")) && text("header .bad") == "100%" && text("td.route").split("|")[0].includes("/greet")`)

	c.Managers[0].Kill()
	b.await(`seen(stale) && count("header .good") == 0`)
	must.Eventually(t, "the lease has ended", func() bool { return send(fresh, http.MethodGet, greet).status == http.StatusServiceUnavailable })
	for range 99 {
		send(fresh, http.MethodGet, greet)
	}
	must.Pass(t, c.Managers[0].Start())
	b.await(`stale.hidden && /gateways refused 10\d before/.test(text("#failures")) && text("header .bad").includes("%")`)
	b.expect(`text("#routes h2").includes("The leader changed")`, true)
	b.screenshot("outage")
}
