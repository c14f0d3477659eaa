package state_test

import (
	"encoding/base64"
	"errors"
	"fmt"
	"testing"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/testing/knownbug"
	"github.com/placewell/placewell/state"
	"github.com/placewell/placewell/state/statetest"
)

func TestACursorThatAClientMadeUpIsRefused(t *testing.T) {
	patients := statetest.NewTable[patient]("patients")
	byWard := state.NewIndex[string](patients, "Ward", state.Ascending("Diagnosis"))
	ctx := statetest.NewStore(t).Deploy(patients).Context()
	must.Pass(t, patients.Put(ctx, "k", patient{"east", "measles"}))

	// The client is told only whether the patient is on the page.
	isListedFrom := func(letter byte) (bool, error) {
		page, _, err := byWard.List(ctx, "east", "i"+base64.RawURLEncoding.EncodeToString([]byte{letter}), 1)
		return len(page) == 1, err
	}
	var wrong error
	if fromM, err := isListedFrom('m'); !errors.Is(err, state.ErrBadCursor) {
		must.Pass(t, err)
		wrong = fmt.Errorf("the patient is listed from m: %v, and from n: %v", fromM, must.Have(isListedFrom('n'))(t))
	}
	knownbug.Expect(t, "forged-cursor-probes-ordering-fields", wrong)
}
