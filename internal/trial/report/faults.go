package report

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"github.com/placewell/placewell/internal/trial/check"
	"github.com/placewell/placewell/internal/trial/history"
)

// maxCauses is the length of a list of the commonest causes.
const maxCauses = 8

// Cause is one way in which requests were not done.
type Cause struct {
	Cause string `json:"cause"`
	Count int    `json:"count"`
	// First and Last are when the earliest and the latest of them were due.
	First   Figure `json:"first_s"`
	Last    Figure `json:"last_s"`
	Example string `json:"example"`
}

type tally []*check.Failure

func (t tally) commonest() []Cause {
	byCause := map[string]tally{}
	for _, f := range t {
		byCause[f.Cause] = append(byCause[f.Cause], f)
	}
	causes := []Cause{}
	for _, same := range byCause {
		slices.SortFunc(same, func(a, b *check.Failure) int { return cmp.Compare(a.Due, b.Due) })
		example := same[max(0, slices.IndexFunc(same, func(f *check.Failure) bool { return f.Why != "" }))]
		causes = append(causes, Cause{example.Cause, len(same), seconds(same[0].Due), seconds(same[len(same)-1].Due), example.Example()})
	}
	slices.SortFunc(causes, func(a, b Cause) int { return cmp.Or(cmp.Compare(b.Count, a.Count), cmp.Compare(a.Cause, b.Cause)) })
	return causes[:min(len(causes), maxCauses)]
}

// culprit is the likeliest cause of a failure, or -1: the latest fault that it
// touched, or the latest in force when it was due, or the first that struck in its
// life, or the latest before it.
func culprit(faults []history.Fault, failure *check.Failure) int {
	for i, f := range slices.Backward(faults) {
		if failure.Touched(f) {
			return i
		}
	}
	for i, f := range slices.Backward(faults) {
		if f.Start <= failure.Due && failure.Due <= f.End {
			return i
		}
	}
	next := sort.Search(len(faults), func(i int) bool { return faults[i].Start > failure.Due })
	for _, i := range []int{next, next - 1} {
		if i >= 0 && i < len(faults) && check.Overlaps(faults[i], failure.Due, failure.Ended) {
			return i
		}
	}
	return -1
}

// faults gives each failure to its culprit, and returns the causes of those with none.
func (x run) faults() ([]Fault, []Cause) {
	all, faults := x.timeline.Faults, []Fault{}
	steady := x.steadyP99()
	for i, f := range all {
		until := f.End + check.Recovery
		if i+1 < len(all) {
			until = min(until, max(f.End, all[i+1].Start.Truncate(time.Second), f.Start+1))
		}
		faults = append(faults, Fault{
			Do: f.Do, Target: f.Target, Members: f.Members, At: seconds(f.Start), Healed: seconds(f.End),
			WorstSecondP99: x.worstSecond(f.Start, until), SteadyP99: steady,
		})
		faults[i].During, faults[i].Waking = x.tails(f, steady)
	}
	var noFault tally
	touched, untouched := make([]tally, len(all)), make([]tally, len(all))
	for at := range x.Failures {
		failure := &x.Failures[at]
		i := culprit(all, failure)
		switch {
		case i < 0 || failure.OnPurpose():
			noFault = append(noFault, failure)
			continue
		case failure.Touched(all[i]):
			touched[i] = append(touched[i], failure)
		default:
			untouched[i] = append(untouched[i], failure)
		}
		faults[i].LastNotDone = max(faults[i].LastNotDone, seconds(failure.Due-all[i].Start))
	}
	for i := range faults {
		f := &faults[i]
		f.Touched, f.TouchedCauses = int64(len(touched[i])), touched[i].commonest()
		f.Untouched, f.UntouchedCauses = int64(len(untouched[i])), untouched[i].commonest()
		f.NotDone = f.Touched + f.Untouched
		if all[i].OneZone {
			f.Zone = x.zoneLoss(all[i], f.NotDone, steady)
		}
	}
	return faults, noFault.commonest()
}
