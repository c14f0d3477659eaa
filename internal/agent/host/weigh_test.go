package host

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/testing/bubble"
)

const weight = 8 << 20

// together returns a host that has opened three modules of that weight side by side, and the count of its opens.
func together(t *testing.T) (*Host, *atomic.Int32) {
	opens := new(atomic.Int32)
	h := newHost(t, func(_ context.Context, _ int, r *Replica) error {
		opens.Add(1)
		r.Value = make([]byte, weight)
		time.Sleep(time.Second)
		return nil
	}, nil)
	h.Want(control.Slot{Modules: []int{0, 1, 2}, Together: true}, true)
	time.Sleep(time.Second)
	expect(t, h, []int{0, 1, 2}, nil)
	return h, opens
}

func near(got, want int64) bool { return max(got-want, want-got) < weight/8 }

func TestModulesThatOpenTogetherReportTheirHeapUntilTheyAreToldTheirSizes(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		h, opens := together(t)
		if status := h.Status(); !near(status.Heap, 3*weight) || !status.Running[0].Unmeasured || status.Held() != 0 {
			t.Errorf("the status is %+v, want a heap of %d and no sizes", status, 3*weight)
		}
		h.Want(sized(0, 1, 2), true)
		expect(t, h, []int{0, 1, 2}, nil)
		if status := h.Status(); status.Running[0].Unmeasured || status.Held() != 300 || opens.Load() != 3 {
			t.Errorf("after %d opens the status is %+v", opens.Load(), status)
		}
	})
}

func TestAModuleThatIsDownDoesNotKeepTheOthersFromBeingWeighed(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		h := newHost(t, func(ctx context.Context, module int, r *Replica) error {
			if module == 1 {
				<-ctx.Done()
				return ctx.Err()
			}
			r.Value = make([]byte, weight)
			return nil
		}, nil)
		h.Excuse(time.Second)
		h.Want(control.Slot{Modules: []int{0, 1}, Together: true}, true)
		time.Sleep(time.Second)
		if expect(t, h, []int{0, 1}, nil); !near(h.Status().Heap, weight) || h.Status().Running[1].Unmeasured {
			t.Errorf("the status is %+v", h.Status())
		}
	})
}

func TestAModuleWhoseSizeIsNoLongerTrustedOpensAgainAndIsMeasured(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		h, opens := together(t)
		h.Want(control.Slot{Modules: []int{0, 1}, Sizes: []int64{weight, 0}}, true)
		time.Sleep(time.Second)
		expect(t, h, []int{0, 1}, nil)
		if got := h.Status().Running[1]; got.Unmeasured || !near(got.Memory, weight) || opens.Load() != 4 {
			t.Errorf("after %d opens the module is %+v", opens.Load(), got)
		}
	})
}
