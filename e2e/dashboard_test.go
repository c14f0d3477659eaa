package e2e

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/manager/admin"
	"github.com/placewell/placewell/internal/manager/dashboard"
	"github.com/placewell/placewell/internal/manager/dashboard/dashboardtest"
	"github.com/placewell/placewell/internal/manager/dashboard/door"
)

// dashboardTab shows the dashboard of a made-up cluster.
type dashboardTab struct {
	*tab
	url string
	// view is nil if no manager leads, and no answer comes while stall is locked.
	view  atomic.Pointer[dashboard.View]
	stall sync.RWMutex
}

func openDashboard(t *testing.T, view dashboard.View) *dashboardTab {
	b := new(dashboardTab)
	b.view.Store(&view)
	opened := must.Get(door.Open(0, func(_ context.Context, reference string) (admin.Document, error) {
		b.stall.RLock()
		defer b.stall.RUnlock()
		if view := b.view.Load(); view != nil {
			return dashboard.Render(reference, func() (dashboard.View, error) { return *view, nil })
		}
		return admin.Document{}, errors.New("no manager leads")
	}))
	t.Cleanup(func() { opened.Close() })
	b.tab, b.url = openTab(t, opened.URL), opened.URL
	return b
}

// show loads the page of another view.
func (b *dashboardTab) show(view dashboard.View) {
	b.view.Store(&view)
	b.do(chromedp.Navigate(b.url))
}

func (b *tab) expectReadable() {
	b.Helper()
	b.expect(`document.documentElement.scrollWidth <= innerWidth`, true)
	b.expect(`all("section").filter(s => s.scrollWidth > s.clientWidth).map(s => s.id)`, "")
	b.expect(`all(".node .name").filter(t => t.getBoundingClientRect().height < 12 ||
		t.getBoundingClientRect().right > t.nextSibling.getBoundingClientRect().left).map(t => t.textContent)`, "")
	b.expect(`all(".node .box").map(n => n.getBoundingClientRect()).filter((a, i, boxes) =>
		boxes.slice(0, i).some(b => a.left < b.right && b.left < a.right && a.top < b.bottom && b.top < a.bottom)).length`, 0)
}

func TestALargeClusterIsReadableAndStaysCurrent(t *testing.T) {
	t.Parallel()
	view := dashboardtest.Troubled(45, 600, dashboardtest.Plain)
	b := openDashboard(t, view)
	b.screenshot("large")
	b.expectReadable()
	b.expect(`all(".node .name").filter(t => t.scrollWidth > t.clientWidth).length`, 0)
	b.expect(`[count(".node"), count(".edge"), count(".zone a"), count(".zone .bad"), count("td.route"), count("article")]`,
		fmt.Sprint("45,", len(view.Edges), ",600,3,6,3"))
	b.expect(`document.documentElement.scrollHeight < 2*innerHeight`, true)
	b.expect(`performance.getEntriesByType("resource").filter(r => !r.name.startsWith(location.origin)).length`, 0)

	b.click(`.node[href="?module=module5"]`)
	b.await(`count(".node.chosen") == 1`)
	b.screenshot("module")
	b.expect(`count(".edge:not(.faded)") == count("#edges td.text") && count(".zone .faded") > 0 && count(".zone a:not(.faded)") > 0`, true)
	b.click(`a[href="?group=2"]`)
	b.await(`count(".group.chosen") == 1`)
	b.expect(`count(".node:not(.faded)")`, len(view.Shapes[1].Modules))
	b.click(`.zone a[href="?machine=web-7"]`)
	b.await(`all("tr.chosen")[0]?.textContent.includes("web-7")`)

	b.view.Store(nil)
	b.await(`!stale.hidden`)
	b.expect(`stale.textContent.includes("no manager leads") && count(".node")`, 45)
	b.expect(`text("header dd").includes("|unknown|unknown|") && count("header .good")`, 0)
	b.screenshot("stale")
	next := dashboardtest.Troubled(200, 1000, dashboardtest.Plain)
	b.view.Store(&next)
	b.await(`stale.hidden && count(".node") == 200 && count("tr.chosen") == 1`)
	b.screenshot("largest")
	b.expectReadable()
}

