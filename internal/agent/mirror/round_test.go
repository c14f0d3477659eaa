package mirror_test

import (
	"compress/gzip"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/placewell/placewell"
	"github.com/placewell/placewell/internal/agent/mirror"
	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/state"
)

// The real order has used its ID and the last credit, so these copies get so far only if its writes are undone.
// Each also makes a random ID, and stores the time.
func TestACopyIsComparedInItsAnswerWritesAndTasks(t *testing.T) {
	for field, next := range map[string]*build{
		"":                          {},
		"answer:lines.cents":        {answered: -10},
		"write:orders.Cents":        {stored: -10},
		"counter:credit":            {debited: -10},
		"send:office.Confirm.Cents": {sent: -10},
		"delay:office.Confirm":      {delay: time.Minute},
		"status":                    {debited: 1},
	} {
		for _, path := range []string{"/atomic/7", "/plain/7"} {
			t.Run(field+path, func(t *testing.T) {
				inEachLayout(t, new(build), next, func(s *shop) {
					sample := s.request(path, http.StatusCreated)
					s.wantDiffering(sample, slices.DeleteFunc([]string{field}, func(f string) bool { return f == "" })...)
					if round, _ := s.round(sample, field); slices.Contains(round.Differed(), field) || (len(round.Differed()) > 0) != (field == "status") {
						s.t.Errorf("%q differed when %s was expected to", round.Differed(), field)
					}
				})
			})
		}
	}
}

func TestACopyFindsTheRecordThatItsRequestChangedOrDeleted(t *testing.T) {
	for name, write := range map[string]func(context.Context) error{
		"delete": func(ctx context.Context) error { return receipts.Delete(ctx, "r") },
		"put":    func(ctx context.Context) error { return receipts.Put(ctx, "r", order{}) },
		"update": func(ctx context.Context) error {
			_, err := receipts.Update(ctx, "r", func(o *order, _ bool) error { o.Cents++; return nil })
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			var wrong atomic.Int64
			b := serving(func(_ *desk, ctx context.Context) (any, error) {
				return nil, state.Atomically(ctx, func(ctx context.Context) error {
					found, _, err := receipts.Get(ctx, "r")
					if found.Cents != 5 {
						wrong.Add(1)
					}
					return errors.Join(err, write(ctx))
				})
			})
			s := openShop(t, layouts["together"], b, b)
			must.Pass(t, receipts.Put(s.ctx, "r", order{Cents: 5}))
			if s.wantDiffering(s.request("/other", http.StatusOK)); wrong.Load() > 0 {
				t.Errorf("%d copies found another record than the request did", wrong.Load())
			}
		})
	}
}

func TestAllCopiesReadTheSameDataWhileItChanges(t *testing.T) {
	var s *shop
	var runs atomic.Int64
	b := serving(func(_ *desk, ctx context.Context) (any, error) {
		found, _, err := receipts.Get(ctx, "r")
		done := make(chan error)
		writes <- func() {
			s.store.armed.Store(false)
			done <- receipts.Put(s.ctx, "r", order{Cents: runs.Add(1) % 2})
		}
		return found, errors.Join(err, <-done)
	})
	s = openShop(t, layouts["together"], b, b)
	s.wantDiffering(s.request("/other", http.StatusOK))
}

// writes runs work on a goroutine that belongs to no copy.
var writes = func() chan func() {
	work := make(chan func())
	go func() {
		for run := range work {
			run()
		}
	}()
	return work
}()

