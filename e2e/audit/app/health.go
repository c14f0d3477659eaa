package main

import (
	"bytes"
	"sync"
	"time"

	"github.com/placewell/placewell/e2e/audit/wire"
)

// swellingMiB is well over the memory that the audit's machines give their modules.
const swellingMiB = 400

// health is what a sickness changes in one replica.
type health struct {
	gate    sync.Mutex
	ballast [][]byte
}

// suffer makes the replica sick if the order says so, and never returns in a deadlock.
func (m *module) suffer(order wire.Order) {
	m.gate.Lock()
	if m.step == order.Hops {
		switch order.Sicken {
		case wire.Deadlock:
			return
		case wire.Crash:
			go func() { panic("crashing as ordered") }()
		case wire.Swell:
			go m.swell()
		}
	}
	m.gate.Unlock()
}

func (m *module) swell() {
	for range swellingMiB {
		m.ballast = append(m.ballast, bytes.Repeat([]byte{1}, 1<<20))
		time.Sleep(25 * time.Millisecond)
	}
}
