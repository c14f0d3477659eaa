package sleep

import (
	"testing"
	"time"
)

func TestBackoff(t *testing.T) {
	backoff := Backoff{First: 5, Longest: 30}
	expect := func(when string, pauses ...time.Duration) {
		t.Helper()
		for i, want := range pauses {
			if got := backoff.Next(); got != want {
				t.Fatalf("%s, pause %d is %v, want %v", when, i, got, want)
			}
		}
	}
	expect("from the start", 5, 10, 20, 30, 30)
	backoff.Shorten(7)
	expect("once shortened", 7, 14)
	backoff.Shorten(100)
	expect("under a limit that it has not reached", 28, 30)
	backoff.Reset()
	expect("once reset", 5, 10)
}
