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
	"github.com/placewell/placewell/internal/store/scratch"
)

// The bounds on the fields that are named for a route, on the routes that a failure describes, and on those that are listed as tried.
const mostListed, mostFindings, mostTried = 6, 4, 12

const unended = "its copies did not end in time"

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

// printed returns the names of fields as an operator sees them.
func printed(fields []string) (names []string) {
	for _, field := range fields[:min(len(fields), mostListed)] {
		names = append(names, control.FieldName(field))
	}
	return names
}

// culprits names the fields of a route that has failed, without those that lie within another of them.
func (r *route) culprits() []string {
	fields := slices.DeleteFunc(r.fields(suspect), func(name string) bool { return name == control.AnyField })
	if !slices.ContainsFunc(fields, func(name string) bool { return r.Fields[name].Samples >= leastSamples }) && len(fields) >= leastSamples {
		return printed([]string{commonParent(fields)}) // The names come from the data.
	}
	return printed(slices.DeleteFunc(slices.Clone(fields), func(field string) bool {
		return slices.ContainsFunc(fields, func(other string) bool { return strings.HasPrefix(field, other+control.Within) })
	}))
}

// commonParent returns the innermost field that covers all the others, or the first if none does.
func commonParent(fields []string) string {
	for parent := fields[0]; parent != ""; parent = control.ParentField(parent) {
		if !slices.ContainsFunc(fields, func(field string) bool { return !control.CoversField(control.FieldName(parent), field) }) {
			return parent
		}
	}
	return fields[0]
}

// Failed reports whether the copies have decided against the version.
func (w *Watch) Failed() bool {
	return slices.ContainsFunc(w.routes, func(r route) bool {
		return r.differs() || r.tooSlow() || decisive(r.Lost) || w.hangStands && decisive(r.unanswered())
	})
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
	lost := func(r route) control.FieldTally { return r.unanswered() }
	routes := slices.DeleteFunc(slices.Clone(w.routes), func(r route) bool { return lost(r).Samples == 0 })
	samples := 0
	for _, r := range routes {
		samples += lost(r).Samples
	}
	if samples < leastSamples {
		return ""
	}
	all := func(r route) int { return r.ended() + r.Repeating }
	slices.SortStableFunc(routes, func(a, b route) int { return cmp.Compare(lost(b).Differed*all(a), lost(a).Differed*all(b)) })
	var findings []string
	for _, r := range routes[:min(len(routes), mostFindings)] {
		findings = append(findings, fmt.Sprintf("%s in %d of %d samples, such as request %s", r.pattern, lost(r).Samples, max(all(r), lost(r).Samples), lost(r).Example))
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
		if remarks = append(remarks, r.remarks()...); r.tried() > 0 {
			tried = append(tried, fmt.Sprintf("%s (%d)", r.pattern, r.tried()))
			continue
		}
		cause := w.whyUntried(&r)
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

func (w *Watch) whyUntried(r *route) string {
	causes := r.untried()
	switch {
	case r.skipped != "":
		return r.skipped
	case decisive(r.unanswered()):
		return "the new version gave no answer"
	case r.Overdue > 0:
		return unended
	case len(causes) > 0:
		return commonest(causes)
	case r.Requests > 0 && w.starved:
		return "the fleet was overloaded"
	case r.Running+r.Repeating > 0:
		return unended
	case r.Requests > 0:
		return "none of its samples had its turn"
	}
	return "no request was sampled"
}

// untried counts, by cause, the requests that were drawn and not tried.
func (r *route) untried() map[string]int {
	causes := map[string]int{}
	for _, more := range []map[string]int{r.Stopped, r.Partly, r.PassedOver} {
		addCauses(causes, more)
	}
	if r.Overdue > 0 {
		causes[unended] += r.Overdue
	}
	if r.Faults > 0 {
		causes[string(scratch.Fault)] += r.Faults
	}
	return causes
}

func commonest(causes map[string]int) string {
	return slices.MaxFunc(slices.Sorted(maps.Keys(causes)), func(a, b string) int { return cmp.Compare(causes[a], causes[b]) })
}

// remarks says what a route's count, or its reason, leaves out.
func (r *route) remarks() (lines []string) {
	if causes := r.untried(); r.tried() > 0 && len(causes) > 0 {
		cause := commonest(causes)
		if r.Overdue > 0 { // That may be a hang, and must not pass for one of the other reasons.
			cause = unended
		}
		line := fmt.Sprintf("%s: %d more were not tried, since %s", r.pattern, causes[cause], cause)
		if others := total(causes) - causes[cause]; others > 0 {
			line += fmt.Sprintf(", and %d for other reasons", others)
		}
		lines = append(lines, line)
	}
	list := func(names []string) string { return quoted(strings.Join(names, ", ")) }
	if added := r.fields(func(f control.FieldTally) bool { return f.Added }); len(added) > 0 {
		lines = append(lines, fmt.Sprintf("%s: only the new version has %s", r.pattern, list(printed(added))))
	}
	if varied := r.fields(func(f control.FieldTally) bool { return f.Varied > 0 && 2*f.Varied >= r.Compared }); len(varied) > 0 {
		lines = append(lines, fmt.Sprintf("%s: the old version's copies disagree in %s, so nothing is known of that", r.pattern, list(printed(varied))))
	}
	if names := r.culprits(); len(names) > 0 && !r.differs() {
		all := r.Fields[control.AnyField]
		lines = append(lines, fmt.Sprintf("%s: %s differed in %d, such as request %s, which is too few to decide", r.pattern, list(names), all.Samples, all.Example))
	}
	return lines
}
