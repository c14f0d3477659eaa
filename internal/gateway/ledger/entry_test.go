package ledger

import (
	"bytes"
	"fmt"
	"maps"
	"net/http"
	"reflect"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/transport/relay"
)

func drawEntry(t *rapid.T) (entry, relay.Answer) {
	digests := rapid.Make[Digest]()
	names := rapid.OneOf(rapid.StringMatching(`(Placewell-)?[a-z]{1,4}`), rapid.StringMatching(`[a-z]{8}`))
	size := rapid.SampledFrom([]int{0, 1, 2, 127}).Draw(t, "names") // the 128th makes the count longer
	answer := relay.Answer{
		Status: rapid.SampledFrom([]int{0, 101, 200, 303}).Draw(t, "status"),
		Header: relay.FieldsOf(rapid.MapOfN(names, rapid.SliceOfN(rapid.String(), 0, 2), size, size).Draw(t, "header")),
		Body:   rapid.SliceOf(rapid.Byte()).Draw(t, "body"),
	}
	return entry{
		state: settled, attempt: rapid.Uint64().Draw(t, "attempt"), number: rapid.Uint64().Draw(t, "number"),
		fingerprint: Fingerprint{digests.Draw(t, "exact"), digests.Draw(t, "coarse")},
		followers:   append([]Digest(nil), rapid.SliceOfN(digests, 0, 12).Draw(t, "followers")...),
		answer:      answer.Append(nil),
	}, answer
}

func readsAs(b []byte, want entry) bool {
	got, err := decodeEntry(b)
	sameAnswer := bytes.Equal(got.answer, want.answer)
	got.answer, want.answer, want.unknown = nil, nil, got.unknown // which is derived, and has its own test
	return err == nil && sameAnswer && reflect.DeepEqual(got, want)
}

func TestAnEntryReadsBackAndLosesOnlyItsAnswerWhenTrimmed(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		e, _ := drawEntry(t)
		for _, e.answer = range [][]byte{e.answer, nil, rapid.SliceOf(rapid.ByteMax(2)).Draw(t, "another format")} {
			b, keySize := e.encode()
			trimmed := e
			if trimmed.answer = nil; !readsAs(b, e) || !readsAs(b[:keySize], trimmed) {
				t.Fatalf("%+v is stored as %x, and trimmed to %d bytes", e, b, keySize)
			}
		}
	})
}

func TestATrimmedEntryStillSaysWhetherItsClientWasToldUnknown(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		e, answer := drawEntry(t)
		answer.Outcome = rapid.SampledFrom([]relay.Outcome{relay.Done, relay.Failed, relay.Unknown}).Draw(t, "outcome")
		e.answer = answer.Append(nil)
		b, keySize := e.encode()
		for _, stored := range [][]byte{b, b[:keySize]} {
			if got, err := decodeEntry(stored); err != nil || got.unknown != (answer.Outcome == relay.Unknown) {
				t.Fatalf("outcome %d reads as %+v, %v", answer.Outcome, got, err)
			}
		}
	})
}

// A gateway of v0.4.0 decodes all that follows the head as an answer, and drops its own headers.
func TestAnEarlierGatewayFindsTheWholeAnswerOrNone(t *testing.T) {
	sent := func(a relay.Answer) http.Header {
		h := maps.Collect(a.Header.All)
		maps.DeleteFunc(h, func(name string, _ []string) bool { return strings.HasPrefix(name, "Placewell-") })
		return h
	}
	rapid.Check(t, func(t *rapid.T) {
		e, want := drawEntry(t)
		b, keySize := e.encode()
		got, err := relay.DecodeAnswer(b[headSize:])
		if err != nil || got.Status != want.Status || !bytes.Equal(got.Body, want.Body) || !reflect.DeepEqual(sent(got), sent(want)) {
			t.Fatalf("%+v is read as %+v, %v", want, got, err)
		}
		legacy := e
		legacy.legacy, legacy.fingerprint.Exact, legacy.followers = true, Digest{}, nil
		if !readsAs(slices.Concat(b[:headSize], e.answer), legacy) {
			t.Fatal("an entry without an extension is misread")
		}
		e.answer = nil
		unanswered, _ := e.encode()
		for _, none := range [][]byte{b[:keySize], unanswered} {
			if got, err := relay.DecodeAnswer(none[headSize:]); err == nil {
				t.Fatalf("an entry without an answer is read as %+v", got)
			}
		}
	})
}

func FuzzDecodeEntry(f *testing.F) {
	for _, answer := range [][]byte{[]byte("answer"), (&relay.Answer{Status: 303}).Append(nil)} {
		b, _ := entry{state: settled, attempt: 1, number: 2, followers: []Digest{{1}, {2}}, answer: answer}.encode()
		f.Add(b)
		f.Add(slices.Concat(b[:headSize], answer))
	}
	f.Fuzz(func(t *testing.T, b []byte) {
		e, err := decodeEntry(b)
		if err == nil {
			// An entry of an earlier release gains an extension, and must lose nothing else.
			encoded, _ := e.encode()
			again, err := decodeEntry(encoded)
			if again.legacy = e.legacy; err != nil || fmt.Sprint(again) != fmt.Sprint(e) || !slices.Equal(encoded[:headSize], b[:headSize]) ||
				e.legacy && !slices.Equal(e.answer, b[headSize:]) {
				t.Fatalf("%x is %+v, and became %+v (%v)", b, e, again, err)
			}
		}
		if got := judge(kv.Record{Revision: 1, Value: b}, Fingerprint{}); err != nil && got.Standing != Unknown {
			t.Fatalf("an unreadable entry is judged %+v", got)
		}
	})
}
