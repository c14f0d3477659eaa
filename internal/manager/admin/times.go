package admin

import (
	"cmp"
	"time"
)

// RouteTime says where a route's mean request spends its time. It is estimated from the samples
// of the minute or less that ends at Latest, however long ago that was.
type RouteTime struct {
	Samples uint64    `json:"samples"`
	Latest  time.Time `json:"latest"`
	MeanMS  float64   `json:"mean_ms"`
	// Parts add up to MeanMS, and the largest is first.
	Parts []TimePart `json:"parts"`
}

// The kinds of a TimePart.
const (
	InModule  = "module"  // running or waiting in its own code, without its calls and tables
	InNetwork = "network" // between processes, with the queues at both ends and the gateway's own work
	InStore   = "store"   // in operations on tables
	InQueue   = "queue"   // waiting for a turn at the gateway
	InLedger  = "ledger"  // claiming the idempotency key, and storing the answer
	Untimed   = "untimed" // after the last timed call, in a request with too many to time
)

// TimePart is the time that a mean request spends in one place.
type TimePart struct {
	Kind   string  `json:"kind"`
	Module string  `json:"module,omitempty"`
	MS     float64 `json:"ms"`
}

// Name is the module's, or else the kind in brackets.
func (p TimePart) Name() string { return cmp.Or(p.Module, "("+p.Kind+")") }
