package host

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

func TestAModuleThatDoesNotCloseSpoilsTheStandby(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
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
