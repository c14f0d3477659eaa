package table_test

import (
	"context"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/agent/table"
	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/memory"
	"github.com/placewell/placewell/state"
	"github.com/placewell/placewell/state/statetest"
)

type tenths struct{ Tenths int }

// One table of counters, as two versions see it.
var (
	blue  = statetest.NewTable[int]("counters")
	green = statetest.NewTable[tenths]("counters", state.Number(1), state.From(
		func(n int) tenths { return tenths{n * 10} },
		func(t tenths) int { return t.Tenths / 10 }))
)

func increment(n *int, _ bool) error { *n++; return nil }

// process returns a context with a session of its own.
func process(t testing.TB, config table.Config) context.Context {
	config.Tables = []table.Any{blue, green}
	session := table.NewSession(config)
	t.Cleanup(session.Close)
	return context.WithValue(t.Context(), table.SessionKey{}, session)
}

// A network puts delays and faults between sessions and a store.
type network struct {
	kv.Store
	// Each way takes oneWay and up to jitter more.
	oneWay, jitter time.Duration
	// faults is the share of operations that are refused, lost or held back.
	faults float64
	// guess, if set, turns the record that beat a write into a guess at it.
	guess func(kv.Record) kv.Record

	mu          sync.Mutex
	random      *rand.Rand
	gets, swaps int
	late        sync.WaitGroup
}

func newNetwork(seed uint64) *network {
	return &network{Store: memory.New(), oneWay: time.Millisecond, random: rand.New(rand.NewPCG(seed, 0))}
}

// plan counts an operation, and draws its delays and its fault (0 for none).
func (n *network) plan(count *int) (there, back time.Duration, fault int) {
	n.mu.Lock()
	defer n.mu.Unlock()
	*count++
	if n.random.Float64() < n.faults {
		fault = 1 + n.random.IntN(4)
	}
	delay := func() time.Duration { return n.oneWay + time.Duration(n.random.Int64N(int64(n.jitter)+1)) }
	return delay(), delay(), fault
}

func (n *network) Get(ctx context.Context, key kv.Key) (kv.Record, error) {
	there, back, fault := n.plan(&n.gets)
	if time.Sleep(there); fault != 0 {
		return kv.Record{}, outcome.Refused("injected")
	}
	defer time.Sleep(back)
	return n.Store.Get(ctx, key)
}

func (n *network) Swap(ctx context.Context, w kv.Write) (record kv.Record, won bool, err error) {
	there, back, fault := n.plan(&n.swaps)
	apply := func() { record, won, err = n.Store.Swap(context.WithoutCancel(ctx), w) }
	time.Sleep(there)
	switch fault {
	case 1:
		return record, false, outcome.Refused("injected")
	case 2: // the request is lost
	case 3: // the request arrives long after the writer gave up
		n.late.Go(func() { time.Sleep(5 * back); _, _, _ = n.Store.Swap(context.WithoutCancel(ctx), w) })
	default: // with fault 4, the reply is lost
		apply()
	}
	if time.Sleep(back); fault != 0 || ctx.Err() != nil {
		return kv.Record{}, false, outcome.Unknown("injected")
	}
	if w.Guess && !won && record.Revision != 0 && n.guess != nil {
		record = n.guess(record).Guess()
	}
	return record, won, err
}

// List gives short pages, so that a sweep makes many calls.
func (n *network) List(ctx context.Context, from kv.Listing) (kv.Page, error) {
	page, err := n.Store.List(ctx, from)
	if len(page.Entries) > 2 {
		page.Entries, page.Next = page.Entries[:2], kv.ListAfter(page.Key(page.Entries[1]))
	}
	return page, err
}

// Tend has the faults of Swap.
func (n *network) Tend(ctx context.Context, chore kv.Chore) (left kv.Page, err error) {
	there, back, fault := n.plan(&n.swaps)
	time.Sleep(there)
	switch fault {
	case 1, 2:
	case 3:
		n.late.Go(func() { time.Sleep(5 * back); _, _ = n.Store.Tend(context.WithoutCancel(ctx), chore) })
	default:
		left, err = n.Store.Tend(ctx, chore)
	}
	if time.Sleep(back); fault != 0 {
		return kv.Page{}, outcome.Refused("injected")
	}
	return left, err
}

// trips returns the gets and swaps since it was last called.
func (n *network) trips() [2]int {
	n.mu.Lock()
	defer n.mu.Unlock()
	counts := [2]int{n.gets, n.swaps}
	n.gets, n.swaps = 0, 0
	return counts
}
