package node

import (
	"context"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/testing/bubble"
)

func TestALeavingNodeWaitsAsLongAsTheRoutesAllow(t *testing.T) {
	const timeout, never = 10 * time.Minute, 1000 * time.Hour
	for name, c := range map[string]struct {
		// The last request ends after request, and the last connection after connection.
		request, connection, waits time.Duration
		clean                      bool
	}{
		"idle":                            {0, 0, 0, true},
		"a request that takes its time":   {timeout, timeout, timeout, true},
		"a request whose client has gone": {timeout, 0, timeout, true},
		"an event stream":                 {0, never, streamGrace, false},
		"a request beside a stream":       {timeout, never, timeout + streamGrace, false},
		"an upload, and then its handler": {2 * timeout, 2 * timeout, 2 * timeout, true},
		"a request that never ends":       {never, never, 2*timeout + overhead + streamGrace, false},
	} {
		bubble.Test(t, func(t *testing.T) {
			began := time.Now()
			shutdown := func(ctx context.Context) error {
				select {
				case <-time.After(c.connection):
				case <-ctx.Done():
				}
				return ctx.Err()
			}
			unfinished := func() int64 { return int64(max(c.request-time.Since(began), 0)) }
			clean := finishRequests(shutdown, unfinished, func() time.Duration { return timeout })
			if waited := time.Since(began); clean != c.clean || waited != c.waits {
				t.Errorf("%s: clean is %v after %v, want %v after %v", name, clean, waited, c.clean, c.waits)
			}
		})
	}
}

func TestALeavingNodeWaitsForAsLongAsItsSuccessorsOpen(t *testing.T) {
	const never = 1000 * time.Hour
	for name, c := range map[string]struct{ opening, moved, waits time.Duration }{
		"a module that takes an hour to open": {time.Hour, time.Hour + time.Second, time.Hour + time.Second},
		"a module with no room elsewhere":     {0, never, moveTimeout},
		"a successor that goes away":          {time.Hour, never, time.Hour + moveTimeout},
	} {
		bubble.Test(t, func(t *testing.T) {
			began := time.Now()
			awaitMove(func() (bool, control.Orders, bool) {
				return time.Since(began) >= c.moved, control.Orders{Succeeded: time.Since(began) < c.opening}, true
			})
			if waited := time.Since(began); (waited - c.waits).Abs() > pollEvery {
				t.Errorf("with %s, it waited %v", name, waited)
			}
		})
	}
}