func TestUsersTextStaysText(t *testing.T) {
	t.Parallel()
	const markup = `"'></title></svg><img class="planted" src=x onerror="window.ran=1"><script>window.ran=1</script>&amp;`
	b := openDashboard(t, dashboardtest.Troubled(12, 60, func(text string) string { return text + markup + strings.Repeat("W", 200) }))
	b.screenshot("markup")
	b.expectReadable()
	b.click(".slowest")
	b.await(fmt.Sprintf(`text("#time li").includes(%q) && count(".planted") == 0`, markup))
	b.click(".node")
	b.await(`count(".node.chosen") == 1`)
	b.expect(`[count(".planted"), count("body script"), typeof ran]`, "0,0,undefined")
	for _, selector := range []string{
		"td.route", "#failing", ".condition", ".notice:last-child", "#events .text:last-child",
		"article", ".node title", ".members", "#machines td", ".reason",
	} {
		b.expect(fmt.Sprintf(`all(%q)[0].textContent.includes(%q)`, selector, markup), true)
	}
}

func TestAnotherOriginGetsNothingEvenWithTheURL(t *testing.T) {
	t.Parallel()
	b := openDashboard(t, dashboardtest.Troubled(5, 8, dashboardtest.Plain))
	other := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, "<html></html>") }))
	defer other.Close()
	read := fmt.Sprintf(`fetch(%q).then(r => r.status, () => "nothing")`, b.url)
	load := fmt.Sprintf(`new Promise(end => Object.assign(new Image(),
		{onload: () => end("loaded"), onerror: () => end("nothing"), src: %q}))`,
		b.url+"icon.svg")
	b.expect(read, 200)
	b.expect(load, "loaded")
	b.do(chromedp.Navigate(other.URL))
	b.expect(read, "nothing")
	b.expect(load, "nothing")
}

func TestAPageThatIsNotCurrentSaysSo(t *testing.T) {
	t.Parallel()
	view := dashboardtest.Troubled(8, 6, dashboardtest.Plain)
	b := openDashboard(t, view)
	b.eval(`getSelection().selectAllChildren(all("#machines td")[0])`)
	next := dashboardtest.Troubled(8, 7, dashboardtest.Plain)
	b.view.Store(&next)
	b.await(`text("header").includes("6 of 7")`)
	b.screenshot("selected")
	b.expect(`[getSelection(), all(".held").map(e => e.id), count(".zone a"), seen(paused)]`, "web-0,machines,6,true")
	b.eval(`getSelection().selectAllChildren(document.body)`)
	b.await(`count("header.held") == 1`)
	b.expect(`getComputedStyle(all("header .warn")[0]).color != getComputedStyle(all("dt")[0]).color &&
		all("main .good").every(e => getComputedStyle(e).color == getComputedStyle(all("dt")[0]).color)`, true)
	b.eval(`getSelection().empty()`)
	b.await(`paused.hidden && count(".held") == 0 && count(".zone a") == 7`)

	b.stall.Lock()
	resume := sync.OnceFunc(b.stall.Unlock)
	defer resume()
	b.await(`seen(stale) && /not been updated since ..:..:.. UTC: the cluster is not answering/.test(stale.textContent)`)
	b.screenshot("stalled")
	resume()
	b.await(`stale.hidden`)
}

