// Package workload reads the JSON file that describes a synthetic program, its
// traffic and what happens to it, and works out the right answer to a request.
// It knows nothing of the runtime. docs/workloads.md describes the format.
package workload

import "time"

// Workload is a file that has passed every check. Make one with Load or Parse.
type Workload struct {
	Name    string    `json:"name"`
	Machine Machine   `json:"machine"`
	Modules []*Module `json:"modules"`
	Routes  []*Route  `json:"routes"`
	Traffic Traffic   `json:"traffic"`
	// MaxAgeS makes the tables that it names copied ones, and gives the greatest age of each.
	MaxAgeS map[string]float64 `json:"max_age_s"`
	// Events are in order of time.
	Events []Event `json:"events"`

	// Methods lists the methods of all modules, in the file's order.
	Methods []*Method `json:"-"`
	// Tables lists the names of all tables, in order of first use.
	Tables []string `json:"-"`
	// Counters lists those among them that are a state.Counter.
	Counters []string `json:"-"`
	// Text is the file itself, which scaling does not change.
	Text []byte `json:"-"`
	// Warnings names what was in the file but is not part of the format.
	Warnings []string `json:"-"`
}

// Machine is the size of one machine.
type Machine struct {
	Cores           int     `json:"cores"`
	ModuleMemoryMiB float64 `json:"module_memory_mib"`
}

// Module is one unit of placement.
type Module struct {
	Name      string  `json:"name"`
	MemoryMiB float64 `json:"memory_mib"`
	StartMS   float64 `json:"start_ms"`
	Sharded   bool    `json:"sharded"`
	// MaxShare is nil if the module may run on every machine.
	MaxShare  *float64  `json:"max_share"`
	Isolated  bool      `json:"isolated"`
	Contained bool      `json:"contained"`
	Methods   []*Method `json:"methods"`
}

// Method works, waits, does its state operation and then makes its calls.
type Method struct {
	Name          string  `json:"name"`
	CPUMicros     float64 `json:"cpu_us"`
	WaitMS        float64 `json:"wait_ms"`
	MissMS        float64 `json:"miss_ms"`
	RequestBytes  int     `json:"request_bytes"`
	ResponseBytes int     `json:"response_bytes"`
	State         *State  `json:"state"`
	Calls         []*Call `json:"calls"`

	Module *Module `json:"-"`
	// FullName is "module.method", and Index its place in Workload.Methods.
	FullName string `json:"-"`
	Index    int    `json:"-"`
}

// State is one operation on a counter.
type State struct {
	Table string `json:"table"`
	// Op is "read", "recent", "add" or "put" in a table, and "give" or "most" in a state.Counter.
	Op string `json:"op"`
	// By is "key" or "id".
	By string `json:"by"`

	// MaxAge is set if Op is "recent".
	MaxAge time.Duration `json:"-"`
}

// Call is one entry in a method's list of calls.
type Call struct {
	To       string `json:"to"`
	Parallel bool   `json:"parallel"`
	// GivenTimes and GivenPercent are as in the file. Use Times and Percent.
	GivenTimes   *int `json:"times"`
	GivenPercent *int `json:"percent"`

	Method  *Method `json:"-"`
	Times   int     `json:"-"`
	Percent int     `json:"-"`
}

// The priorities that a route may have.
const (
	Critical  = "critical"
	Sheddable = "sheddable"
)

// Route is one kind of request.
type Route struct {
	Name   string `json:"name"`
	Entry  string `json:"entry"`
	Keyed  bool   `json:"keyed"`
	Atomic bool   `json:"atomic"`
	// Priority is Critical, Sheddable or empty.
	Priority string `json:"priority"`

	Method *Method `json:"-"`
	// Index is its place in Workload.Routes.
	Index int `json:"-"`
	// Wait is the longest that a request can spend on outside systems.
	Wait time.Duration `json:"-"`
}

// Traffic describes the arrivals.
type Traffic struct {
	PeakPerMachine float64 `json:"peak_per_machine"`
	Keys           int64   `json:"keys"`
	Zipf           float64 `json:"zipf"`
	// Customers is how many senders the requests name, or 0.
	Customers int64   `json:"customers,omitempty"`
	Phases    []Phase `json:"phases"`
}

// Phase is a stretch of steady traffic.
type Phase struct {
	Seconds   float64            `json:"seconds"`
	Load      float64            `json:"load"`
	Mix       map[string]float64 `json:"mix"`
	HotOffset int64              `json:"hot_offset"`
	Crowd     *Crowd             `json:"crowd,omitempty"`
}

// Seconds converts a time in a file to a Duration.
func Seconds(s float64) time.Duration { return time.Duration(s * float64(time.Second)) }

// Millis converts a time in a file to a Duration.
func Millis(ms float64) time.Duration { return Seconds(ms / 1000) }

// Duration is the length of all phases.
func (w *Workload) Duration() time.Duration {
	var total time.Duration
	for _, p := range w.Traffic.Phases {
		total += Seconds(p.Seconds)
	}
	return total
}

// Route returns the route of that name, or nil.
func (w *Workload) Route(name string) *Route {
	for _, r := range w.Routes {
		if r.Name == name {
			return r
		}
	}
	return nil
}

// ScaleMemory multiplies the memory of modules and machines alike.
func (w *Workload) ScaleMemory(f float64) {
	w.Machine.ModuleMemoryMiB *= f
	for _, m := range w.Modules {
		m.MemoryMiB *= f
	}
}

// ScaleTime multiplies the length of phases and the times of events.
func (w *Workload) ScaleTime(f float64) {
	for i := range w.Traffic.Phases {
		w.Traffic.Phases[i].Seconds *= f
	}
	for i := range w.Events {
		e := &w.Events[i]
		e.AtS *= f
		if e.ForS != nil {
			*e.ForS *= f
		}
	}
}

// KeyMethod returns a method of the one sharded module that a route's entry calls, if it always calls that, and only once.
// Such a call has the request's key.
func (r *Route) KeyMethod() (method *Method) {
	for _, c := range r.Method.Calls {
		if !c.Method.Module.Sharded {
			continue
		}
		if method != nil || c.Times != 1 || c.Percent != 100 {
			return nil
		}
		method = c.Method
	}
	return method
}

// DropState leaves out state operations and idempotency keys.
func (w *Workload) DropState() {
	w.Tables, w.Counters = nil, nil
	for _, m := range w.Methods {
		m.State = nil
	}
	for _, r := range w.Routes {
		r.Keyed, r.Atomic = false, false
	}
}
