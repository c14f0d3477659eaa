// Package supervisor makes a machine's processes match its orders: it fetches
// each version's binary, runs one process for each slot, restarts what crashes,
// and passes orders and the lease down and statuses up.
//
// One mutex guards all of its state. Each version has a goroutine that fetches
// its binary, and each slot one that runs its process. One more throttles a version
// while it starts or exits, and one keeps the reserve of memory. None does I/O while
// it holds the mutex.
package supervisor

import (
	"context"
	"maps"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/placewell/placewell/internal/base/clock"
	"github.com/placewell/placewell/internal/base/redact"
	"github.com/placewell/placewell/internal/base/release"
	"github.com/placewell/placewell/internal/base/sleep"
	"github.com/placewell/placewell/internal/cluster/blob"
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/cluster/lease"
	"github.com/placewell/placewell/internal/cluster/notice"
	"github.com/placewell/placewell/internal/cluster/testimony"
	"github.com/placewell/placewell/internal/gateway/overload"
	"github.com/placewell/placewell/internal/node/logbook"
	"github.com/placewell/placewell/internal/node/supervisor/budget"
	"github.com/placewell/placewell/internal/node/supervisor/reserve"
	"github.com/placewell/placewell/internal/transport/pki"
	"github.com/placewell/placewell/internal/transport/rpc"
)

// Config describes the machine.
type Config struct {
	Machine control.Machine
	// Listen is the node's own HOST:PORT. Processes take the ports after it.
	Listen string
	Dialer *rpc.Dialer
	Blobs  *blob.Store
	Logs   *logbook.Book
	// Locks are for its processes to inherit. It may be nil.
	Locks *Locks
	// Copies is from copied.NewFile, and is for its processes to inherit. It may be nil.
	Copies *os.File
	// Credential is the one that processes are given.
	Credential *pki.Credential
	// Queueing returns what the gateway's requests have shown since its last call.
	Queueing func() overload.Reading
	// Witness is that of its processes' servers, as in rpc.Server.
	Witness func(context.Context, rpc.OperatorCall) error
	// NoReserve leaves the memory that a rollout needs free between rollouts.
	NoReserve bool
	// Notices is the node's, or nil.
	Notices *notice.Board
	// Changed is called when Status may have changed. It must not block.
	Changed func()
}

// Supervisor runs the processes of one machine.
type Supervisor struct {
	// Witnesses has every process that runs.
	Witnesses testimony.Panel

	config  Config
	running sync.WaitGroup
	meter   func() time.Duration
	// closeTimeout is the time that a process has to settle and close. Tests change it, and hostMemory.
	closeTimeout time.Duration
	hostMemory   func() (hostMemory, error)
	// usesIdleClass is set if background processes may be put in that class of the kernel's scheduler.
	usesIdleClass bool
	// changed wakes the throttle, so that no process works unseen while it stops others.
	changed chan struct{}
	budget  *budget.Budget
	// called is set when a process that serves reports calls, until the budget has seen that.
	called      atomic.Bool
	reserve     *reserve.Keeper
	freeReserve context.CancelFunc

	mu       sync.Mutex
	orders   control.Orders
	rights   lease.Rights
	versions map[control.Version]*version
	profiles map[control.Version]*control.Profile
	// cut wakes the supervisor at the instant of a logged cut. It is nil before the first.
	cut *time.Timer
	// exitedCPU is what the processes that have exited used.
	exitedCPU time.Duration
	// charged is the CPU time up to which each background process has been charged to the budget.
	charged    map[*process]time.Duration
	throttling bool
	closed     bool
	// doubting is the last argument of Doubt.
	doubting bool
}

type version struct {
	// These four are read without the mutex. Number changes if a rollback adopts the version.
	number         atomic.Uint64
	longestRequest time.Duration
	library        release.Number
	// lock is given to its processes, unless it is nil.
	lock *os.File

	code     control.Code
	settings *redact.Settings
	orders   control.VersionOrders
	// binary is the executable's path, once it is here.
	binary  string
	problem string
	// newSources holds a token when the fetch should try again at once.
	newSources chan struct{}
	slots      map[string]*slot
	// leavingSince is when it became a standby, or was retired if that is set. Otherwise it is zero.
	leavingSince time.Time
	retired      bool
	ctx          context.Context // ends when the version is no longer wanted
	drop         context.CancelCauseFunc
	// ordered ends when the version has left the orders, and so has no request in flight
	// anywhere. It outlasts ctx if the supervisor is closed.
	ordered context.Context
	unorder context.CancelFunc
	// inTheWay is closed if the version has left the orders, and another waits for its place.
	// Once unleased has ended, which is when it can soon write nothing, it then has grace to exit.
	inTheWay chan struct{}
	grace    time.Duration
	unleased context.Context
	unlease  context.CancelFunc
}

