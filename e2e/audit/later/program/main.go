// Command program sends and runs the tasks of package later.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"os"
	"time"

	"github.com/placewell/placewell"
	"github.com/placewell/placewell/e2e/audit/later"
	"github.com/placewell/placewell/state"
)

var (
	records = state.NewTable[later.Record]("records")
	apply   = placewell.Method[string, uint64]("books.Apply")
	tick    = placewell.Task[time.Time](later.Tick)
	tasks   = declareTasks()

	errAsked = errors.New("the order asked for this failure")
)

func declareTasks() map[string]placewell.TaskContract[later.Order] {
	all := map[string]placewell.TaskContract[later.Order]{}
	for _, kind := range later.Kinds {
		all[kind] = placewell.Task[later.Order](kind)
	}
	return all
}

type front struct{}

func markSent(ctx context.Context, id string) error {
	_, err := records.Update(ctx, id, func(r *later.Record, _ bool) error {
		r.Sent = true
		return nil
	})
	return err
}

func send(ctx context.Context, o later.Order) error {
	if err := tasks[o.Kind].Send(ctx, o, placewell.At(o.Due)); err != nil {
		return err
	}
	if o.Way == later.Alone {
		_ = markSent(ctx, o.ID) // The task is stored all the same.
		return nil
	}
	if err := errors.Join(markSent(ctx, o.ID), state.Flush(ctx)); err != nil {
		return err
	}
	time.Sleep(o.Linger)
	if o.Way == later.Declined {
		return errAsked
	}
	return nil
}

func (*front) serve(w http.ResponseWriter, r *http.Request) {
	var o later.Order
	err := json.NewDecoder(r.Body).Decode(&o)
	switch {
	case err != nil:
	case o.Way == later.Alone:
		err = send(r.Context(), o)
	default:
		err = state.Atomically(r.Context(), func(ctx context.Context) error { return send(ctx, o) })
	}
	answer := later.Answer{Version: placewell.Version(r.Context())}
	switch {
	case err == nil:
		answer.Verdict = later.Stored
	case !errors.Is(err, placewell.ErrUnknown):
		answer.Verdict = later.NotStored
	}
	_ = json.NewEncoder(w).Encode(answer) // The client takes a broken answer for an unknown one.
}

func (*front) scan(w http.ResponseWriter, r *http.Request) {
	all := map[string]later.Record{}
	for cursor, more := "", true; more; more = cursor != "" {
		page, next, err := records.Scan(r.Context(), cursor, 500)
		if err != nil {
			placewell.Fail(w, r, err)
			return
		}
		for _, entry := range page {
			all[entry.Key] = entry.Value
		}
		cursor = next
	}
	_ = json.NewEncoder(w).Encode(all) // The client asks again.
}

type books struct{}

func (*books) apply(ctx context.Context, id string) (uint64, error) {
	_, err := records.Update(ctx, id, func(r *later.Record, _ bool) error {
		r.Effects++
		return nil
	})
	return placewell.Version(ctx), err
}

type settings struct {
	Log string
	// Broken makes every attempt fail.
	Broken bool
}

type worker struct {
	log    *os.File
	broken bool
}

func open(_ context.Context, s settings) (*worker, error) {
	log, err := os.OpenFile(s.Log, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
	return &worker{log, s.Broken}, err
}

func (w *worker) Close() error { return w.log.Close() }

func (w *worker) note(ctx context.Context, id string, callee uint64) error {
	return json.NewEncoder(w.log).Encode(later.Event{
		ID: id, TaskID: placewell.TaskID(ctx), Attempt: placewell.TaskAttempt(ctx),
		Version: placewell.Version(ctx), Time: time.Now(), Callee: callee,
	})
}

func (w *worker) run(ctx context.Context, o later.Order) error {
	if err := w.note(ctx, o.ID, 0); err != nil {
		return err
	}
	time.Sleep(o.Work)
	callee, err := apply.Call(ctx, o.ID)
	if err != nil {
		return err
	}
	if w.broken || o.FailFirst && placewell.TaskAttempt(ctx) == 1 {
		return errAsked
	}
	return w.note(ctx, o.ID, callee)
}

func (w *worker) tick(ctx context.Context, due time.Time) error {
	return w.note(ctx, due.UTC().Format(time.RFC3339), 0)
}

func main() {
	brief, retries := placewell.Timeout(3*time.Second), placewell.Retries(30)
	placewell.Main(
		placewell.Define("front", placewell.New[front],
			placewell.Route("POST /send", (*front).serve),
			placewell.Route("POST /scan", (*front).scan)),
		placewell.Define("books", placewell.New[books], placewell.Isolated(), placewell.Bind(apply, (*books).apply)),
		placewell.DefineWith("worker", open,
			placewell.BindTask(tasks[later.Plain], (*worker).run, brief),
			placewell.BindTask(tasks[later.Retried], (*worker).run, brief, retries),
			placewell.BindTask(tasks[later.Atomic], (*worker).run, brief, placewell.Atomic()),
			placewell.BindTask(tasks[later.AtomicRetried], (*worker).run, brief, placewell.Atomic(), retries),
			placewell.BindTask(tasks[later.Long], (*worker).run, placewell.Timeout(3*time.Minute)),
			placewell.BindCron(tick, "* * * * *", "UTC", (*worker).tick, brief)))
}
