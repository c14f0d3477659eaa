package sleep

import (
	"context"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/testing/bubble"
)

func TestWhatEndsASleep(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		expect := func(what string, early <-chan struct{}, wantSlept time.Duration, wantLive bool) {
			t.Helper()
			began := time.Now()
			if live := AtMost(ctx, 20*time.Second, early); live != wantLive || time.Since(began) != wantSlept {
				t.Errorf("%s: slept %v, live %v; want %v, %v", what, time.Since(began), live, wantSlept, wantLive)
			}
		}
		tokens := make(chan struct{}, 1)
		Wake(tokens)
		Wake(tokens)
		expect("two wakes", tokens, 0, true)
		expect("the second of them", tokens, 20*time.Second, true)

		var bell Bell
		bell.Ring()
		first, second := bell.Next(), bell.Next()
		time.AfterFunc(5*time.Second, bell.Ring)
		expect("a ring", first, 5*time.Second, true)
		expect("the same ring", second, 0, true)
		expect("earlier rings", bell.Next(), 20*time.Second, true)

		expect("the context", nil, 15*time.Second, false)
	})
}
