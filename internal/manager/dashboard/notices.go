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

// events holds the standing conditions and the runtime's own actions.
type events struct {
	// Conditions counts the conditions, Top has the oldest, and Below counts the others.
	Conditions, Below int
	Top, Listed       []event
	Unlisted          int
}

// event is the first of the notices that several machines share. Times is their sum.
type event struct {
	notice.Notice
	About         string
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
			if all.Conditions++; len(all.Top) < topConditions {
				all.Top = append(all.Top, e)
			}
		}
		all.Listed = append(all.Listed, e)
	}
	all.Below, all.Unlisted = all.Conditions-len(all.Top), max(0, len(all.Listed)-listedNotices)
	all.Listed = all.Listed[:len(all.Listed)-all.Unlisted]
	return all
}
