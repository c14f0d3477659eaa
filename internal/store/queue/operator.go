package queue

import (
	"cmp"
	"context"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/placewell/placewell/internal/store/kv"
)

// A Count is a number of tasks. It stops at maxCount, since counting reads them.
type Count int

const maxCount = 10_000

func (n Count) String() string {
	if n >= maxCount {
		return strconv.Itoa(maxCount) + "+"
	}
	return strconv.Itoa(int(n))
}

// A Backlog describes the stored tasks of one kind.
type Backlog struct {
	Kind string `json:"kind"`
	// Waiting leaves out those that are Due. It includes those that wait for an earlier task with their key, unless they are held.
	Waiting Count `json:"waiting"`
	Due     Count `json:"due"`
	Running Count `json:"running"`
	Failed  Count `json:"failed"`
	Held    Count `json:"held"`
	// LateSeconds is how long the first of the due tasks has been due.
	LateSeconds float64 `json:"late_seconds"`
}

// Late is LateSeconds, in whole seconds.
func (b Backlog) Late() time.Duration { return time.Duration(b.LateSeconds) * time.Second }

// IsLate reports whether the tasks are so late that an operator should know.
func (b Backlog) IsLate() bool { return b.Late() >= time.Minute }

// AllHeads is Heads for the whole store.
func AllHeads(ctx context.Context, store kv.Store, space string, state State) (heads []Task, _ error) {
	for _, probe := range store.Map().Probes() {
		page, err := Heads(ctx, store, space, probe, state, never)
		if err != nil {
			return nil, err
		}
		heads = append(heads, page.Tasks...)
	}
	slices.SortFunc(heads, func(a, b Task) int { return cmp.Compare(a.Slot, b.Slot) })
	return slices.CompactFunc(heads, func(a, b Task) bool { return a.Slot == b.Slot }), nil
}

// each visits the tasks in a range of one state, beginning with the slot that has the earliest.
func each(ctx context.Context, store kv.Store, kind string, state State, r kv.QueueRange, visit func(Task) bool) error {
	heads, err := AllHeads(ctx, store, SpacePrefix+kind, state)
	slices.SortFunc(heads, func(a, b Task) int { return cmp.Compare(a.Time, b.Time) })
	for more := true; len(heads) > 0 && more && err == nil; heads = heads[1:] {
		err = walk(ctx, store, &heads[0], r, func(t Task) bool {
			more = visit(t)
			return more
		})
	}
	return err
}

// Any reports whether the store has a task of a kind. It reads all the states at once, since a Survey misses a task that passes from one to another.
func Any(ctx context.Context, store kv.Store, kind string) (bool, error) {
	if err := kv.ClearQueues(ctx, store, SpacePrefix+kind); err != nil {
		return false, err
	}
	all := kv.QueueRange{From: until(Failed, 0).From, To: until(Running, never).To, Limit: 1, EverySlot: true}
	for _, probe := range store.Map().Probes() {
		if page, err := read(ctx, store, SpacePrefix+kind, probe, all); err != nil || len(page.Tasks) > 0 {
			return err == nil, err
		}
	}
	return false, nil
}

// StatesOf returns the states in which the store has tasks of a kind, in the order in which a task passes through them.
func StatesOf(ctx context.Context, store kv.Store, kind string) (states []State, _ error) {
	if stored, err := Any(ctx, store, kind); !stored {
		return nil, err
	}
	for _, state := range []State{parked, Waiting, Running, Held, Failed} {
		heads, err := AllHeads(ctx, store, SpacePrefix+kind, state)
		if err != nil {
			return nil, err
		}
		if state == parked {
			state = Waiting
		}
		if len(heads) > 0 {
			states = append(states, state)
		}
	}
	if states == nil { // The task has moved on meanwhile, and more may follow it.
		return []State{Waiting}, nil
	}
	return slices.Compact(states), nil
}

// Survey counts the tasks of a kind.
func Survey(ctx context.Context, store kv.Store, kind string, today time.Time) (Backlog, error) {
	b, now := Backlog{Kind: kind}, kv.InstantOf(today)
	// A process takes a lost attempt back within seconds. One that is left for a minute waits for a process, as due tasks do.
	abandoned := kv.InstantOf(today.Add(-time.Minute))
	var heldErr error
	holding := sync.OnceValue(func() (page Page) { // It is the zero value, which has restored nothing, once they are resumed.
		page, heldErr = Look(ctx, store, 0)
		if resumed := false; heldErr == nil && page.Began != 0 {
			if resumed, heldErr = page.Resumed(ctx, store); resumed {
				return Page{}
			}
		}
		return page
	})
	count := func(n *Count, state State, r kv.QueueRange) error {
		r.Live = true
		return each(ctx, store, kind, state, r, func(t Task) bool {
			if state == parked && t.Time <= now && new(holding()).Restored(&t) { // No runner finds it, and a Selection takes it for held.
				b.Held++
				return b.Held < maxCount
			}
			if n == &b.Due {
				b.LateSeconds = max(b.LateSeconds, today.Sub(t.Time.Time()).Seconds())
			}
			*n++
			return *n < maxCount
		})
	}
	err := cmp.Or(
		count(&b.Due, Waiting, until(Waiting, now)),
		count(&b.Waiting, Waiting, kv.QueueRange{From: at(Waiting, now+1), To: at(Waiting, never)}),
		count(&b.Waiting, parked, until(parked, never)),
		count(&b.Due, Running, until(Running, abandoned)),
		count(&b.Running, Running, kv.QueueRange{From: at(Running, abandoned+1), To: at(Running, never)}),
		count(&b.Failed, Failed, until(Failed, never)),
		count(&b.Held, Held, until(Held, never)),
	)
	return b, cmp.Or(err, heldErr)
}
