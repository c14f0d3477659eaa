package sim

import (
	"bytes"
	"context"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/testing/bubble"
	"github.com/placewell/placewell/internal/testing/mutant"
)

// A record that is absent twice may have been there in between. Here one of the records is always there, and
// a writer moves it away from each key just before the transaction looks. So no commit may say that all were absent.
func TestAbsencesMustCoincide(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s, h := newSchedule(t, 0), new(txnHistory)
		s.spawn(func(a *actor) {
			_ = h.call(t.Context(), a, action{verb: "put", cell: 0, number: 1})
			reads := []action{{verb: "get", cell: 0}, {verb: "get", cell: 1}}
			h.transact(t.Context(), &dodger{actor: a, h: h, one: make(chan struct{}, 1)}, event{actions: reads}, func() {})
			if _, err := h.check(t.Context(), a); err != nil {
				t.Errorf("schedule 0 broke a promise: %v", err)
			}
		})
		s.drain()
	})
}

// A dodger moves a record between two cells, until one is locked.
type dodger struct {
	*actor
	h      *txnHistory
	one    chan struct{} // lets one step run at a time
	locked bool
}

func (d *dodger) Step(ctx context.Context, w kv.Write, step kv.Step) (kv.Answer, error) {
	d.one <- struct{}{}
	defer func() { <-d.one }()
	d.locked = d.locked || step.Kind == kv.StepLock
	for cell := range 2 {
		if w.Key == d.h.key(cell) && !d.locked {
			_ = d.h.call(ctx, d.actor, action{verb: "put", cell: 1 - cell, number: 1})
			_ = d.h.call(ctx, d.actor, action{verb: "put", cell: cell})
		}
	}
	return d.actor.Step(ctx, w, step)
}

// Each mutant breaks one rule. The schedules that catch it are the same in every run.
func TestTransactionMutants(t *testing.T) {
	for name, m := range map[string]struct{ file, right, wrong string }{
		"a read passes an intent":         {"shard/intent.go", "return stored{}, kv.Blocked", "return s, kv.OK"},
		"a write passes an intent":        {"shard/batch.go", "case old.intent != nil:", "case false:"},
		"a changed record holds":          {"shard/intent.go", "v.visible(s).Revision == revision", "true"},
		"a record with an intent holds":   {"shard/intent.go", "v.lock(lockKey(k, s.owner())).next == nil", "true"},
		"absences are checked apart":      {"kv/commit.go", "slices.Equal(proofs, before)", "len(before) > 0"},
		"absences are not locked":         {"kv/commit.go", "err == nil && !coincided", "err == nil && !coincided && false"},
		"a deletion leaves no stamp":      {"shard/absence.go", "AppendUints(nil, b.head.revision)", "AppendUints(nil, 1)"},
		"a take ignores holds":            {"shard/counter.go", "c.quantity-c.taken+own.given", "c.quantity-own.taken+own.given"},
		"a take ignores open gives":       {"shard/counter.go", "c.quantity + c.given - own.taken", "c.quantity + own.given - own.taken"},
		"a take falls short early":        {"shard/counter.go", "case amount <= most:", "case false:"},
		"a later give is missed":          {"shard/counter.go", "c.everGiven += uint64(given)", ""},
		"one give too many is allowed":    {"shard/counter.go", "amount-most-1", "amount-most"},
		"a commit needs no pending row":   {"shard/decision.go", "case !d.open():", "case false:"},
		"a discard applies":               {"shard/decision.go", "if step.Kind != kv.StepDiscard {", "if true {"},
		"an abort undoes a commit":        {"shard/decision.go", "case committed:\n\tdefault:", "default:"},
		"no decision is kept":             {"shard/decision.go", "d.stage == committed && len(left) > 0", "false"},
		"a deadlock's victim may commit":  {"shard/decision.go", "from now on.\n\t\tb.set(key, nil)", ""},
		"a decision is deleted too early": {"kv/locks.go", "keep[l.Txn] = true", "keep[l.Txn] = false"},
		"a rider locks a key elsewhere":   {"shard/riders.go", "b.serves(rider.Key.Slot()) && ", ""},
		"a lost answer counts as applied": {"kv/riders.go", "Answer{Status: Blocked}", "Answer{}"},
		"an open give is overlooked":      {"shard/step.go", " || c.given > 0", ""},
		"steps have no tickets":           {"shard/batch.go", "r.Step != nil && !r.Step.NeedsTicket()", "r.Step != nil"},
		"a blocked try bars no copy":      {"shard/batch.go", " || r.NeedsVerdict()", ""},
		"nothing is overdue":              {"shard/decision.go", "TrimAfter: kv.MaxTxnTime", "TrimAfter: kv.MaxExpiry"},
		"the hunt passes over locks":      {"shard/decision.go", "found.Overdue = append(found.Overdue, l)", "found.Rows--"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			output := mutant.Test(t, filepath.Join("..", m.file), m.right, m.wrong,
				"-run", "^Test(AbsencesMustCoincide|TransactionsInAnyOrder)$", "-schedules", "20000", "-failfast")
			caught := regexp.MustCompile(`schedule \d+ broke a promise`).Find(output)
			if t.Logf("%s", caught); caught == nil {
				t.Errorf("the mutant survived:\n%s", bytes.TrimSpace(output))
			}
		})
	}
}
