package control

import "time"

// Handler stands for a route's HTTP handler where a method index is expected,
// and NoRoute for work outside any request where a route index is.
const (
	Handler = -1
	NoRoute = -1
)

// Report is what a node measured since its last report. Losing one is harmless.
type Report struct {
	Elapsed time.Duration
	// CPU is the busy time of the machine or, if the node shares its host, what the
	// node and its processes used.
	CPU time.Duration
	// OwnCPU is what the node and its processes used, whatever else ran. Busy is the share of the time of
	// their cores that was not idle.
	OwnCPU time.Duration `cbor:",omitempty"`
	Busy   float32       `cbor:",omitempty"`
	// Stolen is the share that a hypervisor withheld. Busy includes it.
	Stolen float32 `cbor:",omitempty"`
	// Usage divides the CPU between the node and the versions. A node of v0.8.0 sends none.
	Usage Usage `cbor:",omitempty"`
	// NoStore says that the node cannot reach some shard.
	NoStore bool `cbor:",omitempty"`
	// Loss is the part of its host's TCP segments that were lost.
	Loss float32 `cbor:",omitempty"`
	// Datagrams counts the node's own, and Segments those of its host's TCP.
	Datagrams, Segments Packets
	Profiles            []Profile
	// TurnedAway counts the requests that the gateway refused before they had a route, and so a version.
	TurnedAway uint64 `cbor:",omitempty"`
}

// Usage holds the CPU that each version's processes on a machine have used since they started, and under 0 that of its node.
type Usage map[Version]time.Duration

// Packets counts those that were sent or received, and those of them that were lost.
type Packets struct{ All, Lost float32 }

// Profile is the traffic of one version. A process fills in Edges, Costs, Times, Signals and NoStore, and
// a gateway the rest. Profiles are merged by appending their lists.
type Profile struct {
	Version Version
	Routes  []RouteTraffic
	Edges   []Edge
	Costs   []Cost
	Times   []RouteTime `cbor:",omitempty"`
	Signals []Signal    `cbor:",omitempty"`
	// NoStore says that a process cannot reach some shard.
	NoStore  bool      `cbor:",omitempty"`
	Accounts []Account `cbor:",omitempty"`
	// InFlight counts the requests that the gateway has yet to finish.
	InFlight int `cbor:",omitempty"`
}

// Signal says how often a program has counted an event of its own.
type Signal struct {
	Name  string
	Count uint64
}

// RouteTraffic counts the requests that a gateway pinned to the version.
type RouteTraffic struct {
	Route    int
	Requests uint64
	// Hops counts those that it sent to another machine.
	Hops uint64
	// Keyed counts those that had an idempotency key.
	Keyed uint64
	// Outcomes counts them by their Placewell-Outcome.
	Outcomes map[string]uint64
	// Latency counts them by LatencyBucket, without trailing zeros.
	Latency  []uint64
	Statuses Statuses
	// Done5xx counts those that were done and had a 5xx status.
	Done5xx uint64 `cbor:",omitempty"`
	// Outside is nil unless their processes timed some of them.
	Outside *GatewayTime `cbor:",omitempty"`
}

// Edge counts the calls from one method to another within one route.
type Edge struct {
	Route, From, To int
	Calls           uint64
	// Remote counts the calls that left the process.
	Remote uint64
	// Overlapped counts the calls made while the caller had another under way.
	Overlapped uint64
	// Bytes is the encoded size of the arguments and results of all the calls,
	// estimated from a sample.
	Bytes uint64
}

// Cost is what a method's runs used, without their calls.
type Cost struct {
	// Route is set only if Method is Handler.
	Route, Method int
	// CPU and Operations, which are those on tables, are sums over Samples of the runs.
	Samples    uint64
	CPU        time.Duration
	Operations uint64
	// Entered counts all the runs that came from a gateway or another process.
	Entered uint64
}
