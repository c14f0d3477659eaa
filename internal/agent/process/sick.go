package process

import (
	"context"
	"time"

	"github.com/placewell/placewell/internal/agent/stall"
)

// unlessLeaked runs a step of stopping, and returns a channel that is closed when it is
// over. In a sick process the step may never return, so there it is also over once
// onlyLeaks has held for two ticks. By then the last replies have been sent.
func unlessLeaked(sick bool, onlyLeaks func() bool, step func()) <-chan struct{} {
	over, end := context.WithCancel(context.Background())
	go func() {
		defer end()
		step()
	}()
	if sick {
		go func() {
			defer end()
			for held := 0; held < 2 && over.Err() == nil; {
				if time.Sleep(stall.Tick); onlyLeaks() {
					held++
				} else {
					held = 0
				}
			}
		}()
	}
	return over.Done()
}
