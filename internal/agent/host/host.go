// Package host starts and stops the modules of one process while it runs.
//
// Each module that holds memory has one goroutine, which takes it through its
// life: open, serve, drain, close, free. All state is under one lock, and
// reconcile decides after every change what may start. A module whose size is not
// known opens alone, since it is measured by the growth of the whole heap, unless
// the planner asks only what all the modules hold together. A stopping module holds up no other: it is reported as busy until its memory is
// free, and the planner counts that memory.
package host

import (
	"cmp"
	"context"
	"fmt"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/placewell/placewell/internal/base/garbage"
	"github.com/placewell/placewell/internal/base/sleep"
	"github.com/placewell/placewell/internal/cluster/control"
)

// The pause before a module that failed to open is tried again doubles between
// these bounds.
const (
	firstRetry = time.Second
	lastRetry  = 30 * time.Second
)

// settleTime is how long a starting version's modules stay the same before they are
// taken to be its last.
const settleTime = 300 * time.Millisecond

// Config is what a Host needs from its agent.
type Config struct {
	Modules []control.Module
	// Resumable lists the modules that stay open in a standby.
	Resumable []int
	// Draining is done once the version takes no new requests.
	Draining context.Context
	// Open fills in a replica. Its ctx ends if the module is no longer wanted
	// before Open returns, and otherwise after the replica's calls have drained.
	Open func(ctx context.Context, module int, r *Replica) error
	// Started is told when a replica takes calls, and must not block. Close is told when it has drained.
	Started, Close func(module int, r *Replica)
	// Drain, if set, waits for the work that did not Enter a replica, once
	// Host.Replica no longer returns it.
	Drain func(module int)
	// OwnsProcess lets the host change the settings of Go's runtime, such as GOMAXPROCS.
	OwnsProcess bool
	// PaceHeap, if set, paces the steps in which such a host takes and frees its modules' memory.
	PaceHeap garbage.Pacer
	// Changed is called, without the lock, when Status may have changed.
	Changed func()
}

// Host runs modules.
type Host struct {
	config  Config
	serving []atomic.Pointer[Replica]
	held    []atomic.Bool

	mu      sync.Mutex
	modules []module
	order   []int // the wanted modules
	// heap is what they are likely to hold. Once a module has stopped the heap has holes, and
	// nobody can tell which pages the next will use.
	heap  int64
	holes bool
	// together is the slot's Together. Weighed is what the modules hold, or 0, and emptyHeap what the process held without any.
	together  bool
	weighed   int64
	emptyHeap func() int64
	// gentle is done once the process may be serving.
	gentle context.Context
	hurry  context.CancelFunc
	// stopTouching is set while every wanted module runs, and no other.
	stopTouching context.CancelFunc
	// stopReleasing is set once a standby has closed its modules, until it wakes.
	stopReleasing context.CancelFunc
	lives         sync.WaitGroup
	// asleep keeps the modules that cannot resume closed. It is set only while standby is.
	standby, asleep bool
	// openWithin, if set, is how long a module may take to open before it counts as down.
	openWithin time.Duration
	// stopped is set by Stop, which frees the memory of all modules together.
	stopped atomic.Bool
	// measuring is held while a module is measured, and shared while one is closed.
	measuring sync.RWMutex
}

type phase uint8

const (
	absent phase = iota
	opening
	running
	stopping
)

type module struct {
	phase  phase
	wanted bool
	// dismiss ends the present life.
	dismiss context.CancelFunc
	ending  context.Context
	// size is 0 until it is measured or told.
	size int64
	// measuring is set while it opens alone, and together if it opened beside others with no size.
	measuring, together bool
	startTime           time.Duration

	// down is set if the version goes on without the module, until that opens.
	down bool
	// stuck is set once the module has been too slow to close for a standby.
	stuck bool
	// close is set from when a replica begins to drain until its life ends. It runs Close once, and waits for that.
	close    func()
	draining bool

	problem error
	retry   time.Duration
	resting *time.Timer
}

