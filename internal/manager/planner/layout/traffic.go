package layout

import "math"

// Traffic is a program's measured behaviour. CPU is in microseconds.
type Traffic struct {
	// Nodes holds every route's call graph, callers before their callees.
	Nodes []Node
	// Entries gives the node of each route's handler.
	Entries []int
	// Keyed, if set, gives the part of each route's requests that have an idempotency key.
	Keyed []float64
	// Critical, if set, marks the routes whose time counts for more than the others'.
	Critical []bool
	// Mixes are the proportions of routes that a layout should serve well.
	Mixes []Mix
	// Call is the CPU of a remote call without its payload, at both ends together.
	// Every other overhead is a multiple of it.
	Call float64
}

// Node is one method within the requests of one route.
type Node struct {
	Route, Method, Module int
	// CPU and Operations, which are those on tables, are for one run, without its calls.
	CPU, Operations float64
	// Keyed is set if a run happens at its key's owner.
	Keyed bool
	// KeyModule, if not nil, is the module at whose owners a handler runs, provided that they all hold its own.
	KeyModule *int
	// Echo marks the leaf that stands for a recursive call.
	Echo  bool
	Edges []Edge
}

// Edge is the calls that one run of a node makes to another.
type Edge struct {
	To    int
	Times float64
	// Bytes is the payload of one call, both ways.
	Bytes float64
	// Serial is the part of the calls that add to the caller's time.
	Serial float64
}

// Mix gives each route's share of the requests.
type Mix struct {
	Weight float64
	Shares []float64
}

// DefaultCall is Traffic.Call until it has been measured.
const DefaultCall = 250

// Overheads, in remote calls.
const (
	// Gateway is HTTP, at the machine that the client chose. Its two packets are half
	// of a call's.
	Gateway = 0.9
	// Ledger is what an idempotency key adds there: two writes to the store.
	Ledger = 1.0
	// Operation is the caller's side of a table's operation, beyond what samples of its CPU show.
	Operation = 0.4
	// LocalEntry takes a request from the gateway to a process of its own machine,
	// and Hop to one of another.
	LocalEntry = 0.25
	Hop        = 1.0
	// PerByte is for encoding, encrypting, copying and decoding a payload.
	PerByte = 1.0 / 24000
)

const (
	// timeWeight is what a remote call on the critical path costs in time, against
	// its cost in CPU.
	timeWeight = 0.5
	// criticalWeight is how much more the time of a critical route counts. At 8, a full fleet crowded its
	// requests onto few machines, and their queues cost more than the calls saved (journal/critical-layout.md).
	criticalWeight = 4
	// hiddenHop is the part of a hop's time that a request with an idempotency key does not
	// notice, since its claim and its answer go through the store meanwhile.
	hiddenHop = 0.75
	// leastShare keeps a route that is quiet now in the plan.
	leastShare = 0.002
)

// RouteWeights returns how much each route's CPU and its time count. CPU counts
// by the route's share of requests, and time by the root of that share, so that a
// rare route is not starved.
func (t *Traffic) RouteWeights() (cpu, time []float64) {
	cpu, time = make([]float64, len(t.Entries)), make([]float64, len(t.Entries))
	var weights, roots float64
	for _, mix := range t.Mixes {
		weights += mix.Weight
	}
	for r := range cpu {
		for _, mix := range t.Mixes {
			cpu[r] += mix.Shares[r] * mix.Weight / weights
		}
		cpu[r] = max(cpu[r], leastShare)
		time[r] = math.Sqrt(cpu[r])
		roots += time[r]
	}
	for r := range time {
		if time[r] *= timeWeight / roots; t.Critical != nil && t.Critical[r] {
			time[r] *= criticalWeight
		}
	}
	return cpu, time
}

// Under returns t with one mix.
func (t *Traffic) Under(shares []float64) *Traffic {
	under := *t
	under.Mixes = []Mix{{Weight: 1, Shares: shares}}
	return &under
}
