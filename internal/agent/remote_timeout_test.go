package agent_test

import (
	"context"
	"fmt"
	"net"
	"os"
	"testing"

	"github.com/placewell/placewell"
	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/route"
	"github.com/placewell/placewell/internal/store/memory"
	"github.com/placewell/placewell/internal/transport/rpc"
)

// lateRouter ends each call as the caller's timer would. It wraps the error, as the real router does to name the machine.
type lateRouter struct{}

func (lateRouter) Owns(int, string) bool { return false }

func (lateRouter) Do(context.Context, route.Target, func(rpc.Coalescing, bool) error) error {
	return fmt.Errorf("%w", outcome.Unknown("%w", context.DeadlineExceeded))
}

func TestARemoteCallThatItsCallersTimerEndsIsATimeout(t *testing.T) {
	caller := startWithRouter(t, memory.New(), lateRouter{}, []placewell.Module{module(inner, write)})
	_, err := inner.Call(caller.ctx, nil)
	if _, is := err.(net.Error); !is || !os.IsTimeout(err) { //nolint:errorlint // as programs ask
		t.Errorf("%v is no timeout", err)
	}
}
