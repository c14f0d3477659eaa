package node

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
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
		synctest.Test(t, func(t *testing.T) {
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
