package consensus

import (
	"container/heap"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
)

// Simulated time is in milliseconds.
const (
	second   = 1000
	tick     = 50
	deferFor = 10
)

const maxEvents = 200_000

// world is one seeded run: real cores, with a simulated clock, network and disks.
type world struct {
	random        *rand.Rand
	disabledRules disabledRules
	trace         func(string, ...any) // nil unless a run is replayed
	now           int
	events        events
	serial        int
	excused       int // the events during which a recovery waited for tokens to expire

	quick bool // the cores have Config.QuickFailover
	size  int
	nodes []*node // the first holders in seat order, then any replacement
	oracle

	// Weather, until the faults end.
	loss, duplication, lateness, echo float64
	slowness                          int
	encode, faulty                    bool
	cut                               [MaxSeats + 1][MaxSeats + 1]bool // by node: from, to
	attic                             []packet                         // may be delivered again at any time
	tap                               func(packet)                     // sees every packet, even across a cut
}

type event struct {
	at, serial int
	run        func()
}

type events []*event

func (e events) Len() int      { return len(e) }
func (e events) Swap(i, j int) { e[i], e[j] = e[j], e[i] }
func (e *events) Push(x any)   { *e = append(*e, x.(*event)) }
func (e events) Less(i, j int) bool {
	return e[i].at < e[j].at || e[i].at == e[j].at && e[i].serial < e[j].serial
}

func (e *events) Pop() any {
	last := (*e)[len(*e)-1]
	*e = (*e)[:len(*e)-1]
	return last
}

// newWorld founds a group, and starts its members and a client.
func newWorld(seed uint64, size int, f disabledRules, trace func(string, ...any)) *world {
	w := &world{random: rand.New(rand.NewPCG(seed, 1)), disabledRules: f, trace: trace, size: size, slowness: 3}
	var addresses []string
	for seat := range size {
		addresses = append(addresses, w.addNode(seat+1).address)
	}
	founder := w.nodes[0]
	founder.disk.state.Checkpoint = Genesis(1, 1, addresses)
	w.oracle = newOracle(founder.disk.state)
	for _, n := range w.nodes {
		n.start()
	}
	w.after(1, w.client)
	return w
}

func (w *world) addNode(seat int) *node {
	n := &node{world: w, id: len(w.nodes), seat: seat, address: fmt.Sprint("n", len(w.nodes)+1), damaged: true}
	n.clockRate = 90 + w.random.IntN(21)
	w.nodes = append(w.nodes, n)
	return n
}

func (w *world) log(format string, args ...any) {
	if w.trace != nil {
		w.trace("%6d "+format, append([]any{w.now}, args...)...)
	}
}

func (w *world) chance(p float64) bool { return p > 0 && w.random.Float64() < p }

func pick[T any](w *world, from ...T) T { return from[w.random.IntN(len(from))] }

func (w *world) after(delay int, run func()) {
	if w.serial++; w.serial-w.excused > maxEvents {
		fail(errNoProgress, "a storm of messages")
	}
	heap.Push(&w.events, &event{w.now + delay, w.serial, run})
}

func (w *world) run(duration int) {
	end := w.now + duration
	for w.events[0].at <= end {
		e := heap.Pop(&w.events).(*event)
		w.now = e.at
		e.run()
	}
	w.now = end
}

// longestExpiry is how long a recovery may wait for tokens to expire, on the slowest clock.
var longestExpiry = int(outlast(partialSetLife)) * (tick + 5)

func (n *node) awaitsExpiry() bool {
	return n.core != nil && n.core.node != nil && n.core.leaderless() && n.core.outlivedBy(n.core.leftOut(), n.core.liveWitnesses())
}

// await runs until done, and fails if that takes too long. A recovery's wait for tokens has a limit of its own.
func (w *world) await(what string, done func() bool) {
	for limit, waited := w.now+60*second, 0; !done(); w.run(tick) {
		for waited < longestExpiry && slices.ContainsFunc(w.nodes, (*node).awaitsExpiry) && !done() {
			before := w.serial
			w.run(tick)
			limit, waited, w.excused = limit+tick, waited+tick, w.excused+w.serial-before
		}
		if w.now > limit {
			var statuses []Status
			for _, n := range w.nodes {
				if n.core != nil {
					statuses = append(statuses, n.core.Status())
				}
			}
			fail(errNoProgress, "%s: %+v", what, statuses)
		}
	}
}

// packet is an envelope on its way, with the sender's state if it is a snapshot.
type packet struct {
	from, to *node
	envelope Envelope
	state    machine
}

func (w *world) send(from *node, e Envelope) {
	p := packet{from, w.nodes[slices.IndexFunc(w.nodes, func(n *node) bool { return n.address == e.Address })], e, from.state}
	p.envelope.Address = from.address
	if w.encode {
		var err error
		if p.envelope, err = ParseEnvelope(from.address, e.Append(nil)); err != nil {
			panic(err)
		}
	}
	if m := e.Raft; e.kind == kindRelay {
		w.proposals[binary.BigEndian.Uint64(m.Context)].logged = Position{m.GetTerm(), m.GetIndex()}
	}
	if w.tap != nil {
		w.tap(p)
	}
	if w.chance(w.echo) {
		w.attic = append(w.attic, p)
	}
	lost, delay := w.cut[from.id][p.to.id] || w.chance(w.loss), w.delay()
	if !lost {
		w.after(delay, p.deliver)
		if w.chance(w.duplication) {
			w.after(w.delay(), p.deliver)
		}
	}
	if e.IsSnapshot() {
		delivered := lost == w.chance(w.loss) // the sender can be wrong about it
		from.later(delay+w.random.IntN(200), func() { from.core.SnapshotSent(e, delivered) })
	}
}

func (w *world) delay() int {
	if w.chance(w.lateness) {
		return w.random.IntN(3 * second)
	}
	return 1 + w.random.IntN(w.slowness)
}

func (p packet) deliver() {
	n := p.to
	n.input(n.core, func() {
		if n.trace != nil {
			e, m := p.envelope, p.envelope.Raft
			n.log("%s <- %s kind %d %v term %d log %d/%d +%d commit %d reject %v, condition %04b", n.address, p.from.address,
				e.kind, m.GetType(), m.GetTerm(), m.GetLogTerm(), m.GetIndex(), len(m.Entries), m.GetCommit(), m.GetReject(), e.flags)
		}
		if !p.envelope.IsSnapshot() {
			n.core.Receive(p.envelope)
		} else if !n.core.Installing() {
			n.takeCopy(p)
		}
	})
}

// client sends requests to whoever believes that it leads, and now and then to anyone.
func (w *world) client() {
	w.after(1+w.random.IntN(pick(w, 3, 3, 50, 300)), w.client)
	for _, n := range w.nodes {
		if n.core != nil && (n.leads() || w.chance(0.05)) {
			if w.chance(0.6) {
				n.input(n.core, n.propose)
			} else {
				n.input(n.core, n.confirm)
			}
		}
	}
}

func (w *world) isolate(n *node, cut bool) {
	for _, other := range w.nodes {
		w.cut[n.id][other.id], w.cut[other.id][n.id] = cut, cut
	}
}
