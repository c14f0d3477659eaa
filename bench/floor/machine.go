package main

import (
	"context"
	"math"
	"math/rand/v2"
	"net"
	"runtime/debug"
	"sync"
	"time"
)

var background = context.Background()

// The shapes that the planner chooses for Larkspur, and the share of the machines that balances them.
const (
	pricing = iota
	routing
	inventory
	billing
	events
	spot
)

var shapeEnds = [...]float64{0.40, 0.70, 0.85, 0.90, 0.95, 1}

func shapeRange(shape int) (first, count int) {
	edge := func(s int) int { return int(math.Round(shapeEnds[s] * float64(machines()))) }
	if shape > 0 {
		first = edge(shape - 1)
	}
	return first, edge(shape) - first
}

// Routes come first, in the order of mix. The rest are the calls that leave a process.
const (
	book uint8 = iota
	quote
	track
	search
	invoice
	charter
	plan
	price
	reserve
	peek
	post
	adjust
	charge
	fit
	screen
	confirm
)

var mix = [...]int{book: 20, quote: 48, track: 20, search: 8, invoice: 2, charter: 2}

// sizes are the bytes of each operation's request and reply.
var sizes = [...][2]int{
	book: {300, 300}, quote: {200, 200}, track: {200, 200}, search: {200, 200}, invoice: {300, 300}, charter: {300, 300},
	plan: {256, 1536}, price: {1536, 768}, reserve: {256, 128}, peek: {128, 128}, post: {384, 64}, adjust: {768, 128},
	charge: {256, 64}, fit: {4096, 2048}, screen: {512, 256}, confirm: {2048, 512},
}

type machine struct {
	*endpoint
	shape int
	place float64 // where this machine starts within its shape, from 0 to 1
	width float64

	mu      sync.Mutex
	lastID  uint32
	waiting map[uint32]chan struct{}
}

// A request is the part of one that runs on this machine.
type request struct {
	*machine
	design uint8
	urgent bool
}

func serveMachine(self int) {
	debug.SetGCPercent(800)
	m := &machine{waiting: map[uint32]chan struct{}{}}
	for shape := range shapeEnds {
		if first, count := shapeRange(shape); self/2 >= first {
			m.shape, m.place, m.width = shape, float64(self/2-first)/float64(count), 1/float64(count)
		}
	}
	m.endpoint = listen(self, m.receive)
	public := listenTCP(httpPort(self))
	go func() {
		for {
			go m.serveClient(must(public.Accept()))
		}
	}()
	time.Sleep(time.Until(end()))
}

func (m *machine) receive(f frame, _ *burst) {
	if f.kind == kindReply && f.id >= firstTag {
		m.receipt(f.id) <- struct{}{}
		return
	}
	if f.kind == kindReply {
		m.mu.Lock()
		done := m.waiting[f.id]
		delete(m.waiting, f.id)
		m.mu.Unlock()
		done <- struct{}{}
		return
	}
	go func() {
		r := request{machine: m, design: f.design, urgent: f.urgent}
		if f.id >= firstTag {
			r.runKeyed(f.op, f.id, f.origin)
			f.id += replyTag
		} else {
			r.run(f.op)
		}
		f.kind, f.size = kindReply, sizes[f.op][1]
		m.send(f.origin, f, nil)
	}()
}

// serveClient answers requests of a fixed size, whose first two bytes are the route and the design.
func (m *machine) serveClient(conn net.Conn) {
	defer conn.Close()
	message := make([]byte, clientBytes)
	for readMessage(conn, message) == nil {
		request{machine: m, design: message[1], urgent: message[0] == book}.admit(message[0])
		if _, err := conn.Write(message); err != nil {
			return
		}
	}
}

// admit is the gateway's part: claim the key, run the request where its modules are, and store the answer.
func (r request) admit(route uint8) {
	keyed := route == book || route == invoice || route == charter
	if keyed && designs[r.design].keyed > inSeries {
		r.admitOverlapped(route)
		return
	}
	if keyed {
		r.write()
	}
	r.call(r.entry(route), route)
	if keyed {
		r.write()
	}
}

