package ledger

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/transport/relay"
)

// sweeper is the program's part of the simulation. It reads the record and sends its write over
// the same network as the gateways, which may hold it back for any time.
type sweeper struct {
	sweeps int
	swept  []byte // the program's answer, once it is stored
	given  []byte // the answer, other than Unknown, that some client has had
	// final is set once the store has held an ending that must stand.
	final bool
	// mislead changes what the program reads, and corrupt what it writes.
	mislead func(*kv.Record)
	corrupt func(kv.Record, *kv.Write)
}

const sweeperVersion = 8

// ownAnswer ends a request in any of the ways that a gateway stores.
func (w *world) ownAnswer(t *try) []byte {
	answer := relay.Answer{Status: 200, Body: fmt.Append(nil, "answer ", t.goal.attempt)}
	if ending := relay.Outcome(w.random.IntN(3)); ending != relay.Done {
		answer = relay.Answer{Result: relay.Result{Outcome: ending}}
	}
	return answer.Append(nil)
}

func isUnknown(encoded []byte) bool {
	answer, err := relay.DecodeAnswer(encoded)
	return err == nil && answer.Outcome == relay.Unknown
}

// sweep uses the token of the request that ran, or else that of some other use of the key.
func (w *world) sweep() Settlement {
	token, stranger := newAttempt(kv.Key{}, Fingerprint{}, 1<<40, simLimit, simRetention).Token(), true
	if w.ran != nil && !w.chance(20) {
		token, stranger = w.ran.Token(), false
	}
	w.sweeps++
	answer := (&relay.Answer{Status: 201, Body: fmt.Append(nil, "swept ", w.sweeps)}).Append(nil)
	found := w.expiry.At(w.record, w.now-w.written)
	if w.mislead != nil {
		w.mislead(&found)
	}
	write, settlement := token.settle(found, sweeperVersion, answer)
	switch {
	case stranger && settlement != Closed:
		w.violate("another request's token gave settlement %d", settlement)
	case !stranger && (settlement == Settled) != (w.swept != nil):
		w.violate("the program was told settlement %d, and has stored %q", settlement, w.swept)
	case settlement == open:
		if w.corrupt != nil {
			w.corrupt(found, &write)
		}
		w.network = append(w.network, &message{write: write, swept: answer})
	}
	return settlement
}

// checkWrite judges a write that is about to replace a record.
func (w *world) checkWrite(m *message, replaced kv.Record) {
	old, _ := decodeEntry(replaced.Value)
	fresh, _ := decodeEntry(m.write.Value)
	switch {
	case w.final:
		w.violate("a stored answer was overwritten")
	case m.swept != nil && old.state == running && replaced.Age < simLimit:
		w.violate("the program overwrote a running attempt")
	case m.swept != nil:
		w.swept = m.swept
	}
	w.final = fresh.state == settled && !isUnknown(fresh.answer)
}

// give notes an answer that reaches a client.
func (w *world) give(answer []byte) {
	if isUnknown(answer) {
		return
	}
	if w.given != nil && !bytes.Equal(w.given, answer) || w.swept != nil && !bytes.Equal(w.swept, answer) {
		w.violate("a client got %q, after %q was given and %q swept", answer, w.given, w.swept)
	}
	w.given = answer
}

// checkSwept judges what a retry is told once the program's answer is stored.
func (w *world) checkSwept(t *try, same bool) {
	v := t.verdict
	switch kept := w.now-w.written < simRetention.Answers; {
	case !same && v.Standing != Mismatch:
		w.violate("another request was told %+v of a settled key", v)
	case same && kept && (!bytes.Equal(v.Answer, w.swept) || v.Version != sweeperVersion), same && !kept && v.Standing != Unknown:
		w.violate("a settled request became %+v", v)
	}
}

// sweepAtLast requires that, with no faults, a request that ran without an answer can be given one.
func (w *world) sweepAtLast() {
	if w.ran == nil || w.final {
		return
	}
	w.now += simLimit
	w.sweep()
	if w.quiesce(); w.sweep() != Settled {
		w.violate("after the faults the program cannot settle the key")
	}
	w.begin(w.ran.goal.fingerprint[0])
	w.begin(9)
	w.quiesce()
}

func TestSimulationCatchesABrokenSettlement(t *testing.T) {
	rewrite := func(value []byte, change func(*entry)) []byte {
		e, err := decodeEntry(value)
		if err != nil {
			return value
		}
		change(&e)
		value, _ = e.encode()
		return value
	}
	for name, broken := range map[string]sweeper{
		"an unconditional write":    {corrupt: func(_ kv.Record, w *kv.Write) { w.Always = true }},
		"the gateway's own attempt": {corrupt: func(_ kv.Record, w *kv.Write) { w.Value = rewrite(w.Value, func(e *entry) { e.attempt = ^e.attempt }) }},
		"another fingerprint": {corrupt: func(_ kv.Record, w *kv.Write) {
			w.Value = rewrite(w.Value, func(e *entry) { e.fingerprint[0] ^= 1 })
		}},
		"no wait for the attempt":     {mislead: func(r *kv.Record) { r.Age = simLimit }},
		"every answer may be changed": {mislead: func(r *kv.Record) { r.Value = rewrite(r.Value, func(e *entry) { e.unknown = e.state == settled }) }},
	} {
		violations := make([]string, 500)
		for seed := range violations {
			violations[seed] = (&world{sweeper: broken}).run(uint64(seed)).violation
		}
		seed := slices.IndexFunc(violations, func(v string) bool { return v != "" })
		if seed < 0 {
			t.Fatalf("%s was not caught", name)
		}
		t.Logf("%s: seed %d: %s", name, seed, violations[seed])
	}
}
