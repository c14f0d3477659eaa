package dashboard

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/placewell/placewell/internal/cluster/admin"
	"github.com/placewell/placewell/internal/manager/dashboard/door"
)

var screenshots = flag.String("screenshots", "", "save pictures of the page in this `directory`")

const patience = 2 * time.Minute

// tab is a browser's tab on the dashboard of view, which is nil if no manager leads.
type tab struct {
	*testing.T
	ctx  context.Context
	url  string
	view atomic.Pointer[View]
}

func openTab(t *testing.T, view View) *tab {
	browser, err := exec.LookPath("chromium")
	if err != nil && os.Getenv("CI") != "true" {
		t.Skip("this test needs a browser: put chromium on the PATH")
	}
	b := &tab{T: t}
	b.view.Store(&view)
	opened, err := door.Open(0, func(_ context.Context, reference string) (admin.Document, error) {
		if view := b.view.Load(); view != nil {
			return Render(reference, view.look)
		}
		return admin.Document{}, errors.New("no manager leads")
	})
	b.ok(err)
	t.Cleanup(func() { opened.Close() })
	options := append(chromedp.DefaultExecAllocatorOptions[:],
		chromedp.ExecPath(browser), chromedp.DisableGPU, chromedp.StartTimeout(patience),
		chromedp.Flag("disable-quic", true), chromedp.Flag("disable-component-update", true),
		chromedp.Flag("no-sandbox", os.Geteuid() == 0))
	ctx, stop := context.WithTimeout(context.Background(), patience)
	ctx, stopBrowser := chromedp.NewExecAllocator(ctx, options...)
	b.ctx, _ = chromedp.NewContext(ctx)
	t.Cleanup(func() {
		_ = chromedp.Cancel(b.ctx) // stopBrowser kills one that will not close
		stopBrowser()
		stop()
	})
	b.url = opened.URL
	b.do(chromedp.EmulateViewport(1440, 900), chromedp.Navigate(b.url))
	return b
}

func (b *tab) ok(err error) {
	b.Helper()
	if err != nil {
		b.Fatal(err)
	}
}

func (b *tab) do(actions ...chromedp.Action[chromedp.Void]) {
	b.Helper()
	b.ok(chromedp.Do(b.ctx, actions...))
}

const helpers = `var all = (selector) => [...document.querySelectorAll(selector)], count = (selector) => all(selector).length;`

func (b *tab) eval(expression string) string {
	b.Helper()
	text, err := chromedp.Run(b.ctx,
		chromedp.Evaluate[string](helpers+"Promise.resolve("+expression+").then(String)", chromedp.EvalAwaitPromise))
	b.ok(err)
	return text
}

func (b *tab) expect(expression string, want any) {
	b.Helper()
	if got := b.eval(expression); got != fmt.Sprint(want) {
		b.Errorf("%s is %s, want %v", expression, got, want)
	}
}

func (b *tab) await(condition string) {
	b.Helper()
	for b.eval(condition) != "true" {
		time.Sleep(20 * time.Millisecond)
	}
}

// click finds and clicks in one step, since a refresh replaces every element.
func (b *tab) click(selector string) {
	b.Helper()
	b.eval(fmt.Sprintf(`all(%q)[0].dispatchEvent(new MouseEvent("click", {bubbles: true, cancelable: true}))`, selector))
}

func (b *tab) screenshot(name string) {
	if *screenshots != "" {
		picture, err := chromedp.Run(b.ctx, chromedp.FullScreenshot(100))
		b.ok(err)
		b.ok(os.WriteFile(filepath.Join(*screenshots, name+".png"), picture, 0o644))
	}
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
	view := troubledView(45, 600, plain)
	b := openTab(t, view)
	b.screenshot("large")
	b.expectReadable()
	b.expect(`all(".node .name").filter(t => t.scrollWidth > t.clientWidth).length`, 0)
	b.expect(`[count(".node"), count(".edge"), count(".zone a"), count(".zone .bad"), count("#routes td.name"), count("article")]`,
		fmt.Sprint("45,", len(view.Edges), ",600,3,6,3"))
	b.expect(`document.documentElement.scrollHeight < 2*innerHeight`, true)
	b.expect(`performance.getEntriesByType("resource").filter(r => !r.name.startsWith(location.origin)).length`, 0)

	b.click(`.node[href="?module=module5"]`)
	b.await(`count(".node.chosen") == 1`)
	b.screenshot("module")
	b.expect(`count(".edge:not(.faded)") == count("#edges td.name") && count(".zone .faded") > 0 && count(".zone a:not(.faded)") > 0`, true)
	b.click(`a[href="?group=2"]`)
	b.await(`count(".group.chosen") == 1`)
	b.expect(`count(".node:not(.faded)")`, len(view.Shapes[1].Modules))
	b.click(`.zone a[href="?machine=web-7"]`)
	b.await(`all("tr.chosen")[0]?.textContent.includes("web-7")`)

	b.view.Store(nil)
	b.await(`!stale.hidden`)
	b.expect(`stale.textContent.includes("no manager leads") && count(".node")`, 45)
	b.screenshot("stale")
	next := troubledView(200, 1000, plain)
	b.view.Store(&next)
	b.await(`stale.hidden && count(".node") == 200 && count("tr.chosen") == 1`)
	b.screenshot("largest")
	b.expectReadable()
}

func TestUsersTextStaysText(t *testing.T) {
	const markup = `"'></title></svg><img class="planted" src=x onerror="window.ran=1"><script>window.ran=1</script>&amp;`
	b := openTab(t, troubledView(12, 60, func(text string) string { return text + markup + strings.Repeat("W", 200) }))
	b.screenshot("markup")
	b.expectReadable()
	b.click(".node")
	b.await(`count(".node.chosen") == 1`)
	b.expect(`[count(".planted"), count("body script"), typeof ran]`, "0,0,undefined")
	for _, selector := range []string{"#routes td", ".notice", "article", ".node title", ".members", "#machines td", ".reason"} {
		b.expect(fmt.Sprintf(`all(%q)[0].textContent.includes(%q)`, selector, markup), true)
	}
}

func TestAnotherOriginGetsNothingEvenWithTheURL(t *testing.T) {
	b := openTab(t, troubledView(5, 8, plain))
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
