package queue

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/placewell/placewell/internal/base/field"
	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/store/kv"
)

// resumedKey has the date of the last generation whose restored tasks the operator has let run.
var resumedKey = kv.Key{Space: "/tasks", Name: "resumed"}

// A Page is some tasks, with the state of the shard that gave them.
type Page struct {
	Tasks []Task
	// Instant is by a clock that most of the shard's servers have reached.
	Instant    kv.Instant
	generation uint64
	// Began is the date of the store's generation, and 0 for the first.
	Began kv.Instant
}

// Restored reports whether t is older than the store's generation. The write that ended it may then have been lost.
func (p *Page) Restored(t *Task) bool { return t.Version < p.generation || t.Sent < p.Began }

// Resumed reports whether the operator has let the restored tasks run.
func (p *Page) Resumed(ctx context.Context, store kv.Store) (bool, error) {
	record, err := store.Get(ctx, resumedKey)
	in := field.Read(record.Value)
	return record.Revision != 0 && kv.Instant(in.Uint()) == p.Began, err
}

// Resume lets the restored tasks run, until the store next goes back.
func Resume(ctx context.Context, store kv.Store) error {
	page, err := Look(ctx, store, 0)
	if err == nil {
		_, _, err = store.Swap(ctx, kv.Write{Key: resumedKey, Always: true, Value: field.AppendUints(nil, uint64(page.Began))})
	}
	return err
}

func read(ctx context.Context, store kv.Store, space string, slot int, r kv.QueueRange) (Page, error) {
	found, err := kv.ReadQueue(ctx, store, space, slot, r)
	page := Page{make([]Task, len(found.Entries)), found.Instant, found.Generation, found.Began}
	for i := 0; i < len(found.Entries) && err == nil; i++ {
		page.Tasks[i], err = Parse(found.Key(found.Entries[i]), found.Entries[i].Record)
	}
	if err != nil {
		return Page{}, err
	}
	return page, nil
}

// Heads returns, for each slot of the shard that holds probe, the first task in a state if its time is at most last.
// They have no arguments.
func Heads(ctx context.Context, store kv.Store, space string, probe int, state State, last kv.Instant) (Page, error) {
	r := until(state, last)
	r.Limit, r.EverySlot = 1, true
	return read(ctx, store, space, probe, r)
}

// Look returns a page with no tasks, from the shard that holds a slot.
func Look(ctx context.Context, store kv.Store, slot int) (Page, error) {
	return read(ctx, store, SpacePrefix, slot, kv.QueueRange{Limit: 1})
}

// staleAfter is how far a shard's instant may be behind before it is taken to stand still.
const staleAfter = time.Second

// Wake makes the shard of a slot commit if p, which it gave, shows an old instant. It reports whether it has.
// That instant is the last commit's, and a shard that nobody has written to makes none by itself.
func (p *Page) Wake(ctx context.Context, store kv.Store, slot int) (woke bool, _ error) {
	if time.Since(p.Instant.Time()) < staleAfter {
		return false, nil
	}
	_, _, err := store.Swap(ctx, kv.Write{Key: kv.Pin(SpacePrefix, slot, ""), If: 1, Delete: true}) // It loses, and so changes no record.
	return err == nil, err
}

// LookNow is Look, with the shard's present instant.
func LookNow(ctx context.Context, store kv.Store, slot int) (Page, error) {
	page, err := Look(ctx, store, slot)
	if err != nil {
		return page, err
	}
	if woke, err := page.Wake(ctx, store, slot); !woke {
		return page, err
	}
	return Look(ctx, store, slot)
}

// walk visits the tasks of a range of head's slot, until visit returns false.
func walk(ctx context.Context, store kv.Store, head *Task, r kv.QueueRange, visit func(Task) bool) error {
	live := r.Live
	for r.Limit, r.Live = kv.MaxQueueRange, false; ; {
		page, err := read(ctx, store, head.Space, head.Slot, r)
		if len(page.Tasks) == 0 {
			return err
		}
		if live && !r.Live && slices.ContainsFunc(page.Tasks, hasKey) { // Only that shows that the shard's release knows of lines.
			r.Live = true
			continue
		}
		for _, t := range page.Tasks {
			if !visit(t) {
				return nil
			}
		}
		r.From = page.Tasks[len(page.Tasks)-1].Key().Unpinned() + "\x00"
	}
}

// A Claim is some tasks that are Running for its holder alone.
type Claim struct {
	// Count may be too high after an unknown outcome.
	Count int
	Hints kv.ClaimHints
	first Task
}

// NewClaim claims for a version the first tasks in the slot and state of due, at most limit of them, whose
// time is not after that of due. Their attempts count as lost from lostAt on.
func NewClaim(ctx context.Context, store kv.Store, version uint64, due Task, limit int, lostAt kv.Instant) (Claim, error) {
	first := Task{Space: due.Space, Slot: due.Slot, State: Running, Time: lostAt, Claim: rand.Uint64()}
	wanted := until(due.State, due.Time)
	wanted.Limit, wanted.Prefix = limit, first.prefix()
	count, hints, err := kv.ClaimQueue(ctx, store, kv.Writer{Version: version}, due.Space, due.Slot, wanted)
	if errors.Is(err, outcome.ErrUnknown) {
		count = limit
	}
	return Claim{count, hints, first}, err
}

// Read returns the claimed tasks. After an error, those that it does not return are left until they count as lost.
func (c Claim) Read(ctx context.Context, store kv.Store) (tasks []Task, _ error) {
	if c.Count == 0 {
		return nil, nil
	}
	prefix := c.first.prefix()
	err := walk(ctx, store, &c.first, kv.QueueRange{From: prefix, To: prefix + "\xff", Values: true}, func(t Task) bool {
		tasks = append(tasks, t)
		return len(tasks) < c.Count
	})
	return tasks, err
}

// Change replaces a task's record, and reports whether it was still there. Version is the writer's.
// A sweep may have rewritten the argument meanwhile, so that of to must be in the schema that the version writes now.
func Change(ctx context.Context, store kv.Store, version uint64, from, to *Task) (bool, error) {
	return kv.Rename(ctx, store, kv.Writer{Version: version}, from.Key(), 0, to.Key(), to.Value)
}

// Delete deletes a task's record, if it is still there. Version is the writer's: a restore may have undone the work of one below the floor.
func Delete(ctx context.Context, store kv.Store, version uint64, t *Task) error {
	_, _, err := store.Swap(ctx, kv.Write{Key: t.Key(), Always: true, Delete: true, Version: version})
	return err
}
