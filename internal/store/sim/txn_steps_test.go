package sim

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/store/engine"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/shard"
	"github.com/placewell/placewell/internal/testing/bubble"
)

var schedules = flag.Int("schedules", 2000, "how many orders of a few transactions' messages to try")

const (
	// turnTakes is how far the shards' clocks go in a turn, so a transaction is overdue after some hundreds.
	turnTakes = 20 * time.Millisecond
	maxTurns  = 100_000
)

// A schedule runs the real protocol of packages kv and shard with no servers. Its seed alone decides
// the order of all messages, and which are lost or repeated, so a run is the same every time.
type schedule struct {
	*testing.T
	random *rand.Rand
	faulty bool
	// defers is set if its transactions defer writes, and locates if its actors know which shard owns a slot.
	defers, locates bool

	shards *kv.Map
	rows   []*rows
	turns  int
	actors int

	mu      sync.Mutex
	waiting []waiter
}

// A waiter is a goroutine that wants a turn. Its actor and label order it, whenever it arrived.
type waiter struct {
	*actor
	label string
	turn  chan struct{}
}

// rows are a shard's, and an engine.Txn for each of its batches.
type rows struct {
	engine.Txn
	values map[string][]byte
	turns  *int
}

func (r *rows) Get(keys []string) (values [][]byte, _ error) {
	for _, key := range keys {
		values = append(values, r.values[key])
	}
	return values, nil
}

func (r *rows) Range(from, to string, limit, _ int) (found []engine.Row, _ error) {
	for _, key := range slices.Sorted(maps.Keys(r.values)) {
		if from <= key && key < to && r.values[key] != nil && len(found) < limit {
			found = append(found, engine.Row{Key: key, Value: r.values[key]})
		}
	}
	return found, nil
}

func (r *rows) Full() bool { return false }

func (r *rows) Clock() engine.Reading {
	return engine.Reading{Clock: 1, Time: time.Duration(*r.turns) * turnTakes, Exact: true}
}

func (s *schedule) batch(index int, work func(*shard.Batch), requests ...*kv.Request) {
	b := shard.NewBatch(s.rows[index], requests)
	work(b)
	changes, _, err := b.Finish()
	if err != nil {
		s.Error(err)
	}
	for _, row := range changes.Rows {
		s.rows[index].values[row.Key] = row.Value
	}
}

// An actor is a client or a server's background work, and its kv.Store.
type actor struct {
	kv.Store
	s        *schedule
	id       int
	sequence uint64
	// weight is its share of the turns.
	weight  int
	crashed bool
}

func (s *schedule) spawn(work func(*actor)) {
	s.actors++
	a := &actor{s: s, id: s.actors, weight: 1 + s.random.IntN(40)}
	go func() {
		a.await("")
		work(a)
	}()
}

// await returns in the caller's next turn. No other goroutine runs until it awaits another.
func (a *actor) await(label string) {
	w := waiter{a, label, make(chan struct{})}
	a.s.mu.Lock()
	a.s.waiting = append(a.s.waiting, w)
	a.s.mu.Unlock()
	<-w.turn
}

// drain gives out turns until every actor has ended.
func (s *schedule) drain() {
	for synctest.Wait(); len(s.waiting) > 0; synctest.Wait() {
		slices.SortFunc(s.waiting, func(a, b waiter) int { return cmp.Or(a.id-b.id, cmp.Compare(a.label, b.label)) })
		chosen, total := 0, 0
		for i, w := range s.waiting {
			total += w.weight
			if s.random.IntN(total) < w.weight {
				chosen = i
			}
		}
		w := s.waiting[chosen]
		s.waiting = slices.Delete(s.waiting, chosen, chosen+1)
		if s.random.IntN(4) == 0 {
			w.weight = []int{1, 40, 40, 400}[s.random.IntN(4)]
		}
		s.turns++
		if s.turns == maxTurns {
			s.Error("an operation is blocked for ever")
		}
		close(w.turn)
	}
}

func (s *schedule) fault(oneIn int) bool { return s.faulty && s.random.IntN(oneIn) == 0 }

// deliver has a shard answer one copy of a request.
func (s *schedule) deliver(encoded []byte, reads bool) (answer kv.Answer) {
	var r kv.Request
	if err := r.Parse(encoded); err != nil {
		s.Error(err)
	}
	s.batch(s.shards.Owner(r.Key.Slot()), func(b *shard.Batch) {
		if reads {
			answer = b.Get(&r)
			return
		}
		answer = b.Swap(&r)
		// A leader that is replaced forgets what it had to resolve.
		if len(b.Ended) > 0 && !s.fault(3) {
			s.spawn(func(a *actor) { _ = kv.Conclude(s.Context(), a, b.Ended) })
		}
	}, &r)
	return answer
}

