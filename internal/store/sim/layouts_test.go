package sim

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/manager/admin"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/manage"
	"github.com/placewell/placewell/internal/testing/bubble"
)

// Each of these takes place during or around a change of the layout.
var layoutEpisodes = []episode{
	{"no-fault", func(w *world) {
		w.awaitService()
		since, firstRequest := time.Now(), w.model.newRequest()
		floor := w.machines[0].process.Load().version // It follows the floor, and has just booked.
		w.beginChange()()
		w.serve()
		for _, x := range w.model.ended() {
			// A slow request from the last episode may belong to a version that a generation has retired.
			retired := x.request < firstRequest && x.kind == booking && x.version < floor && errors.Is(x.err, kv.ErrFenced)
			if x.err != nil && x.began.After(since) && x.kind != answer && !retired {
				w.Fatalf("failed write: %v gave %v, with no fault", x, x.err)
			}
		}
	}},
	{"faults-in-change", func(w *world) {
		finish := w.beginChange()
		for range 2 {
			w.wait(time.Second)
			if group := pick(w, w.shards[pick(w, w.layout().Present()...)], w.managers); pick(w, true, false) {
				w.restart(group)
			} else {
				w.cutOff(pick(w, group...).address)
			}
		}
		finish()
	}},
	{"recover-in-change", (*world).recoverInAChange},
	{"recover-managers", func(w *world) { w.outlive(w.managers, func() { w.beginChange()() }) }},
	{"back-up-in-change", func(w *world) {
		finish := w.beginChange()
		w.wait(time.Second)
		w.storeBackups = nil
		w.backUpStore()
		finish()
		w.restoreStore(w.wipe(slices.Concat(w.shards...)...))
	}},
	{"lose-shard", func(w *world) {
		w.beginChange()()
		m := w.layout()
		lost := pick(w, m.Present()...)
		w.model.past = append(w.model.past, loss{to: w.wipe(w.shards[lost]...), slots: func(slot int) bool { return m.Owner(slot) == lost }})
		w.reset()
	}},
}

func TestLayouts(t *testing.T) {
	first, end := 0, *seeds*len(layoutEpisodes)/len(episodes)
	if *replay >= 0 {
		first, end = *replay, *replay+1
	}
	for seed := first; seed < end; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			bubble.Test(t, func(t *testing.T) {
				w, next := newWorld(t, uint64(seed)), layoutEpisodes[seed%len(layoutEpisodes)]
				w.addShard()
				for range episodesPerRun {
					w.serve()
					w.note("EPISODE %s", next.name)
					next.run(w)
					w.audit()
					next = pick(w, layoutEpisodes...)
				}
			})
		})
	}
}

func (w *world) layout() (m *kv.Map) {
	w.do("read the map", func(ctx context.Context) (err error) {
		m, err = w.operator().Stores(ctx)
		return err
	})
	return m
}

// drawChange returns the removal of a shard, or the move of half a shard's run of slots, which may be on their way back.
func (w *world) drawChange(m *kv.Map) admin.Rearrangement {
	giver := pick(w, m.Present()...)
	span := pick(w, m.Spans(giver)...)
	if span.To-span.From < 2 || pick(w, true, false) {
		return admin.Rearrangement{Shard: giver, Remove: true}
	}
	others := slices.DeleteFunc(m.Present(), func(shard int) bool { return shard == giver })
	return admin.Rearrangement{Shard: pick(w, others...), Slots: kv.Span{From: span.From, To: (span.From + span.To) / 2}}
}

// beginChange adds or removes a shard, or moves slots. A shard's servers are destroyed as soon as it has been removed.
func (w *world) beginChange() (finish func()) {
	m := w.layout()
	if len(m.Present()) == 1 || len(m.Present()) == 2 && pick(w, true, false, false) {
		return w.beginAddShard()
	}
	return w.rearrange(w.drawChange(m))
}

func (w *world) rearrange(change admin.Rearrangement) (finish func()) {
	ended := w.begin(fmt.Sprintf("%+v", change), func(ctx context.Context) error { return w.operator().Rearrange(ctx, change) })
	return func() {
		if ended(); !change.Remove {
			return
		}
		err := w.operator().AddShard(w.Context(), addresses(w.shards[change.Shard]))
		if err == nil || !strings.Contains(err.Error(), "has been removed") {
			w.Fatalf("adding a removed shard's servers gave %v", err)
		}
		w.destroy(w.shards[change.Shard]...)
		w.shards[change.Shard] = nil
	}
}

// recoverInAChange takes a shard back by a part of a change. If it is a taker, old records may be lost, but only if the managers say so.
func (w *world) recoverInAChange() {
	if len(w.layout().Present()) == 1 {
		w.addShard()
	}
	before := w.layout()
	change, shard := w.drawChange(before), pick(w, before.Present()...)
	for change.Remove && shard == change.Shard {
		shard = pick(w, before.Present()...)
	}
	w.awaitTrusted(w.shards[shard])
	ctx, cancel := context.WithCancel(w.Context())
	operator := w.operator()
	go func() { _ = operator.Rearrange(ctx, change) }() // It may fail at the lost shard, and is repeated.
	w.do("wait for the move", func(ctx context.Context) error {
		return w.withStore(ctx, func(store *manage.Client) error {
			for ctx.Err() == nil && store.Inspect(ctx, before.Shards[shard]).Settings.Map.Layout() <= before.Layout() {
				time.Sleep(10 * time.Millisecond)
			}
			return ctx.Err()
		})
	})
	from, to := w.outlive(w.shards[shard], func() { w.wait(time.Second) })
	time.Sleep(moved)
	if w.health().Fault != "" {
		w.reset()
		from = time.Time{}
	}
	cancel()
	w.rearrange(change)()
	after := w.layout()
	slots := func(slot int) bool { return before.Owner(slot) == shard || after.Owner(slot) == shard }
	w.model.past = append(w.model.past, loss{from: from, to: to, slots: slots})
}
