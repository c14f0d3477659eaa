package dashboard_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/placewell/placewell/internal/manager/admin"
	"github.com/placewell/placewell/internal/manager/dashboard"
	"github.com/placewell/placewell/internal/manager/dashboard/dashboardtest"
)

func showing(v dashboard.View) func() (dashboard.View, error) {
	return func() (dashboard.View, error) { return v, nil }
}

func TestOnlyThePageAndItsAssetsAreServed(t *testing.T) {
	for reference, kind := range map[string]string{
		"": "text/html", "?module=none&group=99": "text/html", "style.css": "text/css",
		"refresh.js": "text/javascript", "icon.svg": "image/svg+xml",
		"page.html": "", "../dashboard.go": "", "/style.css": "", "%zz": "", "missing.css": "",
	} {
		document, err := dashboard.Render(reference, showing(dashboard.View{}))
		if got, _, _ := strings.Cut(document.Type, ";"); err != nil || got != kind || (kind == "") != (len(document.Body) == 0) {
			t.Errorf("%q gave %d bytes of %q, %v; want %q", reference, len(document.Body), document.Type, err, kind)
		}
	}
}

// The table scrolls, and a browser may show no bar for that.
func TestTheTableOfRoutesSaysHowManyRowsItHas(t *testing.T) {
	var v dashboard.View
	for i := range 30 {
		v.Routes = append(v.Routes, admin.Route{Pattern: fmt.Sprint("/", i)})
	}
	if document, err := dashboard.Render("", showing(v)); err != nil || !strings.Contains(string(document.Body), "30 in all") {
		t.Errorf("the page does not count its routes (error: %v)", err)
	}
}

func BenchmarkRender(b *testing.B) {
	for _, size := range [][2]int{{45, 600}, {200, 1000}} {
		b.Run(fmt.Sprintf("modules=%d/machines=%d", size[0], size[1]), func(b *testing.B) {
			v := dashboardtest.Troubled(size[0], size[1], dashboardtest.Plain)
			for b.Loop() {
				document, err := dashboard.Render("", showing(v))
				if err != nil {
					b.Fatal(err)
				}
				b.ReportMetric(float64(len(document.Body)), "page-bytes")
			}
		})
	}
}

func FuzzRender(f *testing.F) {
	view := dashboardtest.Troubled(5, 3, dashboardtest.Plain)
	for _, seed := range []string{"", "?route=%zz&module=m1", "../dashboard.go", "page.html"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, reference string) {
		document, err := dashboard.Render(reference, showing(view))
		if err != nil || (document.Type == "") != (len(document.Body) == 0) {
			t.Errorf("%q gave %d bytes of %q, %v", reference, len(document.Body), document.Type, err)
		}
	})
}
