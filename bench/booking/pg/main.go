// Pg is plain Go on PostgreSQL: one statement for each booking, and an outbox.
// With -batch, the bookings that are waiting share one transaction.
package main

import (
	"context"
	"flag"
	"time"

	"github.com/placewell/placewell/bench/booking/db"
	"github.com/placewell/placewell/bench/booking/job"
)

var ctx = context.Background()

func book(o job.Order) (answer string, err error) {
	err = db.Pool.QueryRow(ctx, "SELECT book($1, $2, $3, $4)", o.Key, o.A, o.B, o.Account).Scan(&answer)
	if db.IsFull(err) {
		err = db.Pool.QueryRow(ctx, `INSERT INTO answers VALUES ($1, $2)
			ON CONFLICT (key) DO UPDATE SET answer = answers.answer RETURNING answer`, o.Key, job.Full).Scan(&answer)
	}
	return answer, err
}

type waiter struct {
	job.Order
	done chan error
}

var waiting = make(chan waiter, 1000)

func bookInBatch(o job.Order) (string, error) {
	w := waiter{o, make(chan error, 1)}
	waiting <- w
	if <-w.done != nil {
		return book(o)
	}
	return job.Booked(o.Key), nil
}

func batcher() {
	for first := range waiting {
		batch := []waiter{first}
		for range len(waiting) {
			batch = append(batch, <-waiting)
		}
		var keys []string
		var a, b, accounts []int32
		for _, w := range batch {
			keys, a, b, accounts = append(keys, w.Key), append(a, w.A), append(b, w.B), append(accounts, w.Account)
		}
		_, err := db.Pool.Exec(ctx, "SELECT book_many($1, $2, $3, $4)", keys, a, b, accounts)
		for _, w := range batch {
			w.done <- err
		}
	}
}

func worker() {
	conn := job.Must(db.Pool.Acquire(ctx)).Hijack()
	job.Must(conn.Exec(ctx, "SET enable_seqscan = off")) // the plan is made while the tables are empty
	for {
		n := job.Must(conn.Exec(ctx, `WITH tasks AS (DELETE FROM outbox WHERE id = ANY (ARRAY(
			SELECT id FROM outbox ORDER BY id LIMIT 2000 FOR UPDATE SKIP LOCKED)) RETURNING key)
			UPDATE bookings SET confirmed = true WHERE key = ANY (ARRAY(SELECT key FROM tasks))`)).RowsAffected()
		if job.Done.Add(n); n < 2000 {
			time.Sleep(50 * time.Millisecond)
		}
	}
}

func main() {
	batch := flag.Bool("batch", false, "combine bookings")
	flag.Parse()
	go worker()
	if *batch {
		go batcher()
		job.Serve(bookInBatch, db.Totals)
	}
	job.Serve(book, db.Totals)
}
