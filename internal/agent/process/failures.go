package process

import (
	"context"
	"time"

	"github.com/placewell/placewell/internal/cluster/failure"
)

const (
	// failureCapacity bounds the bytes of the records that wait to go to the node.
	failureCapacity = 1 << 20
	// failureGap spaces out their batches. The first goes at once, in case a crash follows.
	failureGap = 200 * time.Millisecond
)

// tellFailures does nothing until a request fails.
func (m *member) tellFailures() {
	for {
		select {
		case <-m.node.Done():
			return
		case <-m.failures.Added():
		}
		m.sendFailures()
		time.Sleep(failureGap)
	}
}

func (m *member) sendFailures() {
	if records := m.failures.Take(); len(records) > 0 {
		_, _ = failure.Send.Call(context.Background(), m.node, records) // It fails only if the node has gone.
	}
}
