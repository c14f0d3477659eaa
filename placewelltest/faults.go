package placewelltest

import (
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/cluster/control"
)

// Named is a placewell.Contract of any types.
type Named interface{ Name() string }

// RefuseNext makes the next call of a method fail with ErrRefused, without
// running, in any layout. Faults for one method queue up in order.
func (p *Program) RefuseNext(method Named) {
	p.t.Helper()
	p.queue(method, refusal)
}

// LoseNextReply makes the next call of a method run, and then fail with ErrUnknown.
func (p *Program) LoseNextReply(method Named) {
	p.t.Helper()
	p.queue(method, lostReply)
}

// Heal ends all faults, so that the test can check what they left behind.
func (p *Program) Heal() { p.faults.setShares(0, 0) }

func (p *Program) queue(method Named, kind fault) {
	p.t.Helper()
	f := p.faults
	index := slices.IndexFunc(f.methods, func(m control.Method) bool { return m.Name == method.Name() })
	if index < 0 {
		p.t.Fatalf("placewelltest: no module or fake binds %s", method.Name())
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.queued[index] = append(f.queued[index], kind)
	f.armed.Store(true)
}

type fault int

const (
	none fault = iota
	refusal
	lostReply
)

type faults struct {
	methods []control.Method
	// armed spares calls the lock while there are no faults.
	armed atomic.Bool

	mu                    sync.Mutex
	queued                map[int][]fault
	refusals, lostReplies float64
	random                *rand.Rand
}

func newFaults(methods []control.Method, seed uint64) *faults {
	return &faults{methods: methods, queued: map[int][]fault{}, random: rand.New(rand.NewPCG(seed, 1))}
}

// setShares also drops the queued faults.
func (f *faults) setShares(refusals, lostReplies float64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	clear(f.queued)
	f.refusals, f.lostReplies = refusals, lostReplies
	f.armed.Store(refusals+lostReplies > 0)
}

// divert sends a call that may meet a fault through intercept, local or not.
func (f *faults) divert(method int) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return len(f.queued[method]) > 0 || f.refusals+f.lostReplies > 0
}

func (f *faults) intercept(method int, send func() error) error {
	switch f.next(method) {
	case refusal:
		return outcome.Refused("the test refused a call of %s", f.methods[method].Name)
	case lostReply:
		if err := send(); errors.Is(err, outcome.ErrRefused) {
			return err
		}
		return outcome.Unknown("the test lost the reply of %s", f.methods[method].Name)
	}
	return send()
}

func (f *faults) next(method int) fault {
	if !f.armed.Load() {
		return none
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if queue := f.queued[method]; len(queue) > 0 {
		f.queued[method] = queue[1:]
		return queue[0]
	}
	switch draw := f.random.Float64(); {
	case draw < f.refusals:
		return refusal
	case draw < f.refusals+f.lostReplies:
		return lostReply
	}
	return none
}
