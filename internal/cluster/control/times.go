package control

import "time"

// The places where a request spends time, besides modules, which go by their index.
const (
	// InNetwork is between processes: on the wire, and in the queues at either end.
	InNetwork = -1 - iota
	// InStore is in operations on tables.
	InStore
	// Untimed is what follows the last timed call of a request that makes too many to time.
	Untimed
)

// TimePart is the time spent in one place.
type TimePart struct {
	_     struct{} `cbor:",toarray"`
	Place int
	Time  time.Duration
}

// RouteTime says where a sample of a route's requests spent their handlers' time.
type RouteTime struct {
	Route int
	// Samples were timed, and stand for Requests. Parts are estimated sums over those.
	Samples, Requests uint64
	Parts             []TimePart
}

// GatewayTime adds up the time that sampled requests spent outside their handlers.
type GatewayTime struct {
	Samples uint64
	// Queue is the wait for a turn, Ledger that for the idempotency key's two writes, and Network the rest.
	Queue, Ledger, Network time.Duration
}

// Add adds other to g.
func (g *GatewayTime) Add(other GatewayTime) {
	g.Samples += other.Samples
	g.Queue += other.Queue
	g.Ledger += other.Ledger
	g.Network += other.Network
}

// AddTime adds d to a place's part.
func AddTime(parts []TimePart, place int, d time.Duration) []TimePart {
	for i := range parts {
		if parts[i].Place == place {
			parts[i].Time += d
			return parts
		}
	}
	return append(parts, TimePart{Place: place, Time: d})
}
