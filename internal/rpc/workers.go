package rpc

import "sync"

const maxIdleWorkers = 256

// workers runs calls on goroutines whose stacks have grown already. The one that
// rested last is used first, since the collector shrinks the stacks of the rest.
// There is always a worker for a call, so calls that wait on each other go on.
type workers struct {
	mu    sync.Mutex
	idle  []chan *served
	users int
}

func (w *workers) run(k *served) {
	w.mu.Lock()
	last := len(w.idle) - 1
	if last < 0 {
		w.mu.Unlock()
		go w.work(k)
		return
	}
	next := w.idle[last]
	w.idle = w.idle[:last]
	w.mu.Unlock()
	next <- k
}

func (w *workers) work(k *served) {
	next := make(chan *served, 1)
	for ; k != nil; k = <-next {
		k.session.serve(k)
		if !w.rest(next) {
			return
		}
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
	if w.users += delta; w.users == 0 {
		for _, next := range w.idle {
			close(next)
		}
		w.idle = nil
	}
}
