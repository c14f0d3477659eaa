package placewell_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/placewell/placewell"
	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/testing/knownbug"
	"github.com/placewell/placewell/placewelltest"
	"github.com/placewell/placewell/state"
)

// payInstalment counts one more instalment and sends its task with no name, all or nothing.
func payInstalment(ctx context.Context) error {
	return state.Atomically(ctx, func(ctx context.Context) error {
		_, err := instalments.Update(ctx, "booking", func(n *int, _ bool) error { *n++; return nil })
		return errors.Join(err, childTask.Send(ctx, "an instalment"))
	})
}

// sharedID runs a task that makes the given attempts, and returns an error if two of its children have one ID.
func sharedID(t *testing.T, attempts ...func(context.Context) error) error {
	var seen notebook
	p := placewelltest.Start(t, placewelltest.Together, family(&seen, attempts...))
	must.Pass(t, parentTask.Send(p.Context(), ""))
	gaveUp := p.RunTasks(placewell.DefaultTimeout)
	children := slices.DeleteFunc(seen.take(), func(note string) bool { return strings.HasPrefix(note, "failure") })
	if len(children) == 0 {
		t.Fatalf("no instalment was sent: %v", gaveUp)
	}
	if slices.Sort(children); len(slices.Compact(slices.Clone(children))) < len(children) {
		return errors.Join(fmt.Errorf("the instalments were %q", children), gaveUp)
	}
	return nil
}

// A task that repeats one instalment in its retry makes the same calls, and needs the same ID.
func TestEqualTasksThatAreSentOneInEachAttemptHaveTheirOwnIDs(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "equal-sends-share-task-id", sharedID(t, payInstalment, payInstalment))
}
