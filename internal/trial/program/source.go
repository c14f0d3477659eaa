// Package program turns a workload into an ordinary Placewell program, in a Go
// module of its own, and compiles every build that its events will deploy. Being
// another module, the program can reach only the public API.
package program

import (
	"bytes"
	_ "embed" // for the template
	"fmt"
	"go/format"
	"slices"
	"strconv"
	"text/template"
	"time"

	"github.com/placewell/placewell/internal/trial/load"
	"github.com/placewell/placewell/internal/trial/synth"
	"github.com/placewell/placewell/internal/trial/workload"
)

// Build is one binary of the program.
type Build struct {
	// Label is compiled in, and names the file.
	Label string
	// Bad makes one module fail to start.
	Bad bool
	// Changes lists each change of schema since the first build.
	Changes []string
	// Release, if set, is the event that says what is wrong with it.
	Release *workload.Event
}

// Builds returns the first build, and the one that each event deploys, by its index.
func Builds(w *workload.Workload) (first Build, byEvent map[int]Build) {
	first, byEvent = Build{Label: "b1"}, map[int]Build{}
	latest, count, failing := first, 1, 0
	for i, e := range w.Events {
		switch e.Do {
		case workload.Rollout:
			count++
			latest = Build{Label: "b" + strconv.Itoa(count), Changes: slices.Clip(latest.Changes)}
			if e.Schema != workload.Same {
				latest.Changes = append(latest.Changes, e.Schema)
			}
			byEvent[i] = latest
		case workload.BadBuild:
			byEvent[i] = Build{Label: "bad-" + latest.Label, Bad: true, Changes: latest.Changes}
		case workload.BadRelease:
			failing++
			byEvent[i] = Build{Label: "f" + strconv.Itoa(failing), Changes: latest.Changes, Release: &e}
		}
	}
	return first, byEvent
}

//go:embed main.go.tmpl
var mainText string

var mainTemplate = template.Must(template.New("main").Funcs(template.FuncMap{
	"quote":  strconv.Quote,
	"steps":  func(micros float64) int { return int(micros * synth.StepsPerMicro) },
	"items":  func(bytes int) int { return bytes / synth.ItemBytes },
	"bytes":  func(mib float64) int { return int(mib * (1 << 20)) },
	"nanos":  func(ms float64) int64 { return int64(workload.Millis(ms)) },
	"millis": func(seconds float64) float64 { return 1000 * seconds },
	// A route's deadline is as long as its clients will wait.
	"timeout": func(r *workload.Route) string {
		return fmt.Sprintf("%d*time.Millisecond", (r.Wait+load.RetryFor)/time.Millisecond)
	},
	"limit": func(share *float64) string {
		if *share == 0 {
			return "placewell.MaxReplicas(2)"
		}
		return fmt.Sprintf("placewell.MaxShare(%v)", *share)
	},
}).Parse(mainText))

// view is what the template sees.
type view struct {
	*workload.Workload
	Build
	AuditDir, RecordsPath string
	// Front serves RecordsPath, and is the module that fails in a bad build.
	Front *workload.Module
	// Shapes are those of a counter, newest first.
	Shapes []shape
}

type shape struct {
	Number, Previous, Unit int
	Convertible            bool
}

// Strikes reports whether the build is a bad release that strikes a route.
func (v view) Strikes(r *workload.Route) bool { return v.Release != nil && v.Release.Strikes(r) }

// Flawed reports whether the build is a bad release whose flaw reaches a method.
func (v view) Flawed(m *workload.Method) bool { return v.Release != nil && v.Spoils(v.Release, m) }

// Table is the index of a table's name.
func (v view) Table(name string) int { return slices.Index(v.Tables, name) }

// Counts reports whether a table is a state.Counter.
func (v view) Counts(name string) bool { return slices.Contains(v.Counters, name) }

// Source returns a build's main.go. If auditDir is set, it logs each run there.
func Source(w *workload.Workload, b Build, auditDir string) ([]byte, error) {
	v := view{Workload: w, Build: b, AuditDir: auditDir, RecordsPath: load.RecordsPath, Front: w.Routes[0].Method.Module}
	for n := len(b.Changes); n > 0; n-- {
		v.Shapes = append(v.Shapes,
			shape{Number: n, Previous: n - 1, Unit: 1 + 1000*n, Convertible: b.Changes[n-1] == workload.Convertible})
	}
	v.Shapes = append(v.Shapes, shape{Unit: 1})
	var text bytes.Buffer
	if err := mainTemplate.Execute(&text, v); err != nil {
		return nil, err
	}
	return format.Source(text.Bytes())
}
