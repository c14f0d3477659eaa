package dashboard

import (
	"slices"
	"strings"
	"time"

	"github.com/placewell/placewell/internal/cluster/notice"
)

const (
	// topConditions is how many conditions are repeated at the top of the page.
	topConditions = 3
	listedNotices = 100
)

// grave lists the conditions that older ones must not hide, the gravest last.
var grave = []string{"machine_unreachable", "member_down", "release_regressed"}

// events holds the standing conditions and the runtime's own actions.
type events struct {
	// Conditions counts the conditions, Top has the gravest and then the oldest, and Below counts the others.
	Conditions, Below int
	Top, Listed       []event
	Unlisted          int
}

// event is the first of the notices that several machines share. Times is their sum.
type event struct {
	notice.Notice
	About, Tone   string
	OtherMachines int
	Age           time.Duration
}

func newEvents(v View) (all events) {
	for _, group := range notice.Group(v.Notices) {
		e := event{Notice: group[0], OtherMachines: len(group) - 1, Age: max(0, v.Now.Sub(group[0].Since))}
		e.About = strings.Join(slices.DeleteFunc([]string{e.Module, e.Route, e.Job}, func(s string) bool { return s == "" }), ", ")
		for _, other := range group[1:] {
			e.Times += other.Times
		}
		if !e.Action() {
			e.Tone = "warn"
			all.Conditions++
		}
		if slices.Contains(grave, e.Kind) {
			e.Tone = "bad"
		}
		all.Listed = append(all.Listed, e)
	}
	slices.SortStableFunc(all.Listed, func(a, b event) int { return slices.Index(grave, b.Kind) - slices.Index(grave, a.Kind) })
	all.Top = all.Listed[:min(all.Conditions, topConditions)]
	all.Below, all.Unlisted = all.Conditions-len(all.Top), max(0, len(all.Listed)-listedNotices)
	all.Listed = all.Listed[:len(all.Listed)-all.Unlisted]
	return all
}