// New returns a supervisor with no orders.
func New(config Config) *Supervisor {
	s := &Supervisor{
		config: config, closeTimeout: control.StopTimeout, hostMemory: readHostMemory, changed: make(chan struct{}, 1),
		versions: map[control.Version]*version{}, profiles: map[control.Version]*control.Profile{},
		usesIdleClass: canLeaveIdle(),
	}
	s.meter = cpuMeter(config.Machine.Cores, s.ownCPU)
	s.budget = s.newBudget()
	config.Blobs.Budget, config.Blobs.Cache = s.budget, true
	s.keepReserve()
	return s
}

// Apply replaces the orders, which must be whole.
func (s *Supervisor) Apply(orders control.Orders) {
	s.change(func() { s.orders = orders })
}

// SetRights hands a renewed lease to the processes.
func (s *Supervisor) SetRights(rights lease.Rights) {
	s.change(func() { s.rights = rights })
}

// Close stops every process, and returns when they have finished their requests and
// exited. They need orders and the lease until then.
func (s *Supervisor) Close() {
	s.change(func() { s.closed = true })
	s.freeReserve()
	s.running.Wait()
}

// change runs edit under the mutex, and then acts on the new state.
func (s *Supervisor) change(edit func()) {
	s.mu.Lock()
	edit()
	s.reconcile()
	s.budget.SetUrgent(s.urgent())
	if len(s.background().all) > 0 && !s.throttling {
		s.throttling = true
		s.running.Go(s.throttle)
	}
	s.mu.Unlock()
	sleep.Wake(s.changed)
	s.config.Changed()
}

func (s *Supervisor) reconcile() {
	var why error
	if len(s.orders.Versions) > 0 && !s.closed {
		why = errRetired
	}
	for _, orders := range s.orders.Versions {
		s.adopt(orders)
	}
	for number, v := range s.versions {
		if s.orders.Find(number).Version == 0 {
			v.unorder()
			s.noteUnleased(v)
		}
		if s.closed || v.ordered.Err() != nil {
			v.drop(why)
			if len(v.slots) == 0 {
				delete(s.versions, number)
			}
		}
	}
	for _, orders := range s.orders.Versions {
		v := s.versions[orders.Version]
		if v != nil && v.ctx.Err() != nil && len(v.slots) == 0 { // wanted again, and its old processes have gone
			delete(s.versions, orders.Version)
			v = nil
		}
		switch {
		case v != nil || s.closed || orders.Release == nil:
		case s.hasRoom():
			v = s.addVersion(orders)
		default:
			s.makeRoom()
		}
		if v != nil && v.ordered.Err() == nil {
			if !slices.Equal(v.orders.Sources, orders.Sources) && len(v.newSources) == 0 {
				v.newSources <- struct{}{}
			}
			if orders.Wake != v.orders.Wake {
				s.reserve.Expect()
			}
			v.orders = orders
			s.reconcileSlots(v)
			s.beginReplacements(v)
			s.handOver(v)
		}
	}
	// A process that is stopping may have requests to finish for as long as their timeouts,
	// so it needs the lease, its peers and the shard map like any other.
	for _, v := range s.versions {
		s.noteLeaving(v)
		for _, sl := range v.slots {
			for _, p := range sl.processes() {
				p.order(s.withYield(s.processOrders(v, sl), sl, p))
			}
		}
	}
}

func (s *Supervisor) addVersion(orders control.VersionOrders) *version {
	v := &version{
		longestRequest: orders.Release.Program.LongestTimeout(),
		library:        orders.Release.Program.Release,
		code:           orders.Release.Program.Code,
		settings:       redact.ParseSettings(orders.Release.Config, orders.Release.Program.Settings...),
		lock:           s.config.Locks.of(&orders.Release.Program),
		orders:         orders, slots: map[string]*slot{}, newSources: make(chan struct{}, 1), inTheWay: make(chan struct{}),
	}
	v.number.Store(orders.Version)
	v.ordered, v.unorder = context.WithCancel(context.Background())
	v.unleased, v.unlease = context.WithCancel(context.Background())
	v.ctx, v.drop = context.WithCancelCause(context.Background())
	s.versions[orders.Version] = v
	s.running.Go(func() { s.fetch(v, orders.Release.Binary) })
	return v
}

func (s *Supervisor) reconcileSlots(v *version) {
	var why error
	if s.startsBesideAnother(v) {
		why = errRetired
	}
	for name, sl := range v.slots {
		if !slices.ContainsFunc(v.orders.Slots, func(wanted control.Slot) bool { return wanted.Name == name }) {
			sl.drop(why)
		}
	}
	if v.binary == "" || v.ctx.Err() != nil {
		return
	}
	for _, wanted := range v.orders.Slots {
		wanted = s.withoutUnlabelled(&v.orders.Release.Program, wanted)
		sl := v.slots[wanted.Name]
		if sl == nil {
			sl = s.addSlot(v, wanted.Name)
		}
		if !slices.Equal(sl.wanted.Modules, wanted.Modules) {
			s.reserve.Expect()
			sleep.Wake(sl.reassigned)
		}
		sl.wanted = wanted
	}
}

