package host

import (
	"context"
	"runtime"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/testing/bubble"
)

func TestAModuleThatDoesNotCloseSpoilsTheStandby(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		h := newHost(t, func(context.Context, int, *Replica) error { return nil }, nil)
		h.Want(sized(0), false)
		expect(t, h, []int{0}, nil)
		stuck := h.Replica(0)
		stuck.Enter()
		defer stuck.Leave()
		h.Sleep()
		h.Wake()
		time.Sleep(closeWithin)
		expect(t, h, []int{0}, nil)
		if h.Awake() || h.Replica(0) != nil || h.Status().Unadoptable == "" {
			t.Errorf("its status is %+v", h.Status())
		}
	})
}

// A process is seldom idle: the open may poll, and other modules have work of their own.
func TestAnOpenThatHangsIsExcusedInABusyProcess(t *testing.T) {
	h := newHost(t, func(ctx context.Context, module int, _ *Replica) error {
		for module == 0 && ctx.Err() == nil {
			runtime.Gosched()
		}
		return nil
	}, nil)
	h.Excuse(10 * time.Millisecond)
	h.Want(sized(0, 1), false)
	must.Eventually(t, "the rollback goes on without the module", func() bool {
		running := h.Status().Running
		return len(running) == 2 && running[0].Down != "" && h.Replica(1) != nil
	})
}
