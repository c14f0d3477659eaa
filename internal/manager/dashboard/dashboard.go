// Package dashboard draws the state of a cluster as one web page. It is pure: a
// View and a URL give a document. The manager serves it to operators, and package
// door brings it to their browsers.
//
// All drawing happens here, through html/template, which keeps users' text as text.
// The page's script only fetches the page again.
package dashboard

import (
	"bytes"
	"embed"
	"fmt"
	"html/template"
	"net/url"
	"path"
	"time"

	"github.com/placewell/placewell/internal/manager/admin"
	"github.com/placewell/placewell/internal/manager/traffic"
)

// View is all that the page shows.
type View struct {
	admin.Status
	Now time.Time
	// Shards holds the state of each shard's servers.
	Shards [][]admin.Replica
	// History is keyed by a route's pattern.
	History map[string][]traffic.Point
	// TurnedAway holds the requests that were refused before they had a route.
	TurnedAway admin.Route
	// Readiness is keyed by version, and holds those that have a plan and do not serve.
	Readiness map[uint64]Readiness
}

// Readiness counts a version's planned processes, and those that run all their modules.
type Readiness struct{ Ready, Planned int }

//go:embed assets
var assets embed.FS

var (
	templates = template.Must(template.New("").Funcs(template.FuncMap{
		"amount": amount, "millis": millis, "percent": percent, "mebibytes": mebibytes, "roughly": roughly,
		"instant": instant, "short": short, "tone": tone, "tally": tally,
		"ordinal": func(index int) int { return index + 1 },
	}).ParseFS(assets, "assets/*.html"))
	staticTypes = map[string]string{".css": "text/css; charset=utf-8", ".js": "text/javascript; charset=utf-8", ".svg": "image/svg+xml"}
)

// Render returns the document at a relative URL, or the zero value if there is
// none. It calls look only for the page itself, whose path is empty.
func Render(reference string, look func() (View, error)) (admin.Document, error) {
	u, err := url.Parse(reference)
	if err != nil {
		return admin.Document{}, nil
	}
	if u.Path != "" {
		body, err := assets.ReadFile("assets/" + u.Path)
		if kind := staticTypes[path.Ext(u.Path)]; err == nil && kind != "" {
			return admin.Document{Type: kind, Body: body}, nil
		}
		return admin.Document{}, nil
	}
	view, err := look()
	if err != nil {
		return admin.Document{}, err
	}
	var body bytes.Buffer
	if err := templates.ExecuteTemplate(&body, "page.html", newPage(view, u.Query())); err != nil {
		return admin.Document{}, fmt.Errorf("drawing the dashboard: %w", err)
	}
	return admin.Document{Type: "text/html; charset=utf-8", Body: body.Bytes()}, nil
}
