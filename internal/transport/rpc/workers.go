package rpc

import (
	"runtime"
	"sync"

	"github.com/placewell/placewell/internal/base/processor"
)

const (
	maxIdleWorkers = 256
	// readyPerCore is how many calls may wait for each processor in Go's scheduler.
	readyPerCore = 32
)

// workers runs calls on goroutines whose stacks have grown already. The one that
// rested last is used first, since the collector shrinks the stacks of the rest.
//
// Any number of calls may run, so calls that wait on each other go on. But only a
// few may be waiting for their first turn on a processor, and the rest stay in the
// backlog. Otherwise a saturated process would put seconds of new work ahead of
// its readers: pings would go unanswered, and calls half done would not finish.
type workers struct {
	mu       sync.Mutex
	users    int
	idle     []chan *served
	ready    int // calls given to a worker that has yet to begin
	maxReady int
	backlog  []*served
	refill   bool // a goroutine is on its way to the backlog
}

func (w *workers) run(k *served) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.ready < w.maxReady && len(w.backlog) == 0 {
		w.assign(k)
	} else {
		w.backlog = append(w.backlog, k)
	}
}

// assign is called with mu held.
func (w *workers) assign(k *served) {
	w.ready++
	if last := len(w.idle) - 1; last >= 0 {
		w.idle[last] <- k
		w.idle = w.idle[:last]
	} else {
		go w.work(k)
	}
}

func (w *workers) work(k *served) {
	next := make(chan *served, 1)
	for ; k != nil; k = <-next {
		w.begin()
		k.session.serve(k)
		if !w.rest(next) {
			return
		}
	}
}

func (w *workers) begin() {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.ready--; len(w.backlog) > 0 && w.ready <= w.maxReady/2 && !w.refill {
		w.refill = true
		go w.takeBacklog()
	}
}

func (w *workers) takeBacklog() {
	runtime.Gosched() // goes behind everything else that is ready
	w.mu.Lock()
	defer w.mu.Unlock()
	for w.refill = false; len(w.backlog) > 0 && w.ready < w.maxReady; w.backlog = w.backlog[1:] {
		w.assign(w.backlog[0])
		w.backlog[0] = nil
	}
}

func (w *workers) rest(next chan *served) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.users == 0 || len(w.idle) >= maxIdleWorkers {
		return false
	}
	w.idle = append(w.idle, next)
	return true
}

// use counts connections. Without any, the workers exit.
func (w *workers) use(delta int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.maxReady = readyPerCore * processor.Allowed()
	if w.users += delta; w.users == 0 {
		for _, next := range w.idle {
			close(next)
		}
		w.idle = nil
	}
}