// New returns a host that runs nothing.
func New(config Config) *Host {
	if config.PaceHeap == nil {
		config.PaceHeap = func(context.Context, int64) {}
	}
	n := len(config.Modules)
	h := &Host{config: config, serving: make([]atomic.Pointer[Replica], n), held: make([]atomic.Bool, n), modules: make([]module, n)}
	h.emptyHeap = sync.OnceValue(func() int64 { return liveHeap(1) })
	h.gentle, h.hurry = context.WithCancel(context.Background())
	return h
}

// Replica returns the replica of a module that takes calls, or nil.
func (h *Host) Replica(module int) *Replica { return h.serving[module].Load() }

// Holds reports whether a replica of a module is opening, open or closing.
func (h *Host) Holds(module int) bool { return h.held[module].Load() }

// Ending returns the Ending of the module's latest replica, which may still be
// opening. It is never done for a module that has had none.
func (h *Host) Ending(module int) context.Context {
	h.mu.Lock()
	defer h.mu.Unlock()
	return cmp.Or(h.modules[module].ending, context.Background())
}

// Want makes the host run the slot's modules, and no others. Until gentle has
// once been false, it prepares their memory at an even pace.
func (h *Host) Want(slot control.Slot, gentle bool) {
	if !gentle {
		h.hurry()
	}
	h.change(func() {
		h.order, h.heap, h.together = nil, slot.Heap, slot.Together
		for i, index := range slot.Modules {
			if index < 0 || index >= len(h.modules) {
				continue
			}
			h.order = append(h.order, index)
			if m := &h.modules[index]; m.size == 0 && i < len(slot.Sizes) {
				m.size = slot.Sizes[i]
			}
		}
		for index := range h.modules {
			m := &h.modules[index]
			m.wanted = slices.Contains(h.order, index)
			if !m.wanted || m.unmeasured() && !h.together {
				h.dismiss(index)
			}
		}
	})
}

// dismiss ends a module's present life, and forgets its failures. No call enters it afterwards.
func (h *Host) dismiss(index int) {
	m := &h.modules[index]
	if m.resting != nil {
		m.resting.Stop()
	}
	m.problem, m.retry, m.resting, m.down = nil, 0, nil, false
	if m.phase != absent {
		m.phase, h.holes = stopping, true
		h.serving[index].Store(nil)
		m.dismiss()
	}
}

// Stop stops every module, and waits until they have closed and their memory is free.
func (h *Host) Stop() {
	h.stopped.Store(true)
	h.Want(control.Slot{}, false)
	h.lives.Wait()
	if h.config.OwnsProcess {
		// An exit would free it too, but in one burst that the node cannot slow down.
		garbage.Release(context.Background(), h.config.PaceHeap)
	} else {
		debug.FreeOSMemory()
	}
}

// Status fills in what runs, what is busy, and why a module did not start.
//
// A module that is down, or closed for a standby, is listed as running. So it keeps its place in the
// plan, and its process keeps its connections and the work of its other modules. Its own calls are refused.
func (h *Host) Status() (status control.ProcessStatus) {
	h.mu.Lock()
	defer h.mu.Unlock()
	status.Heap = h.weighed
	for index, m := range h.modules {
		name := h.config.Modules[index].Name
		listed := control.ModuleStatus{Module: index, Memory: m.size, StartTime: m.startTime, Unmeasured: m.unmeasured()}
		switch {
		case m.down:
			listed.Down = fmt.Sprintf("module %s does not open: %v", name, m.problem)
			status.Running = append(status.Running, listed)
		case m.phase == running, m.wanted && h.standby && !h.resumes(index):
			status.Running = append(status.Running, listed)
		case m.phase != absent:
			status.Busy = append(status.Busy, index)
		}
		if m.stuck {
			status.Unadoptable = fmt.Sprintf("module %s has not closed after %v", name, closeWithin)
		}
		// A problem would get the version dropped, so one that is about to be excused is not reported.
		if m.problem != nil && !m.down && h.openWithin == 0 && status.Problem == "" {
			status.Problem = fmt.Sprintf("module %s did not start: %v", name, m.problem)
		}
	}
	return status
}

func (h *Host) change(edit func()) {
	h.mu.Lock()
	edit()
	h.reconcile()
	h.prepare()
	h.release()
	h.mu.Unlock()
	h.config.Changed()
}

