package shard

import (
	"testing"
	"time"

	"github.com/placewell/placewell/internal/store/kv"
)

var (
	claimKey   = kv.Key{Space: "claims", Name: "k"}
	counterKey = kv.Key{Space: kv.CounterPrefix + "c", Name: "n"}
)

// A stepper gives each step a ticket of its own.
type stepper struct {
	*table
	sequence uint64
}

func newStepper(t *testing.T) *stepper {
	tb := newTable(t, oneShard)
	tb.configure(kv.Settings{Format: kv.RowFormat})
	return &stepper{table: tb}
}

func (s *stepper) step(w kv.Write, step kv.Step) kv.Answer {
	s.sequence++
	return s.swap(kv.Request{Ticket: kv.Ticket{Client: 1, Sequence: s.sequence}, Write: w, Step: &step})
}

func (s *stepper) give(t kv.Txn) kv.Status {
	give := kv.Rider{Kind: kv.StepGive, Number: 1, Write: kv.Write{Key: counterKey}}
	return s.step(give.Write, kv.Step{Kind: kv.StepApply, Txn: t, Riders: []kv.Rider{give}}).Status
}

// stage claims a key for two seconds, and stages a commit that answers it and names a give.
func (s *stepper) stage(id uint64, answer string) kv.Txn {
	t, claim := kv.Txn{Slot: claimKey.Slot(), ID: id}, kv.Write{Key: claimKey, Expiry: kv.Expiry{DeleteAfter: 2 * time.Second}}
	claim.If, claim.Value = s.step(claim, kv.Step{Kind: kv.StepBegin, Txn: t}).Revision, []byte(answer)
	finish := kv.Step{Kind: kv.StepFinish, Txn: t, Keys: []kv.Key{counterKey}, Number: 1, Writes: []kv.Write{claim}}
	if s.step(kv.Write{Key: t.Key()}, finish).Status != kv.OK || s.give(t) != kv.OK {
		s.t.Fatal("the commit was not staged")
	}
	return t
}

func (s *stepper) confirm(t kv.Txn) kv.Fate {
	return kv.Fate(s.step(kv.Write{Key: t.Key()}, kv.Step{Kind: kv.StepDecide, Locks: []kv.Lock{{Txn: t, Key: t.Key(), Fate: kv.Apply}}}).Value[0])
}

func TestAStagedCommitOutlastsItsTimeAndItsClaim(t *testing.T) {
	s := newStepper(t)
	first := s.stage(1, "first")
	s.pass(kv.MaxTxnTime + duration(alarmLag))
	second := s.stage(2, "second")
	if fate, claim := s.confirm(first), s.get(claimKey); fate != kv.Apply || claim.Status != kv.Blocked {
		t.Errorf("the old commit has the fate %d, and has left the new one's claim as %+v", fate, claim)
	}
	s.full = true
	if fate, claim := s.confirm(second), s.get(claimKey); fate != kv.Apply || string(claim.Value) != "second" {
		t.Errorf("on a full disk, the new commit has the fate %d, and its claim is %+v", fate, claim)
	}
	if c := NewView(s.table, nil).counter(recordKey(counterKey)); c.quantity != 2 || c.given != 0 {
		t.Errorf("the counter is %+v", c)
	}
}

func TestAnEarlierReleaseIsToldThatAStagedCommitIsOpen(t *testing.T) {
	s := newStepper(t)
	x := s.stage(1, "answer")
	for number, want := range []kv.Fate{kv.Open, kv.Staged} {
		ask := kv.Step{Kind: kv.StepAsk, Number: uint64(number), Locks: []kv.Lock{{Txn: x, Key: x.Key()}}}
		if got := kv.Fate(s.step(kv.Write{Key: x.Key()}, ask).Value[0]); got != want {
			t.Errorf("the question %d got the fate %d, want %d", number, got, want)
		}
	}
}

func TestABarLastsHoweverManyFollowAndSparesLaterTransactions(t *testing.T) {
	s := newStepper(t)
	var all []kv.Txn
	for i := range uint64(3 * namedBars) {
		x := kv.Txn{ID: 1 + i, Born: 100 + i*7%(3*namedBars)}
		s.step(kv.Write{Key: counterKey}, kv.Step{Kind: kv.StepResolve, Locks: []kv.Lock{{Txn: x, Key: counterKey, Fate: kv.Staged}}})
		all = append(all, x)
		for _, barred := range all {
			if s.give(barred) == kv.OK {
				t.Fatalf("%+v landed after %d bars", barred, len(all))
			}
		}
	}
	if s.give(kv.Txn{ID: 1000, Born: 100 + 2*namedBars + 1}) != kv.OK || len(NewView(s.table, nil).barredIn(counterKey.Slot()).named) > namedBars {
		t.Error("the row bars a transaction that is as young as those that it names, or names too many")
	}
}

func TestTheHuntFindsAStagedCommit(t *testing.T) {
	s := newStepper(t)
	x := s.stage(1, "answer")
	found := NewView(s.table, nil).Hunt("", time.Time{})
	if want := (kv.Lock{Txn: x, Key: counterKey, Fate: kv.Staged, Expected: true}); len(found.Decided) != 1 || found.Decided[0] != want {
		t.Errorf("it found %+v", found)
	}
}
