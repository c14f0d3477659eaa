package audit

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/placewell/placewell/e2e/audit/wire"
)

// A key's rank passes to a new record at either of these limits. The search for a
// register's order takes time exponential in its operations that are unanswered at once.
const (
	usesOfAKey           = 200
	unansweredOnRegister = 8
)

// record is the key that a rank has at present.
type record struct {
	generation, uses int
	unanswered       atomic.Int32
}

// Load sends requests at a fixed rate, however slowly they are answered.
type Load struct {
	*Recorder
	// Gateways is what a balancer would have in rotation.
	Gateways atomic.Pointer[[]string]
	// Phones turns on the use of each record's second list.
	Phones atomic.Bool
	// Settling makes some keyed requests race two calls of placewell.Settle.
	Settling atomic.Bool
	// Padded gives some module calls and their replies a size of up to 48 KiB.
	Padded atomic.Bool

	// prefix starts each key, and burst is how many requests are sent at once.
	prefix  string
	burst   int
	random  *rand.Rand
	ranks   *rand.Zipf
	records map[string]*record
}

// NewLoad returns a load whose orders follow from the seed.
func NewLoad(seed uint64, gateways []string) *Load {
	l := &Load{Recorder: NewRecorder(), burst: 1, random: rand.New(rand.NewPCG(seed, 0)), records: map[string]*record{}}
	l.ranks = rand.NewZipf(l.random, 1.2, 1, 300)
	l.Gateways.Store(&gateways)
	return l
}

// Hot returns a second load with the same history. It sends bursts to two lists and two
// registers of its own, so that a process has several writes of one key in flight.
func (l *Load) Hot(seed uint64) *Load {
	hot := NewLoad(seed, *l.Gateways.Load())
	hot.Recorder, hot.prefix, hot.burst, hot.ranks = l.Recorder, "hot", 12, rand.NewZipf(hot.random, 1.2, 1, 1)
	return hot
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
	ticks := time.Tick(time.Duration(l.burst) * time.Second / time.Duration(perSecond))
	for sent := 1; ctx.Err() == nil; sent++ {
		request, used := l.draw()
		followUp := l.random.IntN(20)
		used.unanswered.Add(1)
		requests.Go(func() {
			if l.converse(ctx, request, followUp).answered() {
				used.unanswered.Add(-1)
			}
		})
		if sent%l.burst == 0 {
			<-ticks
		}
	}
}

func (l *Load) draw() (Attempt, *record) {
	ops := []string{wire.Append, wire.Append, wire.Append, wire.Append, wire.List, wire.List, wire.Put, wire.Put, wire.Get, wire.Get, wire.Get, wire.Delete}
	order := wire.Order{Op: ops[l.random.IntN(len(ops))], Hops: l.random.IntN(3), Fail: l.random.IntN(100) == 0}
	if l.Padded.Load() && l.random.IntN(3) == 0 {
		order.Padding = l.random.IntN(3 << (9 + l.random.IntN(6)))
	}
	family := fmt.Sprint(l.prefix, "list", l.ranks.Uint64())
	if order.OnList() {
		order.Phone = l.Phones.Load() && l.random.IntN(2) == 0
		if l.random.IntN(10) == 0 {
			order.Sleep = 2 * time.Second
		}
	} else {
		l.With(func(h *History) { family = fmt.Sprint(l.prefix, "register", l.ranks.Uint64(), "-", len(h.Losses)) })
	}
	used := cmp.Or(l.records[family], new(record))
	if used.uses == usesOfAKey || !order.OnList() && used.unanswered.Load() >= unansweredOnRegister {
		used = &record{generation: used.generation + 1}
	}
	used.uses++
	l.records[family], order.Key = used, fmt.Sprint(family, "-", used.generation)
	request := l.Request(order)
	request.Keyed = l.random.IntN(2) == 0
	if request.Keyed && l.Settling.Load() && l.random.IntN(4) == 0 {
		request.Order.Settles, request.Order.Fail = true, l.random.IntN(2) == 0
	}
	request.Caller, request.CallerIn = "user="+order.Key+request.Order.ID, wire.CredentialHeaders[l.random.IntN(len(wire.CredentialHeaders))]
	return request, used
}

// converse sends a request as a careful client would. Some keys are then used again, by
// their owners or by others, as followUp says. It returns the last attempt before that.
func (l *Load) converse(ctx context.Context, request Attempt, followUp int) Attempt {
	role := first
	if request.Order.Settles {
		defer l.raceSettlers(request)()
	}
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
		return got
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
	case 6:
		request.Site = "other.example"
		l.Send(request, stranger, l.Gateway())
	}
	return got
}