func (r request) entry(route uint8) int {
	switch route {
	case book:
		return r.partner(pricing)
	case quote:
		if r.shape == pricing || r.shape != routing && rand.N(2) == 0 {
			return r.partner(pricing)
		}
	case track:
		return r.owner(events)
	case search:
		if r.shape != pricing && r.shape != billing {
			return r.partner(r.shape)
		}
	case invoice:
		return r.partner(billing)
	}
	return r.partner(routing)
}

// run does an operation's work, in the workload's units, and makes the calls that its shape cannot serve.
func (r request) run(op uint8) {
	switch op {
	case book:
		work(193)
		defer r.writeFirst()()
		r.call(r.partner(routing), plan)
		r.call(r.owner(inventory), reserve)
		r.call(r.partner(billing), post)
	case quote:
		work(35)
		if r.shape == pricing {
			r.call(r.partner(routing), plan)
			r.run(price)
		} else {
			r.run(plan)
			r.call(r.partner(pricing), price)
		}
		if rand.N(100) < 30 {
			r.call(r.partner(spot), adjust)
		}
		if rand.N(100) < 10 {
			r.call(r.owner(inventory), peek)
		}
	case invoice:
		work(364)
		r.call(r.partner(inventory), charge)
	case charter:
		work(70)
		defer r.writeFirst()()
		r.run(plan)
		r.call(r.partner(inventory), fit)
		r.call(r.partner(events), screen)
		r.call(r.partner(spot), confirm)
		r.call(r.partner(pricing), price)
		r.call(r.owner(inventory), reserve)
	case reserve:
		work(29)
		if designs[r.design].keyed < deferred {
			r.write()
		}
	case peek:
		work(11)
		if designs[r.design].commit != "none" {
			r.ask(frame{kind: kindRead, size: 64}, 1, r.shard())
		}
	case charge:
		work(25)
		time.Sleep(20 * time.Millisecond)
		r.write()
	case confirm:
		work(30)
		time.Sleep(2 * time.Second)
	default:
		work(plainWork[op])
	}
}

var plainWork = [...]int{track: 41, search: 99, plan: 131, price: 92, post: 24, adjust: 100, fit: 336, screen: 138}

var sink uint64 //nolint:unused // it keeps the compiler from dropping the work

func work(units int) {
	x := uint64(88172645463325252)
	for range 500 * units {
		x ^= x << 13
		x ^= x >> 7
		x ^= x << 17
	}
	if x == 0 {
		sink = x
	}
}

// overlap picks one of n things that lie beside this machine when both are spread along a line.
func (m *machine) overlap(n int) int {
	return min(n-1, int((m.place+rand.Float64()*m.width)*float64(n)))
}

func (r request) partner(shape int) int {
	if shape == r.shape {
		return process(r.self / 2)
	}
	first, count := shapeRange(shape)
	return process(first + r.overlap(count))
}

func (r request) owner(shape int) int {
	if designs[r.design].near {
		return r.partner(shape)
	}
	first, count := shapeRange(shape)
	return process(first + rand.N(count))
}

func (r request) shard() int {
	if designs[r.design].near {
		return leader(r.overlap(*shards))
	}
	return leader(rand.N(*shards))
}

func (r request) call(peer int, op uint8) {
	if peer == r.self {
		r.run(op)
		return
	}
	r.ask(frame{kind: kindCall, op: op, size: sizes[op][0]}, 1, peer)
}

func (r request) write() {
	to, f := r.shard(), frame{kind: kindWrite, size: 200}
	switch designs[r.design].commit {
	case "none":
	case "fan":
		r.ask(f, 2, to, to+1)
	case "any":
		r.ask(f, 2, to, to+1, leader(((to-leader(0))/2+1)%*shards))
	default:
		r.ask(f, 1, to)
	}
}

// ask sends f to each peer, and waits for the first few replies.
func (r request) ask(f frame, replies int, peers ...int) {
	done := make(chan struct{}, len(peers))
	f.origin, f.design, f.urgent = r.self, r.design, r.urgent
	for _, peer := range peers {
		r.mu.Lock()
		r.lastID++
		f.id = r.lastID
		r.waiting[f.id] = done
		r.mu.Unlock()
		r.send(peer, f, nil)
	}
	for range replies {
		<-done
	}
}
