package store

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/store/engine"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/manage"
	"github.com/placewell/placewell/internal/store/shard"
	"github.com/placewell/placewell/internal/testing/bubble"
)

// A mapEngine is a shard whose ranges are empty, and take rangeTakes.
type mapEngine struct {
	countingEngine
	rows       map[string][]byte
	rangeTakes time.Duration
	views      atomic.Int64
}

func (e *mapEngine) View(_ context.Context, read func(engine.Reader) error) error {
	e.views.Add(1)
	return read(e)
}

func (e *mapEngine) Get(keys []string) (values [][]byte, _ error) {
	for _, key := range keys {
		values = append(values, e.rows[key])
	}
	return values, nil
}

func (e *mapEngine) Range(string, string, int, int) ([]engine.Row, error) {
	time.Sleep(e.rangeTakes)
	return nil, nil
}

var readKey = kv.Key{Space: "records", Name: "a"}

// holding returns a shard in which readKey has a value of the given size.
func holding(t *testing.T, size int) *mapEngine {
	e := &mapEngine{rows: map[string][]byte{}}
	b := shard.NewBatch(e, nil)
	must.Pass(t, b.Configure(kv.Settings{Map: &kv.Map{Epoch: 1, Shards: [][]string{{"a"}}, Moving: true}}))
	b.Swap(&kv.Request{Write: kv.Write{Key: readKey, Value: make([]byte, size)}})
	changes, _, err := b.Finish()
	must.Pass(t, err)
	for _, row := range changes.Rows {
		e.rows[row.Key] = row.Value
	}
	return e
}

// readAtOnce queues all the requests at a server of e, and calls ended as each is answered.
func readAtOnce(t *testing.T, e *mapEngine, requests []kv.Request, ended func(*job)) {
	s := &server{peers: &manage.Client{Client: new(kv.Client)}, engine: e, log: slog.New(slog.DiscardHandler)}
	s.reads.queue, s.ranges.queue = make(queue, maxQueued), make(queue, maxQueued)
	var jobs []*job
	for _, r := range requests {
		j := &job{ctx: t.Context(), request: r, ended: ended, done: make(chan struct{})}
		jobs = append(jobs, j)
		s.addRead(j)
	}
	ctx, cancel := context.WithCancel(t.Context())
	var reader sync.WaitGroup
	defer reader.Wait()
	defer cancel()
	reader.Go(func() { s.runReads(ctx, &s.reads) })
	reader.Go(func() { s.runReads(ctx, &s.ranges) })
	for _, j := range jobs {
		if <-j.done; j.err != nil || j.answer.Status != kv.OK {
			t.Fatalf("a read ended with status %d and %v", j.answer.Status, j.err)
		}
	}
}

func TestABatchOfReadsIsBoundedInBytes(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		// The manual allows a server 550 MiB for all that does not grow with its cache.
		const size, most = 1_000_000, 64 << 20
		e, requests := holding(t, size), make([]kv.Request, 100)
		for i := range requests {
			requests[i].Key = readKey
		}
		held := map[int64]int{} // by view
		readAtOnce(t, e, requests, func(j *job) {
			if held[e.views.Load()] += len(j.answer.Value); held[e.views.Load()] > most {
				t.Errorf("one batch read %d MiB before it sent any answer", held[e.views.Load()]>>20)
			}
		})
	})
}

// An engine passes each deleted entry of an index again in every range, until it has compacted them.
func TestASlowRangeHoldsUpNoReadOfOneKey(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		e, requests := holding(t, 1), make([]kv.Request, 11)
		e.rangeTakes = 80 * time.Millisecond
		for i := range requests {
			requests[i].Key, requests[i].Step = kv.Key{Space: kv.IndexSpace("orders"), Name: "open"}, &kv.Step{Kind: kv.StepRange, Number: 10}
		}
		requests[len(requests)-1] = kv.Request{Write: kv.Write{Key: readKey}}
		began := time.Now()
		readAtOnce(t, e, requests, func(j *job) {
			if took := time.Since(began); j.request.Step == nil && took >= e.rangeTakes {
				t.Errorf("a read of another table waited %v behind ten ranges", took)
			}
		})
	})
}

// A largeEngine counts the most bytes that it has returned at once, as if each record had 1 MB.
type largeEngine struct {
	*mapEngine
	most int
}

func (e *largeEngine) View(_ context.Context, read func(engine.Reader) error) error { return read(e) }
func (e *largeEngine) Begin(context.Context) (engine.Txn, error)                    { return e, nil }

func (e *largeEngine) Get(keys []string) ([][]byte, error) {
	e.most = max(e.most, len(keys)*1_000_000)
	return e.mapEngine.Get(keys)
}

func (e *largeEngine) GetAhead(keys []string) ([][]byte, error) {
	if len(keys)*1_000_000 > engine.MaxAhead {
		return nil, engine.ErrTooLarge
	}
	return e.Get(keys)
}

func TestABatchWhoseRowsAreTooLargeIsCutAndFailsNothing(t *testing.T) {
	for _, reads := range []bool{true, false} {
		bubble.Test(t, func(t *testing.T) {
			e := &largeEngine{mapEngine: holding(t, 1)}
			s := &server{peers: &manage.Client{Client: new(kv.Client)}, engine: e, log: slog.New(slog.DiscardHandler)}
			var jobs []*job
			for i := range 300 {
				j := &job{ctx: t.Context(), reads: true, done: make(chan struct{})}
				j.request.Key = kv.Key{Space: "records", Name: fmt.Sprint(i)}
				jobs = append(jobs, j)
			}
			for left := jobs; len(left) > 0; {
				if reads {
					left = left[len(s.answerReads(t.Context(), &s.reads, left[:min(len(left), s.reads.limit.get())])):]
				} else {
					left, _ = s.runBatch(t.Context(), slices.Clone(left))
				}
			}
			for _, j := range jobs {
				must.Pass(t, j.err)
			}
			if e.most > engine.MaxAhead {
				t.Errorf("a batch read %d MiB at once", e.most>>20)
			}
		})
	}
}