// processOrders returns the part of the node's orders that concerns one slot.
func (s *Supervisor) processOrders(v *version, sl *slot) control.ProcessOrders {
	own, slot := v.orders, sl.wanted
	own.Slots, own.Sources, own.Replace, own.Stage = []control.Slot{slot}, nil, nil, s.stage(v)
	if len(v.orders.Slots) == 0 || slot.Name != v.orders.Slots[0].Name {
		own.Sweep = nil
	}
	own.SweepIn = nil
	for _, each := range v.orders.SweepIn {
		if each.Slot == slot.Name {
			own.Sweep = append(slices.Clip(own.Sweep), each.Sweep)
		}
	}
	if s.closed && own.Peers != nil && len(own.Peers.Awaited) > 0 { // A module that returns with this node cannot be waited for by its processes.
		peers := *own.Peers
		peers.Awaited, own.Peers = nil, &peers
	}
	orders := s.orders
	orders.Sequence, orders.Versions, orders.Copied = 0, []control.VersionOrders{own}, control.CopiedTables{}
	return control.ProcessOrders{
		Orders: orders, LeasedUntil: s.leasedUntil(v, sl), ServesUntil: servesUntil(s.rights, own), Credential: s.config.Credential.Encode(),
	}
}

// stage returns the stage that a version's processes are told. The manager says Serving
// once the cut is logged, which is ahead of its instant, while gateways still admit to
// the older version. Processes start writing and background work when they are told, so
// they hear only once the node's own rights prove that the instant has passed.
//
// A node that was away gets its lease back before its orders. So the rights also overrule
// orders that would let a replaced version work again.
func (s *Supervisor) stage(v *version) control.Stage {
	now := clock.Now()
	switch {
	case v.orders.Version == s.rights.Standby:
		return control.Standby
	case v.orders.Stage != control.Starting && s.rights.Closed(v.orders.Version, now):
		return max(v.orders.Stage, control.Draining)
	case v.orders.Stage != control.Serving || s.rights.Begun(v.orders.Version, now):
		return v.orders.Stage
	}
	if wait := s.rights.Newer.From.Sub(now); wait > 0 {
		if s.cut != nil {
			s.cut.Stop()
		}
		s.cut = time.AfterFunc(wait, func() { s.change(func() {}) })
	}
	return control.Starting
}

// Status returns the state of each version, oldest first, apart from what only
// the gateway knows.
func (s *Supervisor) Status() []control.VersionStatus {
	s.mu.Lock()
	defer s.mu.Unlock()
	var statuses []control.VersionStatus
	for _, number := range slices.Sorted(maps.Keys(s.versions)) {
		v := s.versions[number]
		status := control.VersionStatus{Version: number, HasBinary: v.binary != "", Problem: v.problem}
		status.Quiet, status.Asleep = v.orders.Settle, v.orders.Stage == control.Standby
		if v.ordered.Err() == nil {
			status.Round = v.orders.Round
		}
		for _, name := range slices.Sorted(maps.Keys(v.slots)) {
			quiet, stirred := v.slots[name].quiet(v)
			status.Quiet, status.Stirred = status.Quiet && quiet, status.Stirred || stirred
			status.Asleep = status.Asleep && !slices.ContainsFunc(v.slots[name].processes(), func(p *process) bool { return !p.reported().Asleep })
			status.Processes = append(status.Processes, s.slotStatus(v.slots[name]))
		}
		statuses = append(statuses, status)
	}
	return statuses
}

// TakeProfiles returns what the processes have reported since the last call.
func (s *Supervisor) TakeProfiles() []control.Profile {
	s.mu.Lock()
	defer s.mu.Unlock()
	var profiles []control.Profile
	for _, p := range s.profiles {
		profiles = append(profiles, *p)
	}
	clear(s.profiles)
	return profiles
}

func (s *Supervisor) addProfile(version control.Version, p control.Profile) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.orders.Find(version).Stage != control.Starting {
		s.called.Store(true)
	}
	if sum := s.profiles[version]; sum != nil {
		p.Edges, p.Costs = append(sum.Edges, p.Edges...), append(sum.Costs, p.Costs...)
		p.Times, p.Signals = append(sum.Times, p.Times...), append(sum.Signals, p.Signals...)
		p.NoStore = p.NoStore || sum.NoStore
	}
	p.Version = version
	s.profiles[version] = &p
}
