// Package route decides which process gets a call. In the manager, a Directory
// gives each machine a small, stable set of peers, and among them the partners that get
// its calls, by the weights of a Balancer. In each gateway and process, a
// Router keeps warm the connections that it will need, and picks one for each call.
//
// A Router belongs to one version, and every connection that it opens proves
// that version, so a call has no way to reach another.
package route

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/base/sleep"
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/transport/rpc"
)

// Service is the rpc service of every process.
const Service = "process"

const (
	// peerWaitTimeout is how long a call waits for a usable peer before it is refused, unless its module is awaited.
	peerWaitTimeout = 3 * time.Second
	// attempts is how many peers a call tries before it pauses.
	attempts = 4
)

// LocalAddress returns where a process listens for callers on its own machine.
func LocalAddress(process control.Incarnation) string {
	return fmt.Sprintf("@placewell-%016x", process)
}

// Config describes the owner of a Router.
type Config struct {
	Dialer  *rpc.Dialer
	Version control.Version
	Program *control.Program
	Machine string
	// Self is the process that owns the router, or 0 for a gateway.
	Self control.Incarnation
	// Changed, if set, is called when Connected or Silent may have changed. It
	// must not block.
	Changed func()
}

// Target is what a call needs.
type Target struct {
	// Method is control.Handler for a request that enters at a route.
	Route, Method, Module int
	Keyed                 bool
	Key                   string
	// Awaited, if set, is increased by the time for which the call waits for an awaited module. That is not a queue.
	Awaited *time.Duration
	// ForTask says that the call has no route because it is part of an attempt at a task.
	ForTask bool
	// Independent says that the module's last replica cannot be waiting for the call.
	Independent bool
	// Hurried makes the call end with ErrAwaited, where it would wait for an awaited module.
	Hurried bool
	// Overlapped says that the request waits for its claim while it is forwarded, so that a hop costs it no time.
	Overlapped bool
}

// Router sends calls to the processes of one version.
type Router struct {
	config       Config
	version      atomic.Uint64
	table        atomic.Pointer[table]
	keyFrequency []*keyFrequency // by module; nil unless it is keyed
	news         sleep.Bell      // rings when a waiting call should look again

	mu    sync.Mutex
	links map[control.Incarnation]*link
	// dropped holds the links that have lately left the peers.
	dropped  map[control.Incarnation]*link
	closed   bool
	steering *control.Steering
	// awaited holds the links that the first calls will use.
	awaited []*link

	turns    sync.Mutex
	nextTurn time.Time
}

// New returns a router that has no peers until Update.
func New(config Config) *Router {
	r := &Router{config: config, links: map[control.Incarnation]*link{}, dropped: map[control.Incarnation]*link{}}
	r.SetVersion(config.Version)
	r.keyFrequency = make([]*keyFrequency, len(config.Program.Modules))
	for i, m := range config.Program.Modules {
		if m.Keyed {
			r.keyFrequency[i] = new(keyFrequency)
		}
	}
	t := r.newTable(&control.Routes{}, &control.Peers{Early: true}, nil)
	r.follow(t)
	r.table.Store(t)
	return r
}

// SetVersion changes the version that new connections must prove, when a rollback has
// adopted the peers. Those that are open lead to the same processes, and so are kept.
func (r *Router) SetVersion(version control.Version) { r.version.Store(version) }

// Update replaces the routes and peers. Calls under way to a dropped peer finish.
func (r *Router) Update(routes *control.Routes, peers *control.Peers) {
	if routes == nil || peers == nil || len(peers.ByShape) != len(routes.Shapes) {
		return
	}
	r.mu.Lock()
	if !r.closed {
		r.rebuild(routes, peers)
	}
	r.mu.Unlock()
	r.announce()
}

// rebuild replaces the table. The caller holds mu.
func (r *Router) rebuild(routes *control.Routes, peers *control.Peers) {
	t := r.newTable(routes, peers, r.relink(routes, peers))
	r.follow(t)
	r.table.Store(t)
	r.meet(t)
	r.cover(t, leisure(peers))
	time.AfterFunc(settleTime, func() { r.settle(t, routes) })
}

// relink makes r.links match peers, and returns them by shape.
func (r *Router) relink(routes *control.Routes, peers *control.Peers) []pool {
	old := r.links
	r.links = map[control.Incarnation]*link{}
	byShape := make([]pool, len(peers.ByShape))
	for shape, list := range peers.ByShape {
		if !slices.ContainsFunc(routes.Shapes[shape].Modules, r.needs) {
			continue
		}
		for _, peer := range r.narrowed(list, routes.Shapes[shape]) {
			l := cmp.Or(old[peer.Incarnation], r.dropped[peer.Incarnation])
			delete(old, peer.Incarnation)
			delete(r.dropped, peer.Incarnation)
			if l == nil {
				l = r.newLink(peer)
			}
			r.links[peer.Incarnation] = l
			byShape[shape].links = append(byShape[shape].links, l)
			byShape[shape].local = byShape[shape].local || l.sameMachine
		}
	}
	for _, l := range old {
		r.drop(l)
	}
	return byShape
}

