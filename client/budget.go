package client

import (
	"sync"
	"time"
)

// A budget earns retriesPerAnswer for each answer, and retriesPerSecond in any case. It saves up at most mostRetries.
// An answer earns more than one retry, so that a backlog clears ever faster once the cluster has room.
const retriesPerAnswer, retriesPerSecond, mostRetries = 1.25, 10, 100

// A budget bounds the retries that a Transport sends to saturated gateways. Each refusal takes CPU from the
// requests that they could serve, so retries must follow the rate of answers, and not the size of the backlog.
// The zero value is full.
type budget struct {
	mu    sync.Mutex
	spent float64
	at    time.Time
}

// spend reports whether there is room for a retry, and takes it.
func (b *budget) spend() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	now := time.Now()
	b.spent, b.at = max(b.spent-retriesPerSecond*now.Sub(b.at).Seconds(), 0), now
	if b.spent+1 > mostRetries {
		return false
	}
	b.spent++
	return true
}

func (b *budget) noteAnswer() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.spent = max(b.spent-retriesPerAnswer, 0)
}
