package route

import (
	"cmp"
	"math/bits"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/placewell/placewell/internal/cluster/control"
)

const (
	// window is how many replicas of a shape one machine talks to. It widens, up
	// to widestWindow, when a few callers must spread over many replicas.
	window       = 6
	widestWindow = 32
)

// Machine is a machine that should be sent work, with its processes of one version.
type Machine struct {
	Name      string
	Processes []control.ProcessStatus
	// Leaving says that its node has been told to stop, and Down that it no longer answers the manager.
	Leaving, Down bool
}

// Directory chooses each machine's peers for one version. It runs in the manager.
//
// The planned replicas of a shape stand on a ring. A machine that the plan expects to
// call the shape has partners there, and a window around them. The others spread their
// windows evenly around the ring, by the plan alone.
type Directory struct {
	program *control.Program
	rings   []ring
	seats   map[string]shapeRank
	sites   map[string]Site
	fleet   int
	given   map[string]*control.Peers

	starting          bool
	absences          map[int]absence // by module
	awaited, stopping []int

	balancer *Balancer
	owners   map[string]float32
	steered  map[string]*control.Steering
}

// ring holds the planned replicas of a shape. One that is not ready has no incarnation.
type ring struct {
	modules  []int
	replicas []control.Peer
	// keyed is set if callers need every replica. All then share the list ready.
	keyed bool
	ready []control.Peer
	// listed is replicas, but without the incarnations of those that are left out of ready.
	listed []control.Peer
	// filling is set while most of a new version's replicas have yet to start. A window
	// then waits for its own, since the first to be ready would get the whole fleet's dials.
	filling bool
}

// shapeRank is a machine's rank among the machines with its home shape.
type shapeRank struct {
	Site
	home, rank, of int
	own            []ownPeer
	partners       [][]partner // by shape
}

type ownPeer struct {
	shape int
	peer  control.Peer
}

// NewDirectory returns an empty directory.
func NewDirectory(program *control.Program, balancer *Balancer) *Directory {
	return &Directory{
		program: program, given: map[string]*control.Peers{}, absences: map[int]absence{},
		balancer: balancer, steered: map[string]*control.Steering{},
	}
}

// Update replaces the plan and the state of the machines.
func (d *Directory) Update(plan control.Plan, stage control.Stage, machines []Machine) {
	if plan.Routes == nil {
		return
	}
	processes := make(map[string][]control.ProcessStatus, len(machines))
	for _, m := range machines {
		processes[m.Name] = m.Processes
	}
	leaveOutWithdrawn(processes)
	rings := make([]ring, len(plan.Routes.Shapes))
	homes := map[int]int{}
	names := d.inRingOrder(plan.Slots)
	d.seats = make(map[string]shapeRank, len(names))
	for _, name := range names {
		home := homeShape(plan.Slots[name])
		s := shapeRank{Site: d.sites[name], home: home, rank: homes[home], partners: make([][]partner, len(rings))}
		homes[home]++
		for _, slot := range plan.Slots[name] {
			if slot.Shape == control.NoShape {
				continue
			}
			peer := peerOf(name, slot.Name, plan.Routes.Shapes[slot.Shape], processes[name])
			rings[slot.Shape].replicas = append(rings[slot.Shape].replicas, peer)
			if peer.Incarnation != 0 {
				s.own = append(s.own, ownPeer{slot.Shape, peer})
			}
		}
		d.seats[name] = s
	}
	for name, s := range d.seats {
		s.of = homes[s.home]
		d.seats[name] = s
	}
	for i := range rings {
		rings[i].list(d.sites)
		if len(rings[i].ready) == 0 {
			rings[i].list(nil)
		}
		rings[i].modules = plan.Routes.Shapes[i].Modules
		rings[i].keyed = slices.ContainsFunc(rings[i].modules, func(m int) bool { return d.program.Modules[m].Keyed })
		rings[i].filling = stage == control.Starting && 2*len(rings[i].ready) < len(rings[i].replicas)
		if i < len(d.rings) && slices.Equal(rings[i].ready, d.rings[i].ready) {
			rings[i].ready = d.rings[i].ready // lets samePeers answer without reading it
		}
	}
	d.rings, d.fleet = rings, 1<<bits.Len(uint(len(names)))/2
	d.pairAll(plan.Routes, stage, names)
	d.starting, d.awaited, d.stopping = stage == control.Starting, nil, nil
	if !d.starting {
		d.awaited, d.stopping = d.await(plan, machines)
	}
	for name := range d.given {
		_, planned := d.seats[name]
		if _, up := processes[name]; !planned && !up {
			delete(d.given, name)
			delete(d.steered, name)
		}
	}
}