// send gets a verdict, as a kv.Client does. A copy whose answer it gives up on arrives at any later time.
func (a *actor) send(r kv.Request, reads bool) (kv.Answer, error) {
	s, label := a.s, string(r.Append(nil))
	a.await(label)
	defer a.await(label)
	a.crashed = a.crashed || s.fault(60) || s.turns >= maxTurns
	if a.crashed {
		return kv.Answer{}, outcome.Refused("crashed")
	}
	a.sequence++
	r.Ticket, r.Instant = kv.Ticket{Client: uint64(a.id), Sequence: a.sequence}, 1
	for ; !reads && s.fault(10); r.Try++ {
		late := r.Append(nil)
		s.spawn(func(*actor) { s.deliver(late, false) })
		a.await(label)
		if s.fault(3) {
			return kv.Answer{}, outcome.Unknown("gave up")
		}
	}
	for {
		answer := s.deliver(r.Append(nil), reads)
		if answer.Status != kv.Blocked {
			return answer, answer.Status.Err()
		}
		a.sequence++
		r.Sequence, r.Try = a.sequence, 0
		if aborted, _ := new(kv.Deadlocks).Unblock(s.Context(), a, r.Key, []kv.Txn{r.Txn()}); len(aborted) > 0 || a.crashed {
			return kv.Answer{}, kv.ErrAborted
		}
	}
}

func (a *actor) Step(_ context.Context, w kv.Write, step kv.Step) (kv.Answer, error) {
	return a.send(kv.Request{Write: w, Step: &step}, step.Reads())
}

func (a *actor) Get(_ context.Context, key kv.Key) (kv.Record, error) {
	answer, err := a.send(kv.Request{Write: kv.Write{Key: key}}, true)
	return answer.Record, err
}

func (a *actor) Swap(_ context.Context, w kv.Write) (kv.Record, bool, error) {
	answer, err := a.send(kv.Request{Write: w}, false)
	return answer.Record, err == nil && answer.Status == kv.OK, err
}

// hunt does what each shard's server does now and then, and returns how many rows of transactions it saw.
func (a *actor) hunt() (seen int) {
	for index := range a.s.rows {
		for found, more := (shard.Leftovers{}), true; more; more = found.Next != "" {
			a.await("")
			a.s.batch(index, func(b *shard.Batch) { found = b.Hunt(found.Next, time.Now().Add(time.Hour)) })
			seen += found.Rows
			_ = errors.Join(kv.Conclude(a.s.Context(), a, found.Decided), kv.ClearEnded(a.s.Context(), a, found.Overdue))
		}
	}
	return seen
}

func newSchedule(t *testing.T, seed int) *schedule { return newScheduleOn(t, seed, 3) }

func newScheduleOn(t *testing.T, seed, shards int) *schedule {
	s := &schedule{T: t, random: rand.New(rand.NewPCG(uint64(seed), 2)), faulty: seed%2 == 1}
	s.shards = &kv.Map{Epoch: 1, Shards: [][]string{{"a:1"}, {"b:1"}, {"c:1"}}[:shards]}
	for index := range s.shards.Shards {
		s.rows = append(s.rows, &rows{values: map[string][]byte{}, turns: &s.turns})
		s.batch(index, func(b *shard.Batch) {
			must.Have(b.Hold(kv.Settings{Map: s.shards, Index: index}))(t)
			b.Claim()
			must.Pass(t, b.Configure(kv.Settings{Format: kv.RowFormat}))
		})
	}
	return s
}

// run returns how many transactions were decided.
func (s *schedule) run(h *txnHistory) (commits int) {
	among := [][]int{{0, 1}, {0, 1, 2}, {3, 4}, {0, 3}, {0, 1, 3, 4}}[s.random.IntN(5)]
	draw := func(count int) (actions []action) {
		for range count {
			actions = append(actions, h.draw(s.random, among))
		}
		return actions
	}
	for range 2 + s.random.IntN(3) {
		e := event{actions: draw(2 + s.random.IntN(3)), discarded: s.random.IntN(6) == 0}
		if s.defers {
			e = event{actions: h.drawDeferring(s.random, among), luck: s.random.Uint64()}
		}
		s.spawn(func(a *actor) { h.transact(s.Context(), a, e, func() {}) })
	}
	for range s.random.IntN(3) {
		calls := draw(1 + s.random.IntN(6))
		s.spawn(func(a *actor) {
			for _, call := range calls {
				_ = h.call(s.Context(), a, call)
			}
		})
	}
	s.spawn(func(a *actor) { a.hunt() })
	s.drain()
	s.faulty = false
	s.spawn(func(a *actor) {
		for a.hunt() > 0 && s.turns < maxTurns {
			s.turns += int(kv.MaxTxnTime / turnTakes)
		}
		var err error
		if commits, err = h.check(s.Context(), a); err != nil {
			s.Error(err)
		}
	})
	s.drain()
	return commits
}

func TestTransactionsInAnyOrder(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		commits := 0
		for seed := range *schedules {
			commits += newSchedule(t, seed).run(&txnHistory{name: fmt.Sprint(seed)})
			if t.Failed() {
				t.Fatalf("schedule %d broke a promise", seed)
			}
		}
		if t.Logf("%d transactions were decided", commits); commits < *schedules {
			t.Error("too few were decided to show anything")
		}
	})
}

func TestASeedFixesItsSchedule(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		for seed := range 50 {
			var runs [2]string
			for i := range runs {
				s, h := newSchedule(t, seed), new(txnHistory)
				s.run(h)
				runs[i] = fmt.Sprint(s.turns, h.events)
			}
			if runs[0] != runs[1] {
				t.Fatalf("seed %d gave\n%s, and then\n%s", seed, runs[0], runs[1])
			}
		}
	})
}