func (h *Host) reconcile() {
	if slices.ContainsFunc(h.modules, func(m module) bool { return m.measuring }) {
		return
	}
	unmeasured := -1
	for _, index := range h.order {
		switch m := &h.modules[index]; {
		case m.phase != absent || m.resting != nil || h.asleep && !h.resumes(index):
		case m.size > 0 || m.down || h.together:
			h.start(index)
		case unmeasured < 0:
			unmeasured = index
		}
	}
	if unmeasured >= 0 && !slices.ContainsFunc(h.modules, func(m module) bool { return m.phase == opening && !m.down }) {
		h.modules[unmeasured].measuring = true
		h.start(unmeasured)
	}
}

func (h *Host) start(index int) {
	m := &h.modules[index]
	wanted, dismiss := context.WithCancel(context.Background())
	m.phase, m.dismiss, m.together = opening, dismiss, h.together && !m.measuring
	measure, together := m.measuring, m.together
	h.lives.Go(func() {
		defer dismiss()
		if together {
			h.emptyHeap()
		}
		err := h.live(wanted, index, measure)
		if !h.freesTogether() {
			debug.FreeOSMemory()
		}
		h.change(func() {
			if err != nil && m.phase != stopping {
				m.down = m.down || h.openWithin > 0 && m.problem != nil // one failure may be chance
				m.problem, m.retry = err, min(max(2*m.retry, firstRetry), lastRetry)
				m.resting = time.AfterFunc(m.retry, func() { h.change(func() { m.resting = nil }) })
			}
			m.phase, m.measuring, m.stuck = absent, false, false
		})
	})
}

// prepare weighs the heap, and touches the room for garbage once a version that awaits its cut has all
// its modules. Modules come in several groups, each of which moves that room, so it
// waits until the last seems to be over, and gives up if another begins.
func (h *Host) prepare() {
	whole := len(h.order) > 0 && !slices.ContainsFunc(h.modules, func(m module) bool {
		return m.wanted != (m.phase == running || m.down) || m.phase == stopping
	})
	switch {
	case !whole && h.stopTouching != nil:
		h.stopTouching()
		h.stopTouching, h.weighed = nil, 0
	case whole && h.stopTouching == nil:
		var ctx context.Context
		ctx, h.stopTouching = context.WithCancel(h.gentle)
		h.lives.Go(func() {
			if h.weigh(ctx); sleep.For(ctx, settleTime) {
				garbage.Touch(ctx)
			}
		})
	}
}

// live runs one replica until it is no longer wanted. Once it has returned,
// nothing here refers to the replica.
func (h *Host) live(wanted context.Context, index int, measure bool) error {
	life, end := context.WithCancel(context.Background())
	defer end()
	r := newReplica(h.config.Draining)
	defer r.stop()
	defer r.noteClosed()
	h.held[index].Store(true)
	defer h.held[index].Store(false)
	h.mu.Lock()
	h.modules[index].ending = r.Ending
	var heap int64
	for _, wanted := range h.order {
		heap += h.modules[wanted].size
	}
	likely, holes := h.heap, h.holes
	h.mu.Unlock()
	if h.config.OwnsProcess {
		if garbage.Expect(max(heap, likely)); !holes {
			garbage.Prefault(h.gentle, likely, h.config.PaceHeap)
		}
	}
	abandon := context.AfterFunc(wanted, end)
	cost, err := h.openInTime(index, measure, func() error { return h.config.Open(life, index, r) })
	if err != nil {
		return err
	}
	if abandon() {
		h.change(func() {
			m := &h.modules[index]
			if m.phase == opening {
				m.phase = running
				h.serving[index].Store(r)
				h.config.Started(index, r)
			}
			if m.measuring {
				m.size = cost.memory
			}
			m.measuring, m.startTime, m.problem, m.retry, m.down = false, cost.time, nil, 0, false
		})
		<-wanted.Done()
	}
	closeOnce := once(func() {
		h.measuring.RLock()
		defer h.measuring.RUnlock()
		end()
		h.config.Close(index, r)
	})
	h.noteClosing(index, closeOnce, true)
	defer h.noteClosing(index, nil, false)
	r.drain()
	if h.config.Drain != nil {
		h.config.Drain(index)
	}
	h.noteClosing(index, closeOnce, false)
	closeOnce()
	return nil
}
