package store

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/placewell/placewell/internal/base/metrics"
	"github.com/placewell/placewell/internal/base/pace"
	"github.com/placewell/placewell/internal/store/kv"
)

// batches counts once for each batch, so that an operation pays nothing for it.
type batches struct {
	count, operations, failed, nanoseconds atomic.Int64
	// governor paces moves and chores by the batches that carry requests.
	governor pace.Governor
}

func (b *batches) add(jobs []*job, began time.Time, err error) {
	if len(jobs) == 0 {
		return
	}
	b.count.Add(1)
	b.operations.Add(int64(len(jobs)))
	b.nanoseconds.Add(int64(time.Since(began)))
	if err != nil {
		b.failed.Add(int64(len(jobs)))
	} else if slices.ContainsFunc(jobs, func(j *job) bool { return j.change == nil }) {
		b.governor.Note(began, time.Since(began))
	} else {
		b.governor.Note(began, 0)
	}
}

func (b *batches) measure(p metrics.Page, kind string, waiting int) {
	p.Counter("store_operations_total", "Operations that reached a batch.", float64(b.operations.Load()), "kind", kind)
	p.Counter("store_failed_operations_total",
		"Those whose batch was refused, or had an unknown outcome.", float64(b.failed.Load()), "kind", kind)
	p.Counter("store_batches_total", "Batches of operations.", float64(b.count.Load()), "kind", kind)
	p.Counter("store_batch_seconds_total", "The time that they took, replication included.",
		time.Duration(b.nanoseconds.Load()).Seconds(), "kind", kind)
	p.Gauge("store_queued_operations", "Operations that wait for a batch.", float64(waiting), "kind", kind)
}

// arrivals counts calls by what they ask for, which shows the cause of a rise in load.
type arrivals struct {
	gets, swaps, searches atomic.Int64
	steps                 [len(kv.StepNames)]atomic.Int64
}

func (a *arrivals) add(r *kv.Request, op uint16) {
	switch {
	case r.Step != nil:
		a.steps[r.Step.Kind].Add(1)
	case op == kv.OpGet:
		a.gets.Add(1)
	default:
		a.swaps.Add(1)
	}
}

func (a *arrivals) measure(p metrics.Page) {
	count := func(step string, calls *atomic.Int64) {
		p.Counter("store_calls_total", "Calls that it was sent, by what they ask for.", float64(calls.Load()), "step", step)
	}
	count("get", &a.gets)
	count("swap", &a.swaps)
	count("find_leader", &a.searches)
	for kind, name := range kv.StepNames {
		count(name, &a.steps[kind])
	}
}

func (s *server) measure(p metrics.Page) {
	s.arrivals.measure(p)
	s.read.measure(p, "read", len(s.reads.queue)+len(s.ranges.queue))
	s.written.measure(p, "write", len(s.writes))
	p.Counter("store_guesses_total", "Writes that lost, and were answered without waiting for a commit.", float64(s.guessed.Load()))
	p.Counter("store_lock_waits_total", "Waits for a transaction's lock, each of at most 0.1 s.", float64(s.lockWaits.count.Load()))
	p.Counter("store_relayed_total", "Writes that it answered as a follower, ahead of the leader.", float64(s.relay.sent.Load()))
	p.Counter("store_forwarded_total", "Calls that it forwarded to its leader, for clients that could not reach that.", float64(s.forwarder.sent.Load()))
	p.Counter("store_hand_overs_total", "Times that it gave up the lead because most clients could not reach it.", float64(s.forwarder.handOvers.Load()))
	ctx, cancel := context.WithTimeout(context.Background(), stallAfter)
	defer cancel()
	_, err := s.engine.Describe(ctx)
	p.Flag("store_engine_up", "Whether the server can reach its storage, such as PostgreSQL.", err == nil)
	p.Flag("store_writes_failing", "Whether its latest batch of writes failed.", s.failing.Load())
	if replicated, ok := s.engine.(interface{ Measure(metrics.Page) }); ok {
		replicated.Measure(p)
	}
}
