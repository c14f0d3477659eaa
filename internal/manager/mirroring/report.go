package mirroring

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/manager/quotes"
)

// The bounds on the fields that are named for a route, on the routes that a failure describes, and on those that are listed as tried.
const mostListed, mostFindings, mostTried = 6, 4, 12

// SplitExpected divides a value of --expect-change into a route's pattern and a field. It has either or both.
func SplitExpected(name string) (pattern, field string) {
	if control.IsField(name) {
		return "", name
	}
	// A pattern has no space after its first slash.
	if slash := strings.IndexByte(name, '/'); slash >= 0 {
		if path, field, found := strings.Cut(name[slash:], " "); found && control.IsField(field) {
			return name[:slash] + path, field
		}
	}
	return name, ""
}

// quoted marks names of fields as the program's words, since a JSON object's may come from its data.
func quoted(text string) string { return quotes.Mark(" "+strings.ReplaceAll(text, "\n", " "), " ")[1:] }

// culprits returns the fields to name for a route that has failed, without those that lie within another of them.
func (r *route) culprits() []string {
	names := slices.DeleteFunc(r.fields(suspect), func(name string) bool { return name == control.AnyField || name == control.NoAnswerField })
	if !slices.ContainsFunc(names, func(name string) bool { return r.Fields[name].Samples >= leastSamples }) && len(names) >= leastSamples {
		return []string{commonParent(names)} // The names come from the data.
	}
	var outer []string
	for _, name := range names {
		if !slices.ContainsFunc(names, func(other string) bool { return other != name && control.CoversField(other, name) }) {
			outer = append(outer, name)
		}
	}
	return outer
}

// commonParent returns the innermost field that covers all the names, or the first name if none does.
func commonParent(names []string) string {
	for parent := names[0]; control.IsField(parent); parent = parent[:max(strings.LastIndexAny(parent, ".:"), 0)] {
		if !slices.ContainsFunc(names, func(name string) bool { return !control.CoversField(parent, name) }) {
			return parent
		}
	}
	return names[0]
}

// Failed reports whether the copies have decided against the version.
func (w *Watch) Failed() bool {
	return slices.ContainsFunc(w.routes, func(r route) bool { return r.differs() || r.tooSlow() })
}

// failure says why the version must be dropped, and how to deploy it all the same. It is "" if it need not be.
func (w *Watch) failure() string {
	if !w.Failed() {
		return ""
	}
	if unanswered := w.unanswered(); unanswered != "" {
		return unanswered
	}
	var findings, fields []string
	routesOf := map[string][]string{}
	for _, r := range w.routes {
		// Once the version has failed, a route with less evidence is worth naming too, so that one more deploy suffices.
		names := r.culprits()
		names = names[:min(len(names), mostListed)]
		if len(names) > 0 {
			all := r.Fields[control.AnyField]
			findings = append(findings, fmt.Sprintf("%s differs in %s, in %d of %d samples, such as request %s",
				r.pattern, quoted(strings.Join(names, ", ")), all.Samples, r.Compared, all.Example))
		}
		if r.tooSlow() {
			mean := func(sum time.Duration) time.Duration {
				return (sum / time.Duration(r.Slow)).Round(100 * time.Microsecond)
			}
			findings = append(findings, fmt.Sprintf("%s takes %v instead of %v, in %d of %d samples", r.pattern, mean(r.NewTime), mean(r.OldTime), r.Slow, r.Compared))
			names = append(names, control.LatencyField)
		}
		for _, name := range names {
			if routesOf[name] = append(routesOf[name], r.pattern); len(routesOf[name]) == 1 {
				fields = append(fields, name)
			}
		}
	}
	if more := len(findings) - mostFindings; more > 0 {
		findings = append(findings[:mostFindings], fmt.Sprintf("and %d more", more))
	}
	var flags []string
	for _, name := range fields {
		if routes := routesOf[name]; len(routes) == 1 {
			name = routes[0] + " " + name
		}
		flags = append(flags, "--expect-change '"+strings.ReplaceAll(name, "'", `'\''`)+"'")
	}
	return fmt.Sprintf("on copies of requests it is not like version %d: %s. If that is meant, deploy it again with %s",
		w.config.Old.Version, strings.Join(findings, "; "), quoted(strings.Join(flags, " ")))
}

