package sim

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/placewell/placewell/internal/gateway/ledger"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/manage"
)

// audit requires every machine to serve, and then reads everything back while they
// write: with a new client, and with one that has lived through the procedures.
func (w *world) audit() {
	w.awaitService()
	w.do("audit", func(ctx context.Context) error {
		return w.withStore(ctx, func(fresh *manage.Client) error {
			if err := w.readBack(ctx, "a new client", fresh); err != nil {
				return err
			}
			m := pick(w, w.machines...)
			return w.readBack(ctx, m.name, m.client)
		})
	})
	if found := w.model.verdict(); len(found) > 0 {
		// One of each kind says more than many of the first.
		slices.Sort(found)
		kindOf := func(violation string) string { return strings.SplitN(violation, ":", 2)[0] }
		kinds := slices.CompactFunc(slices.Clone(found), func(a, b string) bool { return kindOf(a) == kindOf(b) })
		w.Fatalf("%d violations, such as:\n%s", len(found), strings.Join(kinds, "\n"))
	}
}

func (w *world) awaitService() {
	since, known := time.Now(), len(w.model.ended())
	for _, m := range w.machines {
		for !slices.ContainsFunc(w.model.ended()[known:], func(x write) bool {
			return x.machine == m.name && x.kind == booking && x.err == nil && x.began.After(since)
		}) {
			if time.Sleep(100 * time.Millisecond); time.Since(since) > time.Minute {
				writes := w.model.ended()
				w.Fatalf("no service: %s has booked nothing for a minute; the last write gave %v", m.name, writes[len(writes)-1].err)
			}
		}
	}
}

func (w *world) readBack(ctx context.Context, reader string, store kv.Store) error {
	type effect struct {
		kind    kind
		request int
	}
	var (
		writes   = w.model.ended()
		reads    errgroup.Group
		mu       sync.Mutex
		copies   = map[effect]int{}
		present  = map[string]bool{}
		replayed = map[int]bool{}
	)
	found := func(k kind, requests ...int) {
		mu.Lock()
		defer mu.Unlock()
		for _, request := range requests {
			copies[effect{k, request}]++
		}
	}
	ctx, end := withTables(ctx, watched{store, w.model})
	defer end()
	for n := range w.workload.keys {
		reads.Go(func() error {
			requests, exists, err := bookings.Get(ctx, room(n))
			found(booking, requests...)
			mu.Lock()
			defer mu.Unlock()
			present[room(n)] = exists
			return err
		})
	}
	keys := ledger.New(store, ledger.Retention{})
	defer keys.Close()
	for _, x := range writes {
		if x.kind != claim {
			continue
		}
		reads.Go(func() error {
			verdict, err := keys.Look(ctx, ledgerKey(x.request), ledger.Fingerprint{})
			if verdict.Standing != ledger.Free {
				found(claim, x.request)
			}
			// Only a recovery or a reset may leave a settled key without its answer.
			done := string(verdict.Answer) == "done"
			if done || verdict.Standing == ledger.Unknown && verdict.Version != 0 && x.began.Before(w.lossAccepted) {
				found(answer, x.request)
			}
			mu.Lock()
			defer mu.Unlock()
			replayed[x.request] = done
			return err
		})
	}
	if err := reads.Wait(); err != nil {
		return fmt.Errorf("unreadable record: %s: %w", reader, err)
	}
	w.model.judge(reader, writes, func(x write) int { return copies[effect{x.kind, x.request}] })
	for _, x := range writes {
		if x.kind == answer && replayed[x.request] && copies[effect{booking, x.request}] == 0 {
			w.model.violate("false answer: %s is told that request %d is done, and lacks its booking", reader, x.request)
		}
	}

	visits := map[string]int{}
	if err := store.Scan(ctx, "bookings", func(name string, _ kv.Record) error { visits[name]++; return nil }); err != nil {
		return fmt.Errorf("unreadable table: %s: %w", reader, err)
	}
	for name, exists := range present {
		if exists && visits[name] != 1 {
			w.model.violate("wrong scan: %s visited %s %d times", reader, name, visits[name])
		}
	}
	return nil
}
