package agent_test

import (
	"context"
	"errors"
	"testing"

	"github.com/placewell/placewell"
	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/store/memory"
	"github.com/placewell/placewell/state"
)

func TestAJobGoesOnFromACursorThatIsNotEncrypted(t *testing.T) {
	const stored = "kYQ" // as v0.8.0 gave it, after the key "a"
	scanned := make(chan error, 1)
	job := placewell.Job("billing", func(_ *empty, ctx context.Context) error {
		_, _, err := counts.Scan(ctx, stored, 1)
		scanned <- err
		<-ctx.Done()
		return nil
	})
	p := start(t, memory.New(), module(outer, write, job))
	p.run(stage(control.Alone), 0)
	must.Pass(t, <-scanned)
	if _, _, err := counts.Scan(p.ctx, stored, 1); !errors.Is(err, state.ErrBadCursor) {
		t.Errorf("outside the job, the cursor gave %v", err)
	}
}
