package txn

import (
	"context"
	"slices"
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
// The habit may be nil.
func (s *Scope) Depart(ctx context.Context, by kv.Writer, habit *Habit) ([]byte, error) {
	s.spread.Store(true)
	if err := s.begin(ctx, by); err != nil {
		return nil, err
	}
	underWay, lends, lent := s.noteDeparture(habit)
	if err := s.await(ctx, false); err != nil {
		return nil, err
	}
	left := max(time.Until(s.deadline), 0)
	header := field.AppendUints(s.id.Append(make([]byte, 0, 128)), uint64(left), s.instant(), field.Flags(lends))
	return appendDeferred(kv.AppendKeys(header, underWay), lent), nil
}

func (b *branch) instant() uint64 { return uint64(kv.ClockOf(b.store.Store).Instant()) }

// Join starts a branch of a transaction that has begun. It is given a kv.Txn, the time that
// is left and an instant, by Depart or by a gateway. Any but a gateway of release.Previous then says whether
// the branch may defer writes. Only Depart adds lists of keys and of deferred writes. The caller must Close it.
func Join(ctx context.Context, store kv.Store, encoded []byte) (*Scope, error) {
	in := field.Read(encoded)
	id, left := kv.ReadTxn(&in), time.Duration(in.Uint())
	kv.ClockOf(store).Witness(kv.Instant(in.Uint()))
	s := newBranch(ctx, store, id, left)
	s.defers = in.More() && in.Uint() != 0
	s.begun, s.called = true, in.More()
	if s.called {
		for _, key := range kv.ReadKeys(&in) {
			s.keys = append(s.keys, usedKey{Read: kv.Read{Key: key}, writtenByCaller: true})
		}
		s.deferred = readDeferred(&in)
		for i := range s.deferred {
			w := &s.deferred[i]
			w.scope = &Scope{branch: s.branch}
			s.borrowed = append(s.borrowed, borrowedWrite{w.Key, w.scope})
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
	reply = field.AppendUints(reply, field.Flags(s.wrote, s.waited), uint64(s.bytes), s.instant())
	made := slices.DeleteFunc(slices.Clone(s.borrowed), func(b borrowedWrite) bool {
		return slices.ContainsFunc(s.deferred, func(w deferredWrite) bool { return w.scope == b.scope }) // A later write may have its key.
	})
	reply = field.AppendUints(reply, uint64(len(made)))
	for _, w := range made {
		reply = appendError(w.key.Append(reply), w.scope.failed)
	}
	reply = appendDeferred(reply, slices.DeleteFunc(slices.Clone(s.deferred), func(w deferredWrite) bool { return w.isBorrowed() }))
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
	var wrote, waited bool
	in.Flags(&wrote, &waited)
	bytes := int(in.Uint())
	kv.ClockOf(s.store.Store).Witness(kv.Instant(in.Uint()))
	made := make([]borrowedWrite, in.Int(kv.MaxRiders))
	for i := range made {
		made[i] = borrowedWrite{kv.ReadKey(&in), &Scope{failed: readError(&in, witness)}}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.habit != nil {
		s.habit.note(s.clock == s.departedAt)
	}
	s.breakOff(broken)
	for _, w := range made {
		s.takeBack(w.key, w.scope.failed)
	}
	s.fail(failed)
	if s.waited = s.waited || waited; wrote {
		s.noteWrite()
	}
	s.addBytes(bytes)
	for _, w := range readDeferred(&in) {
		w.scope = s
		s.deferred = append(s.deferred, w)
	}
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

func appendDeferred(buf []byte, writes []deferredWrite) []byte {
	buf = field.AppendUints(buf, uint64(len(writes)))
	for i := range writes {
		w := &writes[i]
		buf = field.AppendUints(kv.AppendRiders(buf, []kv.Rider{w.Rider}), w.by.Version, w.by.Holder)
	}
	return buf
}

// readDeferred reverses appendDeferred, and leaves the scopes unset.
func readDeferred(in *field.Reader) (writes []deferredWrite) {
	for range in.Int(kv.MaxRiders) {
		for _, r := range kv.ReadRiders(in) {
			r.Value = slices.Clone(r.Value)
			writes = append(writes, deferredWrite{Rider: r, by: kv.Writer{Version: in.Uint(), Holder: in.Uint()}})
		}
	}
	return writes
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