// list fills in the replicas that callers are told of.
func (r *ring) list(sites map[string]Site) {
	r.listed = make([]control.Peer, len(r.replicas))
	for i, peer := range r.replicas {
		if peer.Incarnation != 0 && !sites[peer.Machine].Unlisted {
			r.listed[i], r.ready = peer, append(r.ready, peer)
		}
	}
}

// Peers returns a machine's peers: the same pointer for as long as they stay the same.
func (d *Directory) Peers(machine string) *control.Peers {
	s, planned := d.seats[machine]
	if !planned {
		const seats = 1 << 10
		s = shapeRank{home: control.NoShape, rank: int(xxhash.Sum64String(machine) % seats), of: seats}
	}
	peers := &control.Peers{ByShape: make([][]control.Peer, len(d.rings)), Home: s.home, Fleet: d.fleet, Awaited: d.awaited, Stopping: d.stopping}
	for shape, r := range d.rings {
		peers.ByShape[shape] = r.window(s, shape)
	}
	for _, own := range s.own {
		if list := peers.ByShape[own.shape]; !slices.Contains(list, own.peer) {
			peers.ByShape[own.shape] = append(slices.Clip(list), own.peer)
		}
	}
	peers.Starting, peers.Early = d.starting, d.starting && d.lacksModule(peers)
	if old := d.given[machine]; old != nil && old.Home == peers.Home && old.Fleet == peers.Fleet && old.Early == peers.Early &&
		slices.Equal(old.Awaited, peers.Awaited) && slices.Equal(old.Stopping, peers.Stopping) &&
		slices.EqualFunc(old.ByShape, peers.ByShape, samePeers) {
		return old
	}
	d.given[machine] = peers
	return peers
}

func (r ring) window(s shapeRank, shape int) []control.Peer {
	n := len(r.replicas)
	first, width := s.rank*n/s.of, min(max(window, (2*n+s.of-1)/s.of), widestWindow)
	var partners []partner
	if s.partners != nil && s.partners[shape] != nil {
		// The window lies around the partners, and moves in steps of two, so that it seldom does.
		partners = s.partners[shape]
		first, width = partners[0].replica/2*2+n-1, max(window, (len(partners)+4)/2*2)
	}
	reach := n
	if r.filling {
		reach = min(width, n)
	}
	if r.keyed || len(r.ready) <= width && reach == n {
		return r.ready
	}
	peers := make([]control.Peer, 0, width)
	for i := first; len(peers) < width && i < first+reach; i++ {
		if peer := r.listed[i%n]; peer.Incarnation != 0 {
			peers = append(peers, peer)
		}
	}
	// Partners in another zone lie elsewhere on the ring.
	for _, p := range partners {
		if peer := r.replicas[p.replica]; peer.Incarnation != 0 && !slices.Contains(peers, peer) {
			peers = append(peers, peer)
		}
	}
	return peers
}

func samePeers(a, b []control.Peer) bool {
	return len(a) == len(b) && (len(a) == 0 || &a[0] == &b[0] || slices.Equal(a, b))
}

func homeShape(slots []control.Slot) int {
	if len(slots) == 0 {
		return control.NoShape
	}
	return slots[0].Shape
}

// inRingOrder sorts machines by zone, so that a window seldom leaves its caller's. Within a
// zone it sorts them by hash, so that neighbours rarely share a rack.
func (d *Directory) inRingOrder(slots map[string][]control.Slot) []string {
	type hashed struct {
		hash       uint64
		name, zone string
	}
	order := make([]hashed, 0, len(slots))
	for name := range slots {
		order = append(order, hashed{xxhash.Sum64String(name), name, d.sites[name].Zone})
	}
	slices.SortFunc(order, func(a, b hashed) int { return cmp.Or(cmp.Compare(a.zone, b.zone), cmp.Compare(a.hash, b.hash)) })
	names := make([]string, len(order))
	for i, h := range order {
		names[i] = h.name
	}
	return names
}

// peerOf returns the process in a slot if it runs the whole shape.
func peerOf(machine, slot string, shape control.Shape, processes []control.ProcessStatus) control.Peer {
	for _, p := range processes {
		if p.Slot == slot && runsAll(p, shape.Modules) {
			return control.Peer{Machine: machine, Address: p.Address, Incarnation: p.Incarnation}
		}
	}
	return control.Peer{Machine: machine}
}

func runsAll(p control.ProcessStatus, modules []int) bool {
	next := 0 // both lists are usually in the same order, which makes this linear
	for _, module := range modules {
		if next >= len(p.Running) || p.Running[next].Module != module {
			next = slices.IndexFunc(p.Running, func(s control.ModuleStatus) bool { return s.Module == module })
			if next < 0 {
				return false
			}
		}
		next++
	}
	return true
}
