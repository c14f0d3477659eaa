package e2e

import (
	"context"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/placewell/placewell/internal/base/must"
)

var screenshots = flag.String("screenshots", "", "save pictures of the dashboard in this `directory`")

// tab is a tab of a real browser.
type tab struct {
	*testing.T
	ctx context.Context
}

func openTab(t *testing.T, url string) *tab {
	options := append(chromedp.DefaultExecAllocatorOptions[:],
		chromedp.ExecPath(needProgram(t, "chromium")), chromedp.DisableGPU, chromedp.StartTimeout(patience),
		chromedp.Flag("disable-quic", true), chromedp.Flag("disable-component-update", true), chromedp.IgnoreCertErrors,
		chromedp.Flag("no-sandbox", os.Geteuid() == 0))
	ctx, stop := context.WithTimeout(context.Background(), 3*patience)
	ctx, stopBrowser := chromedp.NewExecAllocator(ctx, options...)
	b := &tab{T: t}
	b.ctx, _ = chromedp.NewContext(ctx)
	t.Cleanup(func() {
		_ = chromedp.Cancel(b.ctx) // stopBrowser kills one that will not close
		stopBrowser()
		stop()
	})
	b.do(chromedp.EmulateViewport(1440, 900), chromedp.Navigate(url))
	return b
}

func (b *tab) do(actions ...chromedp.Action[chromedp.Void]) {
	b.Helper()
	must.Pass(b.T, chromedp.Do(b.ctx, actions...))
}

// narrow gives the tab the screen of a small laptop.
func (b *tab) narrow() { b.do(chromedp.EmulateViewport(1280, 800)) }

// helpers can be used in every expression. An element is seen if all its text is on the first screen, and
// within every box around it.
const helpers = `const all = (selector) => [...document.querySelectorAll(selector)];
	const count = (selector) => all(selector).length;
	const text = (selector) => all(selector).map((e) => e.textContent.replace(/\s+/g, " ").trim()).join("|");
	const unclipped = (e) => {
		const range = new Range();
		range.selectNodeContents(e);
		for (let box = e.closest("td, p"); box; box = box.parentElement) {
			if (range.getBoundingClientRect().right > box.getBoundingClientRect().right + 1) return false;
		}
		return true;
	};
	const seen = (e) => unclipped(e) && e.checkVisibility() && e.getBoundingClientRect().bottom <= innerHeight;`

func (b *tab) eval(expression string) string {
	b.Helper()
	text, err := chromedp.Run(b.ctx,
		chromedp.Evaluate[string]("{"+helpers+"Promise.resolve("+expression+").then(String)}", chromedp.EvalAwaitPromise))
	must.Pass(b.T, err)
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
	for deadline := time.Now().Add(patience); b.eval(condition) != "true"; time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			b.Fatalf("%s is never true of:\n%s", condition, b.eval("document.body.innerText"))
		}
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
		must.Pass(b.T, err)
		must.Pass(b.T, os.WriteFile(filepath.Join(*screenshots, name+".png"), picture, 0o644))
	}
}
