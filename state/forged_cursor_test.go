package state_test

import (
	"encoding/base64"
	"errors"
	"testing"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/state"
	"github.com/placewell/placewell/state/statetest"
)

func TestACursorThatAClientMadeUpIsRefused(t *testing.T) {
	patients := statetest.NewTable[patient]("patients")
	byWard := state.NewIndex[string](patients, "Ward", state.Ascending("Diagnosis"))
	ctx := statetest.NewStore(t).Deploy(patients).Context()
	must.Pass(t, patients.Put(ctx, "k", patient{"east", "measles"}))

	fromM := base64.RawURLEncoding.EncodeToString([]byte("m"))
	_, _, listing := byWard.List(ctx, "east", "i"+fromM, 1)
	_, _, scanning := patients.Scan(ctx, "k"+fromM, 1)
	_, _, otherGroup := byWard.List(ctx, "east", must.Have(byWard.CursorAt(ctx, "west", "m"))(t), 1)
	for i, err := range []error{listing, scanning, otherGroup} {
		if !errors.Is(err, state.ErrBadCursor) {
			t.Errorf("cursor %d gave %v", i, err)
		}
	}
	wantPhrase(t, listing, "state.TrustCursors")

	// The same bytes open if the program vouches for them.
	for letter, want := range map[string]int{"m": 1, "n": 0} {
		stored := "i" + base64.RawURLEncoding.EncodeToString([]byte(letter))
		for _, cursor := range []string{stored, must.Have(byWard.CursorAt(ctx, "east", letter))(t)} {
			if page, _, err := byWard.List(state.TrustCursors(ctx), "east", cursor, 1); err != nil || len(page) != want {
				t.Errorf("from %s, the cursor %s gave %v, %v", letter, cursor, page, err)
			}
		}
	}
}