// needs reports whether the router's owner may ever send to a module.
func (r *Router) needs(module int) bool {
	return r.config.Self != 0 ||
		slices.ContainsFunc(r.config.Program.Routes, func(route control.Route) bool { return route.Module == module })
}

// Close drops every peer. Calls under way finish.
func (r *Router) Close() {
	r.Update(&control.Routes{}, &control.Peers{})
	r.mu.Lock()
	defer r.mu.Unlock()
	r.closed = true
	for _, l := range r.dropped {
		time.AfterFunc(r.turn(), l.retire) // A whole version closes in one instant.
	}
	clear(r.dropped)
}

// Connected reports whether every module that the owner may need can be reached,
// and the first calls need not wait for a handshake or go astray.
func (r *Router) Connected() bool {
	holders := r.table.Load().holders
	for module := range holders {
		if r.needs(module) && !slices.ContainsFunc(holders[module].links, func(l *link) bool { return l.usable() != nil }) {
			return false
		}
	}
	return r.met()
}

// Silent names the other machines that have stopped answering.
func (r *Router) Silent() []string {
	r.mu.Lock()
	defer r.mu.Unlock()
	var machines []string
	for _, l := range r.links {
		if l.silent.Load() && l.usable() == nil && !l.sameMachine {
			machines = append(machines, l.peer.Machine)
		}
	}
	slices.Sort(machines)
	return slices.Compact(machines)
}

// Do calls send with a connection to a process that should take the call. For as
// long as send returns a refusal it tries others, and then waits for better routes:
// a little, or until ctx ends if the module is awaited. It never calls send again after any other result.
func (r *Router) Do(ctx context.Context, target Target, send func(conn rpc.Coalescing, sameMachine bool) error) error {
	refusal := r.try(target, true, send)
	if !errors.Is(refusal, outcome.ErrRefused) {
		return refusal
	}
	giveUp := time.Now().Add(peerWaitTimeout)
	backoff := sleep.Backoff{First: time.Millisecond, Longest: 250 * time.Millisecond}
	var queued time.Duration
	for t := r.table.Load(); ; {
		news, before, began := r.news.Next(), t, time.Now()
		t = r.table.Load()
		if target.Hurried && t.awaits(target) {
			return ErrAwaited
		}
		// A replica that has just been listed has yet to be dialled, so the wait begins again.
		if t.awaits(target) || t.gained(before, target.Module) {
			giveUp = began.Add(peerWaitTimeout)
		} else if !began.Before(giveUp.Add(t.grace(target.Module))) {
			return refusal
		}
		for _, l := range t.holders[target.Module].links {
			l.hurry()
		}
		wanted := sleep.AtMost(ctx, backoff.Next(), news)
		if queued += time.Since(began); t.expects(target.Module) {
			queued = 0
		}
		if t.awaits(target) && target.Awaited != nil {
			*target.Awaited += time.Since(began)
		}
		if !wanted {
			return refusal
		}
		if refusal = r.try(target, false, send); !errors.Is(refusal, outcome.ErrRefused) {
			// A wait that ends in no call was an outage, which admitting fewer requests would not shorten.
			rpc.NoteQueued(ctx, queued)
			return refusal
		}
	}
}

// try makes one round of attempts, each on another peer. Only in the first may a peer decline a call that it could run.
func (r *Router) try(target Target, first bool, send func(rpc.Coalescing, bool) error) error {
	var buffer [attempts]*link
	var err error
	for tried := buffer[:0]; len(tried) < attempts; {
		l := r.pick(target, tried)
		if l == nil {
			break
		}
		tried = append(tried, l)
		if conn := l.usable(); conn != nil {
			if err = l.carry(target.Route, rpc.Coalescing{Conn: conn, Delay: r.table.Load().delay(target.Route), Declinable: first}, send); !errors.Is(err, outcome.ErrRefused) {
				return err
			}
		}
	}
	if err == nil {
		err = outcome.Refused("version %d has no reachable replica of module %s%s",
			r.version.Load(), r.config.Program.Modules[target.Module].Name, r.unreachable(target.Module))
	}
	return err
}

// unreachable names the first few replicas of a module that do not answer, as the end of a sentence.
func (r *Router) unreachable(module int) string {
	var addresses []string
	for _, l := range r.table.Load().holders[module].links {
		if l.silent.Load() && len(addresses) < attempts {
			addresses = append(addresses, l.peer.Address)
		}
	}
	if len(addresses) == 0 {
		return ""
	}
	return "; there is no answer from " + strings.Join(addresses, ", ")
}

// announce wakes waiting calls and tells the owner that something changed.
func (r *Router) announce() {
	r.news.Ring()
	r.tellOwner()
}

func (r *Router) tellOwner() {
	if r.config.Changed != nil {
		r.config.Changed()
	}
}
