package store

import (
	"context"
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/store/engine"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/manage"
	"github.com/placewell/placewell/internal/testing/bubble"
)

// countingEngine is an empty shard that counts the keys of a transaction's first read.
type countingEngine struct {
	engine.Engine
	engine.Txn
	readAhead int
}

func (e *countingEngine) Begin(context.Context) (engine.Txn, error) { return e, nil }
func (e *countingEngine) Clock() engine.Reading                     { return engine.Reading{} }
func (e *countingEngine) Full() bool                                { return false }
func (e *countingEngine) Abort()                                    {}
func (e *countingEngine) Commit(_ engine.Changes, done func(error)) { done(nil) }

func (e *countingEngine) Range(string, string, int, int) ([]engine.Row, error) { return nil, nil }

func (e *countingEngine) Get(keys []string) ([][]byte, error) {
	if e.readAhead == 0 {
		e.readAhead = len(keys)
	}
	return make([][]byte, len(keys)), nil
}

func TestABatchReadsAheadOnlyForWritesThatMayFit(t *testing.T) {
	counting, value := new(countingEngine), make([]byte, kv.MaxValue)
	var jobs []*job
	for i := range 400 {
		j := &job{ctx: t.Context(), done: make(chan struct{})}
		j.request.Key, j.request.Value = kv.Key{Space: "large", Name: fmt.Sprint(i)}, value
		jobs = append(jobs, j)
	}
	(&server{peers: &manage.Client{Client: new(kv.Client)}, engine: counting}).runBatch(t.Context(), jobs)
	if counting.readAhead == 0 || counting.readAhead > 10 {
		t.Errorf("a batch read %d rows ahead, though only a few large writes fit in it", counting.readAhead)
	}
}

// slowEngine takes so long for each key that only a hundred can be read in one transaction.
type slowEngine struct{ countingEngine }

func (e *slowEngine) Begin(context.Context) (engine.Txn, error) { return e, nil }

func (e *slowEngine) Get(keys []string) ([][]byte, error) {
	const inTime = 100
	time.Sleep(time.Duration(min(len(keys), inTime)) * stallAfter / inTime)
	if len(keys) > inTime {
		return nil, context.DeadlineExceeded
	}
	return e.countingEngine.Get(keys)
}

func TestABatchThatCannotReadItsRecordsInTimeIsFollowedBySmallerOnes(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		slow := new(slowEngine)
		s := &server{peers: &manage.Client{Client: new(kv.Client)}, engine: slow, writes: make(queue, maxQueued), log: slog.New(slog.DiscardHandler)}
		for range 2 {
			for i := range 400 {
				j := &job{ctx: t.Context(), done: make(chan struct{})}
				j.request.Key, j.request.Delete = kv.Key{Space: "large", Name: fmt.Sprint(i)}, true
				s.writes.add(j)
			}
			s.runBatch(t.Context(), nil)
		}
		if slow.readAhead == 0 {
			t.Error("the writes that were sent again have failed again")
		}
		for range 10 {
			s.writeLimit.note(s.writeLimit.get(), 0, time.Millisecond, false)
		}
		if got := s.writeLimit.get(); got != maxBatch {
			t.Errorf("after quick batches, the limit is %d", got)
		}
	})
}
