// Package walk goes through whole tables, on all shards at once. A walk of a large table outlasts
// many releases and restarts, so it can keep its place in the store.
package walk

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"iter"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/placewell/placewell/internal/base/field"
	"github.com/placewell/placewell/internal/store/kv"
)

const (
	// walkersPerShard keeps a shard busy while pages are on their way, or being converted.
	walkersPerShard = 3
	saveEvery       = 5 * time.Second
	// A place is given up once no walk has saved it for placeLife.
	placeLife = 3 * 24 * time.Hour
)

// A Step works on the page of records at from, and returns where the next begins. Steps run concurrently, and the
// slots from end on are another's. If it says unfinished, the walk goes on, but a later one comes back to those records.
type Step func(ctx context.Context, from kv.Listing, end int) (next kv.Listing, unfinished bool, err error)

type walk struct {
	store kv.Store
	space string
	step  Step
	// save, if set, stores the finished spans.
	save func(ctx context.Context, spans []byte) error

	mu       sync.Mutex
	finished [kv.Slots]bool
	saved    time.Time
}

// All takes steps until they have covered a space.
func All(ctx context.Context, store kv.Store, space string, step Step) error {
	return (&walk{store: store, space: space, step: step}).run(ctx)
}

// A Task is a walk that keeps its place.
type Task struct {
	Name, Space string
	// Round tells one walk from another of the same name. A place that was saved in another round is void.
	Round uint64
	// Version is that of the writes that save the place.
	Version uint64
}

// Resume is All without the slots that an earlier call has finished. A new generation of the store voids the
// place, since records may then have gone back. So does the walk's end.
func Resume(ctx context.Context, store kv.Store, task Task, step Step) error {
	place := kv.Write{Key: kv.Key{Space: kv.WalkSpace, Name: task.Name + " " + task.Space}, Always: true, Version: task.Version}
	earlier, err := store.Get(ctx, place.Key)
	if err != nil {
		return err
	}
	w, round := &walk{store: store, space: task.Space, step: step, saved: time.Now()}, field.AppendUints(nil, task.Round)
	if spans, same := bytes.CutPrefix(earlier.Value, round); same {
		for in := field.Read(spans); in.More(); {
			w.finish(kv.Span{From: in.Int(kv.Slots), To: in.Int(kv.Slots)})
		}
	}
	w.save = func(ctx context.Context, spans []byte) error {
		write := place
		write.Value, write.Expiry = slices.Concat(round, spans), kv.Expiry{TrimAfter: placeLife, DeleteAfter: placeLife}
		// A full disk must not end the walk, which may be the one that frees it. The place only spares work.
		if _, _, err := store.Swap(ctx, write); !errors.Is(err, kv.ErrFull) {
			return err
		}
		return nil
	}
	err = w.run(ctx)
	if slices.Contains(w.finished[:], false) {
		return cmp.Or(err, w.save(ctx, w.finishedSpans()))
	}
	place.Delete = true
	_, _, err = store.Swap(ctx, place)
	return err
}

// run lets the other shards' walkers go on if one fails.
func (w *walk) run(ctx context.Context) error {
	var walkers errgroup.Group
	for _, spans := range w.share() {
		walkers.Go(func() (err error) {
			for i := 0; i < len(spans) && err == nil; i++ {
				err = w.cover(ctx, spans[i])
			}
			return err
		})
	}
	return walkers.Wait()
}

// share divides the slots that are left among the walkers.
func (w *walk) share() (shares [][]kv.Span) {
	shards := cmp.Or(w.store.Map(), kv.Unlisted(1))
	for shard := range shards.Shards {
		left := w.slotsLeft(shards.Spans(shard))
		count, room := 0, 0
		for range left {
			count++
		}
		for slot := range left {
			if room--; room < 0 {
				shares, room = append(shares, nil), count/walkersPerShard
			}
			shares[len(shares)-1] = extend(shares[len(shares)-1], slot)
		}
	}
	return shares
}

func (w *walk) slotsLeft(spans []kv.Span) iter.Seq[int] {
	return func(yield func(int) bool) {
		for _, span := range spans {
			for slot := span.From; slot < span.To; slot++ {
				if !w.finished[slot] && !yield(slot) {
					return
				}
			}
		}
	}
}

// extend adds a slot that lies above all the spans.
func extend(spans []kv.Span, slot int) []kv.Span {
	if last := len(spans) - 1; last >= 0 && spans[last].To == slot {
		spans[last].To++
		return spans
	}
	return append(spans, kv.Span{From: slot, To: slot + 1})
}

func (w *walk) cover(ctx context.Context, span kv.Span) error {
	clean := span.From // No step has left anything unfinished from this slot on.
	for from := (kv.Listing{From: kv.Key{Space: w.space}, Slot: span.From}); from.Slot < span.To; {
		next, unfinished, err := w.step(ctx, from, span.To)
		if err != nil {
			return err
		}
		if unfinished {
			clean = next.Slot + 1
		}
		if due := w.finish(kv.Span{From: max(clean, from.Slot), To: min(next.Slot, span.To)}); due {
			if err := w.save(ctx, w.finishedSpans()); err != nil {
				return err
			}
		}
		from = next
	}
	return nil
}

// finish reports whether the place is due to be saved.
func (w *walk) finish(span kv.Span) (due bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for slot := span.From; slot < span.To; slot++ {
		w.finished[slot] = true
	}
	due = w.save != nil && time.Since(w.saved) >= saveEvery
	if due {
		w.saved = time.Now()
	}
	return due
}

func (w *walk) finishedSpans() (encoded []byte) {
	w.mu.Lock()
	defer w.mu.Unlock()
	var spans []kv.Span
	for slot, finished := range &w.finished {
		if finished {
			spans = extend(spans, slot)
		}
	}
	for _, span := range spans {
		encoded = field.AppendUints(encoded, uint64(span.From), uint64(span.To))
	}
	return encoded
}