func TestHowAnswersAreCompared(t *testing.T) {
	type object = map[string]any
	zipped := func(text string, level int) *build {
		return &build{other: func(_ *desk, w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Content-Encoding", "gzip")
			z := must.Get(gzip.NewWriterLevel(w, level))
			fmt.Fprint(z, text)
			z.Close()
		}}
	}
	redirecting := func(to string) *build {
		return &build{other: func(_ *desk, w http.ResponseWriter, r *http.Request) { http.Redirect(w, r, to, http.StatusCreated) }}
	}
	random := serving(func(_ *desk, ctx context.Context) (any, error) { return object{"id": placewell.RequestID(ctx)}, nil })
	for name, c := range map[string]struct {
		old, next *build
		want      []string
	}{
		"added field":          {answering(object{"a": 1}), answering(object{"a": 1, "b": 2}), nil},
		"removed field":        {answering(object{"a": 1, "b": 2}), answering(object{"a": 1}), []string{"answer:b"}},
		"removed random field": {random, answering(object{}), []string{"answer:id"}},
		"number as text":       {answering(object{"a": 1}), answering(object{"a": "1"}), []string{"answer:a"}},
		"large numbers":        {answering(int64(1<<60 + 1)), answering(int64(1 << 60)), []string{"answer"}},
		"order of items":       {answering(object{"a": []int{1, 2}}), answering(object{"a": []int{2, 1}}), []string{"answer:a"}},
		"first item":           {answering(object{"a": []int{}}), answering(object{"a": []object{{"b": 1}}}), []string{"answer:a"}},
		"compression":          {zipped(`{"a":1}`, gzip.NoCompression), zipped(`{"a":1}`, gzip.BestCompression), nil},
		"compressed field":     {zipped(`{"a":1}`, gzip.BestSpeed), zipped(`{"a":2}`, gzip.BestSpeed), []string{"answer:a"}},
		"header":               {redirecting("/a"), redirecting("/b"), []string{"header:Location"}},
		"panic":                {answering(1), serving(func(*desk, context.Context) (any, error) { panic("on purpose") }), []string{"status"}},
	} {
		t.Run(name, func(t *testing.T) {
			s := openShop(t, layouts["together"], c.old, c.next)
			status := http.StatusOK
			if name == "header" {
				status = http.StatusCreated
			}
			s.wantDiffering(s.request("/other", status), c.want...)
		})
	}
}

func TestAWriteToAnotherKeyOrOneMoreTaskDiffers(t *testing.T) {
	writing := func(key string, tasks int) *build {
		return serving(func(_ *desk, ctx context.Context) (_ any, err error) {
			for range tasks {
				err = errors.Join(err, confirm.Send(ctx, order{}, placewell.After(time.Hour)))
			}
			return nil, errors.Join(err, credit.Give(ctx, key, 1))
		})
	}
	s := openShop(t, layouts["together"], writing("ada", 0), writing("bob", 1))
	s.wantDiffering(s.request("/other", http.StatusOK), "counter:credit", "send:office.Confirm")
}

func TestACopyReadsIndexesAndScans(t *testing.T) {
	listing := func(limit int) *build {
		return serving(func(_ *desk, ctx context.Context) (any, error) {
			listed, _, listErr := byCustomer.List(ctx, "ada", "", limit)
			scanned, _, scanErr := orders.Scan(ctx, "", limit)
			return map[string]int{"listed": len(listed), "scanned": len(scanned)}, errors.Join(listErr, scanErr)
		})
	}
	s := openShop(t, layouts["apart"], listing(3), listing(1)) // The new version has to make a cursor, whose secret no one has stored.
	must.Pass(t, errors.Join(orders.Put(s.ctx, "a", order{Customer: "ada"}), orders.Put(s.ctx, "b", order{Customer: "ada"})))
	s.wantDiffering(s.request("/other", http.StatusOK), "answer:listed", "answer:scanned")
}

func TestACopyThatWouldMissItsOwnWriteInAListingIsStopped(t *testing.T) {
	b := serving(func(_ *desk, ctx context.Context) (any, error) {
		err := orders.Put(ctx, "a", order{Customer: "ada"})
		page, _, listErr := byCustomer.List(ctx, "ada", "", 5)
		return page, errors.Join(err, listErr)
	})
	s := openShop(t, layouts["together"], b, b)
	s.wantStopped(s.request("/other", http.StatusOK), "it lists a table to which it writes")
}

func TestEachCopyHasItsOwnID(t *testing.T) {
	ids := make(chan string, 4)
	b := serving(func(_ *desk, ctx context.Context) (any, error) { ids <- placewell.RequestID(ctx); return nil, nil })
	s := openShop(t, layouts["together"], b, b)
	s.wantDiffering(s.request("/other", http.StatusOK))
	all := []string{<-ids, <-ids, <-ids, <-ids}
	if len(slices.Compact(slices.Sorted(slices.Values(all)))) != 4 || all[3][:len(mirror.IDPrefix)] != mirror.IDPrefix {
		t.Errorf("the request and its copies have the IDs %q", all)
	}
}
