package store_test

import (
	"context"
	"errors"
	"testing"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/memory"
)

// A lockLog notes the keys that are locked. With noProofs, it answers checks as a shard of v0.7.0 does.
type lockLog struct {
	kv.Store
	noProofs bool
	locked   string
}

func (s *lockLog) Step(ctx context.Context, w kv.Write, step kv.Step) (kv.Answer, error) {
	if step.Kind == kv.StepLock {
		s.locked += w.Key.Name
	}
	answer, err := s.Store.Step(ctx, w, step)
	if step.Kind == kv.StepCheck && s.noProofs {
		answer.Value = nil
	}
	return answer, err
}

func TestAbsentKeysAreLockedOnlyWithoutProofsAndThenInOrder(t *testing.T) {
	t.Parallel()
	for noProofs, want := range map[bool]string{false: "", true: "bcd"} {
		s := &lockLog{Store: memory.New(), noProofs: noProofs}
		x := begin(t, s)
		for _, name := range []string{"c", "d", "a", "b"} {
			x.get(kv.Key{Space: "ports", Name: name})
		}
		must.Pass(t, x.commit())
		if s.locked != want {
			t.Errorf("the commit locked %q, want %q", s.locked, want)
		}
	}
}

func TestALockSpoilsAReadOnlyOnceItsOwnerWrites(t *testing.T) {
	t.Parallel()
	s, key := memory.New(), kv.Key{Space: "ports", Name: "lisbon"}
	early, late, owner := begin(t, s), begin(t, s), begin(t, s)
	early.get(key)
	late.get(key)
	must.Have(owner.Lock(t.Context(), s, kv.Writer{}, key))(t)
	must.Pass(t, early.commit())
	owner.put("closed", key)
	if err := late.commit(); !errors.Is(err, kv.ErrConflict) {
		t.Errorf("the commit gave %v", err)
	}
}

func TestASweepAbortsNoReader(t *testing.T) {
	t.Parallel()
	s, key := memory.New(), kv.Key{Space: "ports", Name: "lisbon"}
	overwrite(t, s, key, "old form")
	reader, late := begin(t, s), begin(t, s)
	reader.get(key)
	late.get(key)
	swept := kv.Entry{Name: key.Name, Record: kv.Record{Revision: reader.Reads[0].Mark, Value: []byte("new form")}}
	must.Have(s.Tend(t.Context(), kv.Chore{Page: kv.Page{Next: kv.Listing{From: key, Slot: key.Slot()}, Entries: []kv.Entry{swept}}}))(t)
	must.Pass(t, reader.commit())
	swap(t, s, kv.Write{Key: key, If: swept.Revision, Value: []byte("old form again")}, false)
	overwrite(t, s, key, "changed")
	wantRefusal(t, late.commit(), kv.ErrConflict)
}
