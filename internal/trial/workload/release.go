package workload

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/placewell/placewell/internal/trial/synth"
)

// Random is the value of Event.How for a bad release that is drawn from the event's seed.
const Random = "random"

// flaws lists the ways in which a release can be bad.
var flaws = []string{synth.Fails, synth.WrongAnswers, synth.WrongWrites, synth.Slow, synth.Costly, synth.Leaks}

// leastDrawn is the least percentage of requests that a random release strikes.
const leastDrawn = 0.2

func (w *Workload) checkBadRelease(e *Event) error {
	if e.Route != "" && !slices.ContainsFunc(w.Routes, func(r *Route) bool { return r.Name == e.Route }) {
		return fmt.Errorf("route %q: there is no such route", e.Route)
	}
	if e.How == Random {
		w.drawRelease(e)
	}
	e.How, e.Percent, e.MiBPerS = cmp.Or(e.How, synth.Fails), cmp.Or(e.Percent, new(100.0)), cmp.Or(e.MiBPerS, 10)
	if e.How == synth.Costly {
		e.Factor = cmp.Or(e.Factor, 1.3)
	}
	e.Factor = cmp.Or(e.Factor, 2)
	if e.How == synth.WrongWrites && !w.writesRecords(e) {
		return fmt.Errorf("how is %s, but its requests do no add or put", e.How)
	}
	return cmp.Or(oneOf("schema", e.Schema, Same), oneOf("how", e.How, append(flaws, Random)...), within("percent", *e.Percent, 0.01, 100),
		within("factor", e.Factor, 1.01, 1000), within("mib_per_s", e.MiBPerS, 0.01, 1000))
}

// drawRelease chooses a flaw. Unless the event gives a percentage, each tenfold range of them is as likely as any other.
func (w *Workload) drawRelease(e *Event) {
	random, possible := rand.New(rand.NewPCG(e.Seed, 0)), slices.Clone(flaws)
	if !w.writesRecords(e) {
		possible = slices.DeleteFunc(possible, func(how string) bool { return how == synth.WrongWrites })
	}
	e.How = possible[random.IntN(len(possible))]
	if e.Percent == nil && e.How != synth.Slow {
		e.Percent = new(math.Round(100*leastDrawn*math.Pow(100/leastDrawn, random.Float64())) / 100)
	}
}

func (w *Workload) writesRecords(e *Event) bool {
	return slices.ContainsFunc(w.Methods, func(m *Method) bool { return m.WritesRecord() && w.Spoils(e, m) })
}

// WritesRecord reports whether the method stores a record.
func (m *Method) WritesRecord() bool {
	return m.State != nil && (m.State.Op == "add" || m.State.Op == "put")
}

// Strikes reports whether a bad release strikes a route.
func (e *Event) Strikes(r *Route) bool { return e.Route == "" || e.Route == r.Name }

// Spoils reports whether the requests that a bad release strikes may run a method.
func (w *Workload) Spoils(e *Event, m *Method) bool {
	return slices.ContainsFunc(w.routesThrough(func(other *Method) bool { return other == m }), e.Strikes)
}

// DescribeRelease says what is wrong with a bad release.
func (e *Event) DescribeRelease() string {
	switch e.How {
	case synth.Costly:
		return fmt.Sprintf("%s, %v times", e.How, e.Factor)
	case synth.Leaks:
		return fmt.Sprintf("%s %v MiB a second", e.How, e.MiBPerS)
	case synth.Slow:
		return fmt.Sprintf("%s, %v times, in %v%% of %s", e.How, e.Factor, *e.Percent, cmp.Or(e.Route, "all routes"))
	}
	return fmt.Sprintf("%s in %v%% of %s", e.How, *e.Percent, cmp.Or(e.Route, "all routes"))
}
