package audit

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/placewell/placewell/e2e/audit/wire"
)

// usesOfAKey bounds each record's history. The key's rank then passes to a new record.
const usesOfAKey = 200

// Load sends requests at a fixed rate, however slowly they are answered.
type Load struct {
	*Recorder
	// Gateways is what a balancer would have in rotation.
	Gateways atomic.Pointer[[]string]
	// Phones turns on the use of each record's second list.
	Phones atomic.Bool

	random *rand.Rand
	ranks  *rand.Zipf
	uses   map[string]int
}

// NewLoad returns a load whose orders follow from the seed.
func NewLoad(seed uint64, gateways []string) *Load {
	l := &Load{Recorder: NewRecorder(), random: rand.New(rand.NewPCG(seed, 0)), uses: map[string]int{}}
	l.ranks = rand.NewZipf(l.random, 1.2, 1, 300)
	l.Gateways.Store(&gateways)
	return l
}

// Gateway picks one that is in rotation.
func (l *Load) Gateway() string {
	gateways := *l.Gateways.Load()
	return gateways[rand.N(len(gateways))]
}

// Request returns a request with no key and no credential.
func (l *Load) Request(order wire.Order) Attempt {
	order.ID = l.newName()
	return Attempt{Order: order}
}

// Run sends until ctx ends, and returns when every request has.
func (l *Load) Run(ctx context.Context, perSecond int) {
	var requests sync.WaitGroup
	defer requests.Wait()
	ticks := time.Tick(time.Second / time.Duration(perSecond))
	for ; ctx.Err() == nil; <-ticks {
		request, followUp := l.draw(), l.random.IntN(20)
		requests.Go(func() { l.converse(ctx, request, followUp) })
	}
}

func (l *Load) draw() Attempt {
	ops := []string{wire.Append, wire.Append, wire.Append, wire.Append, wire.List, wire.List, wire.Put, wire.Put, wire.Get, wire.Get, wire.Get, wire.Delete}
	order := wire.Order{Op: ops[l.random.IntN(len(ops))], Hops: l.random.IntN(3), Fail: l.random.IntN(100) == 0}
	family := fmt.Sprint("list", l.ranks.Uint64())
	if order.Op == wire.Append || order.Op == wire.List {
		order.Phone = l.Phones.Load() && l.random.IntN(2) == 0
		if l.random.IntN(10) == 0 {
			order.Sleep = 2 * time.Second
		}
	} else {
		l.With(func(h *History) { family = fmt.Sprint("register", l.ranks.Uint64(), "-", len(h.Losses)) })
	}
	order.Key = fmt.Sprint(family, "-", l.uses[family]/usesOfAKey)
	l.uses[family]++
	request := l.Request(order)
	request.Keyed = l.random.IntN(2) == 0
	request.Caller, request.CallerIn = "user="+order.Key+request.Order.ID, wire.CredentialHeaders[l.random.IntN(len(wire.CredentialHeaders))]
	return request
}

// converse sends a request as a careful client would. Some keys are then used again, by
// their owners or by others, as followUp says.
func (l *Load) converse(ctx context.Context, request Attempt, followUp int) {
	role := first
	if request.Keyed && followUp == 0 {
		var other sync.WaitGroup
		defer other.Wait()
		role = twin
		same := request
		other.Go(func() { l.Send(same, twin, l.Gateway()) })
	}
	got := l.Send(request, role, l.Gateway())
	for pause := 100 * time.Millisecond; request.Keyed && !got.final() && pause < 10*time.Second && ctx.Err() == nil; pause *= 3 {
		time.Sleep(pause)
		got = l.Send(request, retry, l.Gateway())
	}
	if !request.Keyed || !got.final() {
		return
	}
	switch followUp {
	case 1, 2, 3:
		l.Send(request, retry, l.Gateway())
	case 4:
		request.Caller = "user=other"
		l.Send(request, stranger, l.Gateway())
	case 5:
		request.Caller = ""
		l.Send(request, stranger, l.Gateway())
	}
}
