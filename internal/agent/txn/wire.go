package txn

import (
	"context"
	"time"

	"github.com/placewell/placewell/internal/agent/travel"
	"github.com/placewell/placewell/internal/base/field"
	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/store/kv"
)

// A call and its reply each carry the sender's instant. So in the store's order, which a restore keeps,
// the pending row comes before every lock, and every lock before the decision.

// Depart readies a call's scope for another process, and returns what Join needs there.
// The writes that this process has started are in place first, or named, so that the method sees them.
func (s *Scope) Depart(ctx context.Context, by kv.Writer) ([]byte, error) {
	s.spread.Store(true)
	if err := s.begin(ctx, by); err != nil {
		return nil, err
	}
	underWay := s.noteDeparture()
	if err := s.await(ctx, false); err != nil {
		return nil, err
	}
	left := max(time.Until(s.deadline), 0)
	return kv.AppendKeys(field.AppendUints(s.id.Append(make([]byte, 0, 128)), uint64(left), s.instant()), underWay), nil
}

func (b *branch) instant() uint64 { return uint64(kv.ClockOf(b.store.Store).Instant()) }

// Join starts a branch of a transaction that has begun. It is given a kv.Txn, the time that
// is left and an instant, by Depart or by a gateway. Only Depart adds a list of keys. The caller must Close it.
func Join(ctx context.Context, store kv.Store, encoded []byte) (*Scope, error) {
	in := field.Read(encoded)
	id, left := kv.ReadTxn(&in), time.Duration(in.Uint())
	kv.ClockOf(store).Witness(kv.Instant(in.Uint()))
	s := newBranch(ctx, store, id, left)
	s.begun, s.called = true, in.More()
	if s.called {
		for _, key := range kv.ReadKeys(&in) {
			s.keys = append(s.keys, usedKey{Read: kv.Read{Key: key}, writtenByCaller: true})
		}
	}
	if in.Failed() {
		return nil, outcome.Refused("the call names no transaction")
	}
	s.spread.Store(true)
	return s, nil
}

// AppendReport adds to a reply all that a closed branch has done. Both ends are one build.
func (s *Scope) AppendReport(reply []byte) []byte {
	s.mu.Lock()
	defer s.mu.Unlock()
	start := len(reply)
	reply = appendError(appendError(reply, s.broken), s.failed)
	reply = field.AppendUints(reply, field.Flags(s.wrote), uint64(s.bytes), s.instant())
	for place, usage := range s.usages() {
		k := &s.keys[place]
		reply = field.AppendUints(k.Key.Append(reply), k.Mark, uint64(usage), field.Flags(k.read, k.locked, k.usedAt > 0, k.earlyAt > 0, k.ordered))
	}
	return field.EndSuffix(reply, start)
}

// CutReport gives a call's scope the report at the end of its reply, and returns the rest.
func (s *Scope) CutReport(reply []byte, witness travel.Witness) (rest []byte, _ error) {
	rest, report, ok := field.CutSuffix(reply)
	in := field.Read(report)
	broken, failed := readError(&in, witness), readError(&in, witness)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.breakOff(broken)
	s.fail(failed)
	if in.Uint() != 0 {
		s.noteWrite()
	}
	s.addBytes(int(in.Uint()))
	kv.ClockOf(s.store.Store).Witness(kv.Instant(in.Uint()))
	for in.More() {
		var read, locked, used, early, ordered bool
		place, mark := s.use(kv.ReadKey(&in)), in.Uint()
		s.noteAccess(access{place: place, usage: usage(in.Uint())})
		in.Flags(&read, &locked, &used, &early, &ordered)
		if used {
			s.noteRemoteUse(&s.keys[place].sharing, early, ordered)
		}
		s.keys[place].locked = s.keys[place].locked || locked
		if read {
			s.noteRead(place, mark)
		}
	}
	if !ok || in.Failed() {
		return nil, outcome.Unknown("the reply's report of its transaction was malformed")
	}
	return rest, nil
}

func appendError(buf []byte, err error) []byte {
	if err == nil {
		return field.AppendBytes(buf, "")
	}
	return field.AppendBytes(buf, travel.Append(nil, "", err))
}

func readError(in *field.Reader, witness travel.Witness) error {
	encoded := in.Bytes()
	if encoded == nil {
		return nil
	}
	decoded, err := travel.Decode(encoded, witness)
	if err != nil {
		return err
	}
	return decoded
}