// unanswered is the failure of a version that has crashed or hung, or else "". A crash loses the copies of other routes too, so the worst comes first.
func (w *Watch) unanswered() string {
	lost := func(r route) control.FieldTally { return r.Fields[control.NoAnswerField] }
	routes := slices.DeleteFunc(slices.Clone(w.routes), func(r route) bool { return lost(r).Samples == 0 })
	samples := 0
	for _, r := range routes {
		samples += lost(r).Samples
	}
	if samples < leastSamples {
		return ""
	}
	slices.SortStableFunc(routes, func(a, b route) int { return cmp.Compare(lost(b).Differed*a.Compared, lost(a).Differed*b.Compared) })
	var findings []string
	for _, r := range routes[:min(len(routes), mostFindings)] {
		findings = append(findings, fmt.Sprintf("%s in %d of %d samples, such as request %s", r.pattern, lost(r).Samples, r.Compared, lost(r).Example))
	}
	if w.crash == "" {
		return "it hangs on copies of requests: " + strings.Join(findings, "; ")
	}
	return fmt.Sprintf("it crashes on copies of requests, and gave no answer to %s. %s", strings.Join(findings, "; "), w.crash)
}

// Report says what has been tried and what has not, in one line for each route or group of routes.
func (w *Watch) Report() string {
	if w.config.Skip != "" {
		return "not tried on copies of requests, since " + w.config.Skip
	}
	var tried, remarks, causes []string
	untried := map[string][]string{}
	for _, r := range w.routes {
		if r.Compared > 0 {
			tried, remarks = append(tried, fmt.Sprintf("%s (%d)", r.pattern, r.Compared)), append(remarks, r.remarks()...)
			continue
		}
		cause := r.whyUntried(w.running != 0)
		if untried[cause] = append(untried[cause], r.pattern); !slices.Contains(causes, cause) {
			causes = append(causes, cause)
		}
	}
	var lines []string
	if more := len(tried) - mostTried; more > 0 {
		tried = append(tried[:mostTried], fmt.Sprintf("and %d more routes", more))
	}
	if len(tried) > 0 {
		lines = append(lines, "tried on copies of requests: "+strings.Join(tried, ", "))
	}
	for _, cause := range causes {
		lines = append(lines, fmt.Sprintf("not tried, since %s: %s", cause, strings.Join(untried[cause], ", ")))
	}
	return strings.Join(append(lines, remarks...), "\n")
}

func (r *route) whyUntried(ran bool) string {
	switch {
	case r.skipped != "":
		return r.skipped
	case len(r.Stopped) > 0:
		return r.commonestStop()
	case r.Faults > 0:
		return "its copies met faults"
	case r.Waiting > 0 && ran:
		return "its copies did not end in time"
	}
	return "no request was sampled"
}

func (r *route) commonestStop() string {
	return slices.MaxFunc(slices.Sorted(maps.Keys(r.Stopped)), func(a, b string) int { return cmp.Compare(r.Stopped[a], r.Stopped[b]) })
}

// remarks is for a route that has been tried.
func (r *route) remarks() (lines []string) {
	if n := r.stopped(); n > 0 {
		lines = append(lines, fmt.Sprintf("%s: %d more were not tried, since %s", r.pattern, n, r.commonestStop()))
	}
	list := func(names []string) string { return quoted(strings.Join(names[:min(len(names), mostListed)], ", ")) }
	if added := r.fields(func(f control.FieldTally) bool { return f.Added }); len(added) > 0 {
		lines = append(lines, fmt.Sprintf("%s: only the new version has %s", r.pattern, list(added)))
	}
	if names := r.culprits(); len(names) > 0 && !r.differs() {
		all := r.Fields[control.AnyField]
		lines = append(lines, fmt.Sprintf("%s: %s differed in %d, such as request %s, which is too few to decide", r.pattern, list(names), all.Samples, all.Example))
	}
	return lines
}
