package mirroring

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/placewell/placewell/internal/cluster/control"
)

// A field decides against a version if that alone differs in it in leastRounds rounds, from leastSamples
// samples, and overNoise times as often as an old copy alone does. Each round of such noise also calls for perNoise
// more. If the versions are alike, a round's odd copy is the new one a third of the time, so a noisy field
// decides by chance less than once in 20,000 deploys, however often it is looked at.
const leastRounds, leastSamples, overNoise, perNoise = 10, 3, 5, 2

// A version is too slow if half of a route's samples are, and at least leastSlow.
const leastSlow = 20

// evidence is the sum of the gateways' tallies of a route.
type evidence struct {
	control.RouteTally
	perSecond float64
}

func (w *Watch) addUp() {
	for i := range w.routes {
		sum := evidence{RouteTally: control.RouteTally{
			Stopped: map[string]int{}, Partly: map[string]int{}, PassedOver: map[string]int{}, Fields: map[string]control.FieldTally{},
		}}
		for _, tally := range w.tallies {
			sum.add(tally.Routes[i], tally.Elapsed)
		}
		if sum.NewTime.Seconds() <= sum.OldTime.Seconds()*(1+w.config.Slowdown) {
			sum.Slow = 0
		}
		// A process that goes away says nothing of its version unless it has crashed, and nor does a hang beside a machine's fault.
		if w.crash == "" {
			sum.Lost = control.FieldTally{}
		}
		if w.faulted {
			sum.Hung = control.FieldTally{}
		}
		w.routes[i].evidence = sum
	}
}

func (e *evidence) add(t control.RouteTally, elapsed time.Duration) {
	e.perSecond += float64(t.Requests) / max(elapsed, time.Second).Seconds()
	e.Requests += t.Requests
	e.Waiting += t.Waiting
	e.Running += t.Running
	e.Repeating += t.Repeating
	e.Compared += t.Compared
	e.Slow += t.Slow
	e.OldTime += t.OldTime
	e.NewTime += t.NewTime
	e.Faults += t.Faults
	e.Overdue += t.Overdue
	e.Lost, e.Hung = e.Lost.Add(t.Lost), e.Hung.Add(t.Hung)
	addCauses(e.Stopped, t.Stopped)
	addCauses(e.Partly, t.Partly)
	addCauses(e.PassedOver, t.PassedOver)
	for name, field := range t.Fields {
		e.Fields[name] = e.Fields[name].Add(field)
	}
}

func addCauses(sum, more map[string]int) {
	for cause, n := range more {
		sum[cause] += n
	}
}

func total(causes map[string]int) (n int) {
	for _, each := range causes {
		n += each
	}
	return n
}

func (e *evidence) stopped() int { return total(e.Stopped) }

// tried counts the samples of which everything was compared.
func (e *evidence) tried() int { return e.Compared - total(e.Partly) }

func (e *evidence) unanswered() control.FieldTally { return e.Lost.Add(e.Hung) }

func (e *evidence) ended() int { return e.Compared + e.Faults + e.stopped() }

// suspect reports whether a field differs more than noise explains.
func suspect(f control.FieldTally) bool { return f.Differed > 0 && f.Differed >= overNoise*f.Noise }

func decisive(f control.FieldTally) bool {
	return suspect(f) && f.Differed >= leastRounds+perNoise*f.Noise && f.Samples >= leastSamples
}

// fields returns the names of those that match, with the most often different first.
func (e *evidence) fields(match func(control.FieldTally) bool) []string {
	names := slices.DeleteFunc(slices.Collect(maps.Keys(e.Fields)), func(name string) bool { return !match(e.Fields[name]) })
	slices.SortFunc(names, func(a, b string) int {
		return cmp.Or(cmp.Compare(e.Fields[b].Samples, e.Fields[a].Samples), cmp.Compare(a, b))
	})
	return names
}

func (e *evidence) differs() bool { return len(e.fields(decisive)) > 0 }

func (e *evidence) mostlySlow() bool { return e.Slow > 0 && 2*e.Slow >= e.Compared }

func (e *evidence) tooSlow() bool { return e.mostlySlow() && e.Slow >= leastSlow }

// doubtful reports whether more samples might decide against the version.
func (e *evidence) doubtful() bool {
	return len(e.fields(suspect)) > 0 || e.mostlySlow() || suspect(e.unanswered())
}

func (e *evidence) goal() int {
	if e.doubtful() {
		return most
	}
	return enough
}