func TestTheFirstScreenTellsOfTroubleAndRollouts(t *testing.T) {
	t.Parallel()
	view := dashboardtest.Troubled(45, 600, dashboardtest.Plain)
	for version := range uint64(9) {
		view.Rollouts = append(view.Rollouts, admin.Rollout{Version: 43 + version, State: admin.Queued, Requested: view.Now, By: "ci"})
	}
	b := openDashboard(t, view)
	b.screenshot("queue")
	b.expect(`all("#down a").filter(seen).map(a => a.text)`, "web-3,web-202,web-401")
	b.expect(`text("header .bad").includes("failing on 3") && seen(failing) && failing.textContent.includes("exit status 2")`, true)
	b.expect(`seen(all(".condition")[0]) && text(".condition")`, "module2, sweep on web-0 and 39 more, for 10 min: the database is away")
	b.expect(`text("#events tr:last-child:not(:first-child) td")`,
		"process_replaced|4 times, last 90 s ago|web-0 and 1 more|module4|its calls had stopped returning")
	b.expect(`text("header dd small")`, "since 5 Jan 02:54:10")
	b.expect(`text(".when b")`, "5 Jan 02:54:10.000 UTC")
	b.expect(`text("article:first-of-type h3").startsWith("Version 42 starting") && seen(all("article p")[0])`, true)
	b.expect(`all("article").map(a => a.innerText.match(/Version \d+|\w+ [\d.]+ s(?! ago)/g).join(", ")).join("|")`,
		"Version 42, starting 30 s|Version 41, queued 5.0 s, starting 45 s, draining 10 s|Version 40, starting 20 s")
	b.expect(`text("#queue b")+text("#queue > .quiet")`, "Version 43|Version 44|Version 45|Version 46"+
		"The queue holds 5 more; placewell history lists them.")
	b.expect(`text(".slowest").split("|")[3]`, "module3 60%")
	b.click(".slowest")
	b.await(`text("#time li") == "6.0 ms module0|2.5 ms (network)|1.5 ms (store)"`)
	b.screenshot("route")
	b.click(`#down a`)
	b.await(`text("tr.chosen a") == "web-3" && seen(all("tr.chosen a")[0])`)

	// The bar's two ends and the cut's mark are measured in percent of the track.
	const bar = `(([track, filled, mark]) => [filled.left, filled.right, mark.left].map(x => Math.round(100*(x-track.left)/track.width)))(
		[".track", ".filled", ".mark"].map(part => all(part)[0].getBoundingClientRect()))`
	b.expect(bar, "0,35,80") // Half of the processes are ready.
	for state, positions := range map[string]string{
		admin.Starting: "0,70,80", admin.Scheduled: "0,75,80", admin.Draining: "0,90,80",
	} {
		view := dashboardtest.Troubled(5, 6, dashboardtest.Plain)
		view.Rollouts[2].State, view.Readiness[42] = state, dashboard.Readiness{Ready: 6, Planned: 6}
		b.show(view)
		b.expect(bar, positions)
	}
}

func TestLongNamesHideNothing(t *testing.T) {
	t.Parallel()
	view := dashboardtest.Troubled(20, 60, func(text string) string { return text + "_reconciliation_of_international_bookings" })
	b := openDashboard(t, view)
	for _, width := range []int64{1440, 1280, 1150} {
		b.do(chromedp.EmulateViewport(width, 900))
		b.screenshot(fmt.Sprint("long-names-", width))
		b.expect(`count("#edges a") > 0 && all("#edges a").every(a => unclipped(a) && a.text.endsWith("bookings"))`, true)
		b.expect(`all(".outcomes").every(unclipped) && text(".outcomes .bad")`, "160 refused")
		b.expect(`count(".statuses") == 6 && all(".statuses, #machines td").every(unclipped)`, true)
		b.expectReadable()
	}

	// One click lists every module that shares a process with this one.
	module, mates := view.Shapes[0].Modules[0], map[string]bool{}
	for _, shape := range view.Shapes {
		for _, name := range shape.Modules {
			if name != module && slices.Contains(shape.Modules, module) {
				mates[name] = true
			}
		}
	}
	b.click(`.node[href="?module=` + module + `"]`)
	b.await(`count("#mates") == 1`)
	b.expect(`all("#mates a").filter(unclipped).map(a => a.text).sort()`, strings.Join(slices.Sorted(maps.Keys(mates)), ","))
}
