package audit

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/placewell/placewell/e2e/audit/wire"
)

// run adds a keyed request that is done at the given second, and returns it for doctoring.
func (h *History) run(name string, second int, version uint64, op, value string) *Attempt {
	at := time.Duration(second) * time.Second
	key := map[bool]string{true: "list", false: "register"}[op == wire.Append || op == wire.List]
	h.Attempts = append(h.Attempts, Attempt{
		Span: Span{at, at + time.Second/2}, Name: name, Role: first, Keyed: true, Caller: "ada", Cookie: "ada", Gateway: "g",
		Order: wire.Order{ID: name, Op: op, Key: key, Hops: 1}, Status: 200, Outcome: done, Version: version,
		Answer: wire.Answer{Order: name, Attempt: name, Caller: "ada", Value: value},
	})
	for _, step := range []int{0, 1, wire.TableStep} {
		h.Events = append(h.Events, wire.Event{Attempt: name, What: wire.Began, Build: "a", Step: step, Process: int(version), Version: version, At: at + 1})
	}
	return &h.Attempts[len(h.Attempts)-1]
}

// replay adds a replay of an earlier attempt at the given second.
func (h *History) replay(of, second int) *Attempt {
	a, at := h.Attempts[of], time.Duration(second)*time.Second
	a.Span, a.Name, a.Role, a.Version, a.Original = Span{at, at + 1}, "replay", retry, 0, a.Version
	h.Attempts = append(h.Attempts, a)
	return &h.Attempts[len(h.Attempts)-1]
}

func (h *History) note(attempt string, step int, what string, at time.Duration) {
	h.Events = append(h.Events, wire.Event{Attempt: attempt, What: what, Build: "a", Step: step, Version: 2, At: at})
}

// chore adds work outside requests, by the process that has the version's number.
func (h *History) chore(what, build string, version uint64, since, at time.Duration) {
	h.Chores = append(h.Chores, wire.Event{What: what, Build: build, Process: int(version), Version: version, Since: since, At: at})
}

// failOn adds a request that version 3 fails, with no fault.
func (h *History) failOn(build string) {
	h.run("x", 10, 3, wire.Put, "").end(failed)
	for i := range 3 {
		h.Events[len(h.Events)-1-i].Build = build
	}
}

func (a *Attempt) end(outcome string) *Attempt {
	a.Outcome, a.Status, a.Answer, a.Cookie = outcome, statuses[outcome], wire.Answer{}, ""
	return a
}

