package control

import (
	"slices"
	"time"
)

// NoShape marks a process that is sent no new work.
const NoShape = -1

// Plan is where the modules of one version run now. A move is a series of
// plans, each of which is safe after the one before.
type Plan struct {
	Routes *Routes
	// Slots lists the processes of each machine, by the machine's name. The
	// shape of the first is the machine's home shape.
	Slots map[string][]Slot
	// Holders gives, for each module with MaxReplicas(1), the node that was last told to start it, if that is known.
	Holders map[int]Incarnation
}

// SlotsOf returns the slots of one node. They lack any only copy that another node of its name
// was given: it may have an older copy, which the planner has yet to hear of.
func (p Plan) SlotsOf(node Machine) []Slot {
	slots := p.Slots[node.Name]
	if len(p.Holders) == 0 {
		return slots
	}
	slots = slices.Clone(slots)
	for i := range slots {
		slots[i] = slots[i].Without(func(module int) bool {
			holder, known := p.Holders[module]
			return known && holder != node.Incarnation
		})
	}
	return slots
}

// Slot is one process that a machine should run.
type Slot struct {
	// Name tells it from the version's other processes on the machine. Under one
	// name, the same process starts and stops modules to match Modules.
	Name    string
	Modules []int
	// Shape is an index of Routes.Shapes, or NoShape. The process is sent that
	// shape's work once it runs all of the shape's modules.
	Shape int
	// Sizes, if set, holds for each of Modules the live heap that this version
	// measured elsewhere, or 0. A process starts the modules with a size all at
	// once and reports that size; it starts and measures the others one by one.
	Sizes []int64 `json:",omitempty"`
	// Heap, if set, is what Modules are likely to hold in all, going by the last version
	// for those that this one has not measured.
	Heap int64 `json:",omitempty"`
	// Together has the modules without a size start all at once too. The process reports them as Unmeasured,
	// and their Heap. If this is unset while one still has no size, that one is started again and measured.
	Together bool `json:",omitempty"`
}

// Without returns the slot without the unwanted modules, and leaves s as it is.
func (s Slot) Without(unwanted func(module int) bool) Slot {
	for i, module := range slices.Backward(s.Modules) {
		if !unwanted(module) {
			continue
		}
		s.Modules = slices.Concat(s.Modules[:i], s.Modules[i+1:])
		if i < len(s.Sizes) {
			s.Sizes = slices.Concat(s.Sizes[:i], s.Sizes[i+1:])
		}
	}
	return s
}

// Routes is the part of a plan that is the same for every machine.
type Routes struct {
	Shapes []Shape
	// Calls says where a call goes if it cannot stay in its process. One that is
	// not listed goes to any shape that holds its module. A call to a keyed
	// module goes to the key's owner among all processes that hold the module.
	Calls []CallRoute
	// Delays says, for each route, how long one of its messages may wait to share a
	// packet. It is empty while the fleet has CPU to spare.
	Delays []time.Duration
}

// Shape is a set of modules that share a process.
type Shape struct {
	Modules []int
	// Entries says, for each route, where the gateway of a machine with this home
	// shape sends a request. A share for a shape that runs on the same machine
	// stays there. A route with no shares goes to any shape with its module.
	Entries [][]Share
	// Demand says how many requests and calls one machine with this home shape sends to
	// each shape, apart from those that go by their keys. Only the proportions count.
	Demand []Share
	// Intake says, for each route, how many of its requests one machine with this home shape runs,
	// as a part of the most that any runs. A load balancer that follows it saves the hops.
	Intake []float32
}

// CallRoute directs the calls of one method within the requests of one route.
type CallRoute struct {
	Route, Method int
	Shares        []Share
}

// Share gives a shape a part of some traffic, in proportion to Weight.
type Share struct {
	Shape  int
	Weight float32
}

// Peers lists, for each shape, the processes that one machine may send to: a
// small subset, or all of them if the shape holds a keyed module.
type Peers struct {
	ByShape [][]Peer
	// Home is the machine's home shape, or NoShape.
	Home int
	// Fleet is the number of machines, to within a factor of two.
	Fleet int
	// Awaited lists the modules that have no replica, or soon will have none, but whose next is on its way.
	Awaited []int `cbor:",omitempty"`
	// Stopping lists those of them whose last replica has yet to stop.
	Stopping []int `cbor:",omitempty"`
	// Early says that these are from before the version's cut, and still lack some module.
	Early bool `cbor:",omitempty"`
	// Starting says that these were made before the version's cut. The cut alone brings no new ones.
	Starting bool `cbor:",omitempty"`
}

// Peer is a process that is ready for its shape's work.
type Peer struct {
	Machine     string
	Address     string
	Incarnation Incarnation
}

// Steering says how one machine shares its calls among its Peers. It follows the
// machines' load, so it changes far more often than they do.
type Steering struct {
	// Partners lists, for each shape, the few peers that get its calls while they are well.
	Partners [][]Partner
	// Shed is the part of the requests that the gateway sends to a partner although
	// they could stay on its machine.
	Shed float32
	// Owners gives machines their weights as owners of keys. One that is not listed has 1.
	Owners map[string]float32
}

// Partner gives a peer a part of a machine's calls to its shape, in proportion to Weight.
type Partner struct {
	Incarnation Incarnation
	Weight      float32
}
