package audit

import (
	"testing"
	"time"

	"github.com/placewell/placewell/e2e/audit/wire"
)

func TestCheckerCatchesDoctoredSettlements(t *testing.T) {
	const s = time.Second
	// The request ends as unknown at 1.5 s, is settled at 3 s and again at 5 s, and is retried at 7 s.
	const original, retried = 0, 1
	for name, c := range map[string]struct {
		rule   string
		doctor func(*History)
	}{
		"an honest history":            {"", func(*History) {}},
		"the second answer stands":     {"settling", func(h *History) { h.Attempts[retried].Answer.Settler = "second" }},
		"an answer from nowhere":       {"settling", func(h *History) { h.Attempts[retried].Answer.Settler = "third" }},
		"an answer that came too soon": {"settling", func(h *History) { h.Settlements[0].Result = wire.TooEarly }},
		"a settled key declines":       {"settling", func(h *History) { h.Settlements[1].Result = wire.Declined }},
		"a settled key stays unknown":  {"settling", func(h *History) { h.Attempts[retried].end(unknown) }},
		"a token's request fails":      {"settling", func(h *History) { h.Attempts, h.Settlements = h.Attempts[:1], nil; h.Attempts[original].end(failed) }},
		"an own answer is overruled": {"settling", func(h *History) {
			h.Attempts, h.Events = nil, nil
			h.run("a", 1, 1, wire.Put, "")
		}},
		"a stranger gets the answer":    {"replays", func(h *History) { a := &h.Attempts[retried]; a.Role, a.Caller = stranger, "bob" }},
		"settling fails with no fault":  {"availability", func(h *History) { h.Settlements[1].Result = "the store is down" }},
		"a replay has the first ID":     {"request IDs", func(h *History) { h.Attempts[retried].SentID = "new" }},
		"a step has another request ID": {"request IDs", func(h *History) { h.Events[1].RequestID = "other" }},
	} {
		t.Run(name, func(t *testing.T) {
			h := History{Settlements: []Settlement{{Span{2 * s, 3 * s}, "first", "a", wire.Settled}, {Span{4 * s, 5 * s}, "second", "a", wire.Settled}}}
			a := h.run("a", 1, 1, wire.Put, "")
			a.Order.Settles, a.Order.Fail = true, true
			h.replay(original, 7).Answer = wire.Answer{Order: "a", Caller: "ada", Settler: "first"}
			h.Attempts[original].end(unknown)
			c.doctor(&h)
			requireOnly(t, &h, c.rule)
		})
	}
}