func TestCheckerCatchesDoctoredHistories(t *testing.T) {
	const s = time.Second
	outage := []Fault{{Span: Span{9 * s, 10 * s}}}
	// The loss may take the second append, and not the first.
	loss := []Loss{{Safe: 2 * s, Struck: 8 * s}}
	standby := []Release{{Span{5 * s, 30 * s}, "a", "old"}}
	for name, c := range map[string]struct {
		rule   string
		doctor func(*History)
	}{
		"an honest history":           {"", func(h *History) { h.replay(0, 10) }},
		"a step on another version":   {"one version", func(h *History) { h.Events[1].Version = 2 }},
		"a version of two builds":     {"one version", func(h *History) { h.Events[1].Build = "b" }},
		"a replay's wrong version":    {"one version", func(h *History) { h.replay(0, 10).Original = 2 }},
		"the old version returns":     {"no going back", func(h *History) { h.run("x", 10, 1, wire.List, "a,b,") }},
		"another build serves":        {"no going back", func(h *History) { h.Releases = []Release{{Span: Span{0, forever}, Build: "b"}} }},
		"a call runs twice":           {"at most once", func(h *History) { h.note("b", 1, wire.Began, 2*s) }},
		"a key runs twice":            {"at most once", func(h *History) { h.Faults = outage; h.run("x", 10, 2, wire.Put, "").end(unknown).Order.ID = "p" }},
		"a write is lost":             {"tables", func(h *History) { h.run("x", 10, 2, wire.Append, "a,x,") }},
		"a read is stale":             {"tables", func(h *History) { h.run("x", 10, 2, wire.List, "a,") }},
		"a write applies twice":       {"tables", func(h *History) { h.run("x", 10, 2, wire.List, "a,b,b,") }},
		"a write was never sent":      {"tables", func(h *History) { h.run("x", 10, 2, wire.List, "a,b,z,") }},
		"a refused write applies":     {"tables", func(h *History) { h.note("b", wire.TableStep, wire.Refused, 2*s); h.run("x", 10, 2, wire.List, "a,b,") }},
		"a put is lost":               {"tables", func(h *History) { h.run("x", 10, 2, wire.Get, "") }},
		"a delete is lost":            {"tables", func(h *History) { h.run("x", 10, 2, wire.Delete, ""); h.run("y", 11, 2, wire.Get, "p") }},
		"a loss takes what it may":    {"", func(h *History) { h.Losses = loss; h.run("x", 10, 2, wire.List, "a,") }},
		"a loss takes too much":       {"tables", func(h *History) { h.Losses = loss; h.run("x", 10, 2, wire.List, "") }},
		"a lost write replays":        {"tables", func(h *History) { h.Losses = loss; h.replay(1, 9); h.run("x", 10, 2, wire.List, "a,") }},
		"a stranger gets the answer":  {"replays", func(h *History) { a := h.replay(0, 10); a.Role, a.Caller = stranger, "bob" }},
		"an owner is turned away":     {"replays", func(h *History) { h.replay(0, 10).end(mismatch) }},
		"an answer changes":           {"replays", func(h *History) { h.replay(2, 10).Answer.Value = "other" }},
		"a refused request ran":       {"outcomes", func(h *History) { h.Faults = outage; h.run("x", 10, 2, wire.List, "").end(refused) }},
		"a refused call ran":          {"outcomes", func(h *History) { h.note("b", 1, wire.Refused, 2*s) }},
		"a call is garbled":           {"outcomes", func(h *History) { h.note("b", 1, wire.Garbled, 2*s) }},
		"done did not run":            {"outcomes", func(h *History) { h.Events = h.Events[:len(h.Events)-1] }},
		"another request's answer":    {"outcomes", func(h *History) { h.Attempts[2].Answer.Order = "a" }},
		"a failure in an outage":      {"", func(h *History) { h.Faults = outage; h.run("x", 10, 2, wire.Put, "").end(failed) }},
		"a failure with no fault":     {"availability", func(h *History) { h.run("x", 10, 2, wire.Put, "").end(unknown) }},
		"service does not return":     {"availability", func(h *History) { h.Faults = outage; h.run("x", 21, 2, wire.Put, "").end(unknown) }},
		"a bad build fails":           {"", func(h *History) { h.failOn(wire.Bad) }},
		"a good build fails":          {"availability", func(h *History) { h.failOn("b") }},
		"a standby writes":            {"standby", func(h *History) { h.Releases, h.Faults = standby, outage; h.chore(wire.Wrote, "old", 1, 10*s, 10*s) }},
		"a standby writes at once":    {"standby", func(h *History) { h.Releases = standby; h.chore(wire.Wrote, "old", 1, 5*s+1, 5*s+2) }},
		"a standby runs a job":        {"standby", func(h *History) { h.Releases = standby; h.chore(wire.RanJob, "old", 1, s, 10*s) }},
		"blue works until its cut":    {"", func(h *History) { h.Releases = standby; h.chore(wire.Worked, "old", 1, s, 2*s) }},
		"green works before its cut":  {"chores", func(h *History) { h.chore(wire.Worked, "a", 2, s/2, 3*s) }},
		"green writes before its cut": {"chores", func(h *History) { h.chore(wire.Wrote, "a", 2, s/4, s/2); h.chore(wire.Worked, "a", 2, 2*s, 2*s) }},
		"a restarted blue writes, and is adopted": {"", func(h *History) {
			h.chore(wire.Wrote, "a", 3, 2*s, 2*s)
			h.chore(wire.Worked, "a", 3, 9*s, 9*s)
			h.chore(wire.Worked, "a", 3, 9*s, 9*s)
			h.Chores[2].Process = 1
		}},
		"a job runs in two places": {"chores", func(h *History) { h.chore(wire.RanJob, "a", 1, s, 4*s); h.chore(wire.RanJob, "a", 2, 3*s, 3*s) }},
		"a minority fails a request": {"availability", func(h *History) {
			h.Faults = []Fault{{Span: Span{0, forever}, Harmless: true}}
			h.run("x", 10, 2, wire.Put, "").end(unknown)
		}},
		"a failed request goes on": {"outcomes", func(h *History) {
			h.Faults = outage
			h.run("x", 10, 2, wire.Put, "").end(failed)
			h.note("x", 2, wire.Began, 12*s)
		}},
		"a cache undoes a write after a loss": {"tables", func(h *History) {
			h.Losses = loss
			h.run("x", 10, 2, wire.Append, "a,x,")
			h.run("y", 11, 2, wire.Append, "a,b,y,")
		}},
		"a machine outlives its lease": {"control survives", func(h *History) {
			h.Faults = []Fault{{Span: Span{5 * s, 30 * s}, Isolated: "g", Isolation: Span{5 * s, 30 * s}}}
			h.run("x", 20, 2, wire.List, "a,b,")
		}},
	} {
		t.Run(name, func(t *testing.T) {
			var h History
			h.run("a", 1, 1, wire.Append, "a,")
			h.run("b", 2, 2, wire.Append, "a,b,")
			h.run("p", 3, 2, wire.Put, "")
			c.doctor(&h)
			requireOnly(t, &h, c.rule)
		})
	}
}

// requireOnly requires that a history breaks one rule, or none if that is empty.
func requireOnly(t *testing.T, h *History, rule string) {
	found := Check(h)
	if rules := slices.Collect(maps.Keys(found)); rule == "" && len(rules) > 0 || rule != "" && !slices.Equal(rules, []string{rule}) {
		t.Errorf("wanted only %q, and found %v", rule, found)
	}
}
