package state_test

import (
	"bytes"
	"encoding/base64"
	"errors"
	"fmt"
	"testing"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/state"
	"github.com/placewell/placewell/state/statetest"
)

type patient struct{ Ward, Diagnosis string }

func TestACursorShowsNothingAndOpensOnlyItsOwnListing(t *testing.T) {
	patients, others := statetest.NewTable[patient]("patients"), statetest.NewTable[patient]("others")
	byWard := state.NewIndex[string](patients, "Ward", state.Ascending("Diagnosis"))
	store := statetest.NewStore(t)
	ctx := store.Deploy(patients, others).Context()
	for i := range 3 {
		must.Pass(t, patients.Put(ctx, fmt.Sprint("SECRET key ", i), patient{"east", fmt.Sprint("SECRET field ", i)}))
	}
	_, scanned, err := patients.Scan(ctx, "", 1)
	must.Pass(t, err)
	_, listed, err := byWard.List(ctx, "east", "", 1)
	must.Pass(t, err)
	for _, cursor := range []string{scanned, listed} {
		if shown := must.Have(base64.RawURLEncoding.DecodeString(cursor[1:]))(t); bytes.Contains(shown, []byte("SECRET")) {
			t.Errorf("a cursor shows %q", shown)
		}
	}

	ctx = store.Deploy(patients, others).Context()
	if page, _, err := patients.Scan(ctx, scanned, 9); len(page) != 2 {
		t.Errorf("the next version's scan gave %v, %v", page, err)
	}
	if page, _, err := byWard.List(ctx, "east", listed, 9); len(page) != 2 {
		t.Errorf("the next version's list gave %v, %v", page, err)
	}

	_, _, otherTable := others.Scan(ctx, scanned, 1)
	_, _, otherGroup := byWard.List(ctx, "west", listed, 1)
	_, _, otherKind := patients.Scan(ctx, listed, 1)
	_, _, cut := patients.Scan(ctx, scanned[:len(scanned)-4], 1)
	_, _, onlyMark := patients.Scan(ctx, scanned[:1], 1)
	_, _, otherStore := patients.Scan(statetest.NewStore(t).Deploy(patients).Context(), scanned, 1)
	for i, err := range []error{otherTable, otherGroup, otherKind, cut, onlyMark, otherStore} {
		if !errors.Is(err, state.ErrBadCursor) {
			t.Errorf("misuse %d gave %v", i, err)
		}
	}
}

func TestACursorThatAnEarlierReleaseStoredGoesOn(t *testing.T) {
	patients := statetest.NewTable[patient]("patients")
	ctx := statetest.NewStore(t).Deploy(patients).Context()
	must.Pass(t, errors.Join(patients.Put(ctx, "a", patient{}), patients.Put(ctx, "b", patient{})))
	all, _, err := patients.Scan(ctx, "", 2)
	must.Pass(t, err)
	rest, _, err := patients.Scan(state.TrustCursors(ctx), "k"+base64.RawURLEncoding.EncodeToString([]byte(all[0].Key)), 2)
	if len(rest) != 1 || rest[0] != all[1] {
		t.Errorf("got %v, %v", rest, err)
	}
}
