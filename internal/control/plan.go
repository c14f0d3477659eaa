package control

// NoShape marks a process that is sent no new work.
const NoShape = -1

// Plan is where the modules of one version run now. A move is a series of
// plans, each of which is safe after the one before.
type Plan struct {
	Routes *Routes
	// Slots lists the processes of each machine, by the machine's name. The
	// shape of the first is the machine's home shape.
	Slots map[string][]Slot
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
}

// Routes is the part of a plan that is the same for every machine.
type Routes struct {
	Shapes []Shape
	// Calls says where a call goes if it cannot stay in its process. One that is
	// not listed goes to any shape that holds its module. A call to a keyed
	// module goes to the key's owner among all processes that hold the module.
	Calls []CallRoute
}

// Shape is a set of modules that share a process.
type Shape struct {
	Modules []int
	// Entries says, for each route, where the gateway of a machine with this home
	// shape sends a request. A share for a shape that runs on the same machine
	// stays there. A route with no shares goes to any shape with its module.
	Entries [][]Share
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
}

// Peer is a process that is ready for its shape's work.
type Peer struct {
	Machine     string
	Address     string
	Incarnation Incarnation
}
