package sim

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"regexp"
	"slices"
	"testing"

	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/testing/bubble"
	"github.com/placewell/placewell/internal/testing/mutant"
)

// drawDeferring returns actions on different cells, of which most can be deferred.
func (h *txnHistory) drawDeferring(random *rand.Rand, among []int) (actions []action) {
	for _, i := range random.Perm(len(among))[:min(len(among), 2+random.IntN(2))] {
		a := h.draw(random, among[i:i+1])
		if a.verb == "get" && random.IntN(2) == 0 {
			a.verb = "put"
		}
		a.deferred = a.verb != "update" && a.verb != "get" && random.IntN(6) > 0
		actions = append(actions, a)
	}
	return actions
}

// postLegs sends the legs as a process does, and reports whether the gateway has had every receipt. Two bits of
// luck say of each leg whether it is lost, or lands at any time with no receipt.
func postLegs(ctx context.Context, s kv.Store, legs []kv.Leg, luck uint64) (received bool) {
	receipts := make(chan bool, len(legs))
	for i, leg := range legs {
		fate := luck >> (3 * i) % 8
		if fate < 3 {
			receipts <- false
		}
		if fate == 0 {
			continue
		}
		go func() {
			if answer, err := s.Step(ctx, leg.Write, leg.Step); fate >= 3 {
				receipts <- err == nil && answer.Status == kv.OK
			}
		}()
	}
	for range legs {
		if !<-receipts {
			return false
		}
	}
	return true
}

// finish is Commit for a decision with deferred writes, as a process makes it, or a process and its gateway.
func finish(ctx context.Context, s kv.Store, t kv.Txn, d kv.Decision, luck uint64) error {
	if len(d.Deferred) == 0 && (luck == 0 || len(d.Reads) == 0) {
		return t.Commit(ctx, s, d)
	}
	try := t.Finish
	if legs := t.Legs(s, &d); luck%3 > 0 && legs != nil {
		if postLegs(ctx, s, legs, luck/3) {
			return nil
		}
		try = t.Resume
	}
	committed, missing, err := try(ctx, s, &d)
	if committed || err != nil {
		return err
	}
	d.Keys, d.Deferred = d.AllKeys(), nil
	for _, r := range missing {
		if answer, err := s.Step(ctx, r.Write, r.Step(t)); err != nil || answer.Status != kv.OK {
			return outcome.Refused("a deferred write has failed") // The abort is left to others, who must not commit instead.
		}
	}
	return t.Commit(ctx, s, d)
}

// checkReplay notes if a retry could find the claim of a transaction that its client has been told is committed.
func (h *txnHistory) checkReplay(ctx context.Context, s kv.Store, claim kv.Key) {
	if r, err := s.Get(ctx, claim); err == nil && len(r.Value) == 0 {
		h.mu.Lock()
		defer h.mu.Unlock()
		h.broken = errors.New("a retry found no answer after the commit")
	}
}

// LikelyOwner implements kv.Locator. In some schedules every actor has a map from before a move.
func (a *actor) LikelyOwner(slot int) uint8 {
	if !a.s.locates {
		return 0
	}
	return uint8(a.s.shards.Owner(slot))
}

func TestDeferredWritesInAnyOrder(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		commits := 0
		for seed := range *schedules {
			s := newScheduleOn(t, seed, []int{3, 3, 2, 1}[seed/16%4])
			s.defers, s.locates = true, seed%16 >= 2
			commits += s.run(&txnHistory{name: fmt.Sprint(seed)})
			if t.Failed() {
				t.Fatalf("schedule %d broke a promise", seed)
			}
		}
		if t.Logf("%d transactions were decided", commits); commits < *schedules {
			t.Error("too few were decided to show anything")
		}
	})
}

func TestDeferredWriteMutants(t *testing.T) {
	for name, m := range map[string]struct{ file, right, wrong string }{
		"a missing write is not barred":       {"shard/finish.go", "b.bar(l.Txn, l.Key.Slot())", ""},
		"a late commit may still be staged":   {"shard/finish.go", "b.isBarred(t, t.Slot) || ", ""},
		"a bar has no effect":                 {"shard/finish.go", " || slices.Contains(bars.named, t)", ""},
		"a staged commit leaves the claim":    {"shard/finish.go", "Kind: kv.StepLock, Txn: t}}) //", "Kind: kv.StepLock}}) //"},
		"a staged commit needs no pending":    {"shard/finish.go", "status != kv.OK {", "status == kv.Lost {"},
		"a deferred write passes an intent":   {"shard/finish.go", "!b.hasLocks(r.Key) && ", ""},
		"a deferred insert replaces a record": {"shard/finish.go", "r.Matches(b.visible(b.stored(recordKey(r.Key)))) && ", ""},
		"a deferred take needs no stock":      {"shard/finish.go", "int64(r.Number) <= room", "room >= 0"},
		"a deferred write lands elsewhere":    {"shard/finish.go", "case !b.serves(slot):", "case false:"},
		"a commit's reads always hold":        {"shard/finish.go", "b.readHolds(t, r.Key, r.Number)", "true"},
		"a staged commit can be aborted":      {"shard/decision.go", "case staged:\n\t\treturn kv.Blocked\n", ""},
		"the last write decides for all":      {"kv/finish.go", "verdict.Fate != Drop && found[i] != Apply", "true"},
		"a write in doubt counts as made":     {"kv/finish.go", " && !slices.Contains(fates, Unheard)", ""},
		"an ended transaction has aborted":    {"kv/finish.go", "refused || err == nil && verdict.Fate == Open", "refused || err == nil"},
		"deferred writes have no tickets":     {"kv/step.go", " || s.Defers()\n", "\n"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			output := mutant.Test(t, filepath.Join("..", m.file), m.right, m.wrong, "-run", "^TestDeferredWritesInAnyOrder$", "-schedules", "40000")
			caught := regexp.MustCompile(`schedule \d+ broke a promise`).Find(output)
			if t.Logf("%s", caught); caught == nil {
				t.Errorf("the mutant survived:\n%s", bytes.TrimSpace(output))
			}
		})
	}
}

// deferredOf returns the writes of the actions that are deferred.
func (h *txnHistory) deferredOf(actions []action) (deferred []kv.Rider) {
	for i := range actions {
		if actions[i].deferred {
			actions[i].succeeded, deferred = true, slices.Concat(deferred, h.riderOf(actions[i:]))
		}
	}
	return deferred
}
