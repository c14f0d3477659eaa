package ledger

import (
	"bytes"
	"encoding/hex"
	"reflect"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/transport/relay"
)

func readsAs(b []byte, want entry) bool {
	got, err := decodeEntry(b)
	sameAnswer := bytes.Equal(got.answer, want.answer)
	got.answer, want.answer = nil, nil
	return err == nil && sameAnswer && reflect.DeepEqual(got, want)
}

func TestAnEntryReadsBackAndLosesOnlyItsAnswerWhenTrimmed(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		e := entry{
			state: settled, attempt: rapid.Uint64().Draw(t, "attempt"), number: rapid.Uint64().Draw(t, "number"),
			fingerprint: rapid.Make[Fingerprint]().Draw(t, "fingerprint"),
			links:       append([]Digest(nil), rapid.SliceOfN(rapid.Make[Digest](), 0, 12).Draw(t, "links")...),
			answer:      rapid.SliceOf(rapid.Byte()).Draw(t, "answer"),
		}
		e.unknown = rapid.Bool().Draw(t, "unknown")
		b, keySize := e.encode()
		trimmed := e
		trimmed.answer = nil
		if !readsAs(b, e) || !readsAs(b[:keySize], trimmed) {
			t.Fatalf("%+v is stored as %x, and trimmed to %d bytes", e, b, keySize)
		}
	})
}

func TestOnlyARequestThatWasToldUnknownCanBeSettledLater(t *testing.T) {
	for outcome, want := range map[relay.Outcome]Settlement{relay.Done: Closed, relay.Failed: Closed, relay.Unknown: open} {
		a := newAttempt(Key("", "k"), Fingerprint{1}, 1, simLimit, simRetention)
		a.settle(7, (&relay.Answer{Result: relay.Result{Outcome: outcome}}).Append(nil))
		stored := a.next()
		for _, value := range [][]byte{stored.Value, stored.Value[:stored.Expiry.TrimTo]} {
			if w, got := a.Token().settle(kv.Record{Revision: 1, Value: value}, 8, []byte("late")); got != want {
				t.Errorf("outcome %d gives %d and %x", outcome, got, w.Value)
			}
		}
	}
}

// A gateway that took this record for another attempt's could tell its client that nothing ran.
func TestAnAttemptKnowsItsRecordAfterTheProgramHasSettledIt(t *testing.T) {
	ran, other := newAttempt(Key("", "k"), Fingerprint{1}, 1, 0, simRetention), newAttempt(Key("", "k"), Fingerprint{1}, 2, 0, simRetention)
	claim, _ := ran.goal.encode()
	w, _ := ran.Token().settle(kv.Record{Revision: 1, Value: claim}, 8, []byte("late"))
	v := judge(kv.Record{Revision: 2, Value: w.Value}, Fingerprint{1})
	if v.Standing != Answered || !ran.Wrote(v) || other.Wrote(v) {
		t.Errorf("%+v is of the attempt that ran: %v, and of another: %v", v, ran.Wrote(v), other.Wrote(v))
	}
}

// inFormat1 returns an entry as v0.6.0 stored it for a program of v0.5.0.
func inFormat1(e entry) []byte {
	b, _ := e.encode()
	return slices.Concat([]byte{format1}, b[1:10], make([]byte, digestSize), b[headSize-8:headSize], []byte{0}, e.fingerprint[:], b[headSize+1:])
}

func TestAnEntryThatV06StoredInFormat1IsReadAndSettled(t *testing.T) {
	answered := entry{state: settled, attempt: 1, fingerprint: Fingerprint{3}, number: 2, links: []Digest{{1}}, answer: []byte("answer")}
	if !readsAs(inFormat1(answered), answered) {
		t.Errorf("%x is misread", inFormat1(answered))
	}
	a := newAttempt(Key("", "k"), Fingerprint{3}, 1, 0, simRetention)
	w, got := a.Token().settle(kv.Record{Revision: 1, Value: inFormat1(a.goal)}, 8, []byte("late"))
	if v := judge(kv.Record{Revision: 2, Value: w.Value}, Fingerprint{3}); got != open || string(v.Answer) != "late" {
		t.Errorf("a lapsed claim gives %d, and then %+v", got, v)
	}
}

func TestAnEntryOfV05ThatWasToldUnknownSaysSoAfterItsTrim(t *testing.T) {
	b := must.Get(hex.DecodeString("01039f5de35e0185ff8dd33b45b0010a9b46339127c40200000000000000010200000118506c61636577656c6c2d008a7518084521ff47f3a2ed07000000"))
	for _, stored := range [][]byte{b, b[:len(b)-2]} {
		if e, err := decodeEntry(stored); err != nil || !e.unknown || e.ownerless {
			t.Errorf("%x reads as %+v, %v", stored, e, err)
		}
	}
}

func FuzzDecodeEntry(f *testing.F) {
	seed := entry{state: settled, attempt: 1, number: 2, links: []Digest{{1}, {2}}, answer: []byte("answer")}
	current, _ := seed.encode()
	for _, b := range [][]byte{current, inFormat1(seed)} {
		f.Add(b)
		f.Add(append(b[:headSize:headSize], (&relay.Answer{Status: 303}).Append(nil)...))
		f.Add(append([]byte{3}, b[1:]...))
	}
	f.Fuzz(func(t *testing.T, b []byte) {
		e, err := decodeEntry(b)
		got := judge(kv.Record{Revision: 1, Value: b}, e.fingerprint)
		if err != nil || e.ownerless && e.state != released {
			if got.Standing != Unknown {
				t.Fatalf("an entry without a known caller is judged %+v", got)
			}
			return
		}
		e.ownerless, e.fromV05 = false, false
		if encoded, _ := e.encode(); !readsAs(encoded, e) {
			t.Fatalf("%x is %+v, and became %x", b, e, encoded)
		}
	})
}
