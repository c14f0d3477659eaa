package check

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"
	"unique"

	"github.com/placewell/placewell/internal/trial/history"
	"github.com/placewell/placewell/internal/trial/synth"
)

// causeLine starts the cause in a response, which the trial's program asks the runtime to tell.
const causeLine = "\ncause: "

// In a cause, each machine that
// the failure passed through is "on NAME: ", and the peer of a call is its address.
var (
	machineName = regexp.MustCompile(`\bon ([^\s:]+): `)
	address     = regexp.MustCompile(`(\d+\.\d+\.\d+\.\d+:\d+|\[[0-9a-f:]+\]:\d+)|@placewell-\w+`)
	number      = regexp.MustCompile(`\b\d+\b`)
)

// failureOf traces a request, or returns nil if it was done or is only probes.
func failureOf(r *history.Request) *Failure {
	last := r.Last()
	if last == nil || last.Answered() {
		return nil
	}
	f := &Failure{Route: r.Route.Name, Due: r.Due, Ended: last.Ended, Cause: causeOf(last)}
	f.Shed = r.MayBeShed && last.Outcome == history.Refused && strings.Contains(string(last.Body), "overloaded")
	for i := range r.Attempts {
		a := &r.Attempts[i]
		_, cause, told := strings.Cut(string(a.Body), causeLine)
		// Retries meet many gateways, so those that only turned it away do not count,
		// and nor do those that only read out its key's record.
		later := a.Sent > last.Ended
		if later && a.Original == 0 || a != last && a.RanNothing() && !told {
			continue
		}
		if later && last.Version+last.Original == 0 {
			f.Cause = shared("given up, then " + causeOf(a))
		}
		if a.Outcome != history.Running && a.Original == 0 {
			f.add(a.Gateway)
		}
		for _, found := range machineName.FindAllStringSubmatch(cause, -1) {
			f.add(found[1])
		}
		for _, found := range address.FindAllStringSubmatch(cause, -1) {
			f.add(found[1])
		}
	}
	return f
}

// shared keeps one copy of a text that a million failures may have.
func shared(text string) string { return unique.Make(text).Value() }

func (f *Failure) add(place string) {
	if place != "" && !slices.Contains(f.Places, place) {
		f.Places = append(f.Places, shared(place))
	}
}

func causeOf(a *history.Attempt) string {
	if a.Answered() {
		return history.Done
	}
	text := string(a.Body)
	if _, cause, told := strings.Cut(text, causeLine); told {
		text = cause
	}
	text = address.ReplaceAllLiteralString(machineName.ReplaceAllLiteralString(text, ""), "ADDRESS")
	text = strings.Join(strings.Fields(number.ReplaceAllLiteralString(text, "N")), " ")
	return shared(fmt.Sprintf("%s: %.200s", cmp.Or(a.Lost, a.Outcome), text))
}

// Example describes the failure for a person.
func (f *Failure) Example() string {
	return fmt.Sprintf("due at %.3fs: %s", f.Due.Seconds(), cmp.Or(f.Why, f.Cause+"; it touched "+strings.Join(f.Places, " ")))
}

// OnPurpose reports whether a bad release gave the answer that it was built to give.
func (f *Failure) OnPurpose() bool { return strings.Contains(f.Cause, synth.OnPurpose) }

// Touched reports whether the request reached a machine of a fault, or named one
// as its cause, while that fault was at work or had just healed.
func (f *Failure) Touched(fault history.Fault) bool {
	return overlaps(fault, f.Due, f.Ended, strictRecovery) &&
		slices.ContainsFunc(fault.Machines, func(m history.Machine) bool { return slices.ContainsFunc(f.Places, m.Is) })
}

// Overlaps reports whether a fault, or the longest recovery from it, overlaps a time.
func Overlaps(f history.Fault, from, to time.Duration) bool { return overlaps(f, from, to, Recovery) }

func overlaps(f history.Fault, from, to, recovery time.Duration) bool {
	return to >= f.Start && from <= f.End+recovery
}

// traced reports whether some fault accounts for the failure, in a strict run.
func (f *Failure) traced(t *history.Timeline) bool {
	return slices.ContainsFunc(t.Faults, func(fault history.Fault) bool {
		return excuses(t, fault, f.Due, f.Ended) && (!fault.Confined || f.Touched(fault)) &&
			(len(fault.Routes) == 0 || slices.Contains(fault.Routes, f.Route))
	})
}
