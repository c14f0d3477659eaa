// Package db is the PostgreSQL side of the booking. See schema.sql.
package db

import (
	"cmp"
	"context"
	"errors"
	"os"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/placewell/placewell/bench/booking/job"
)

// Pool has as many connections as the variable POOL says, or 16.
var Pool = job.Must(pgxpool.New(context.Background(),
	"postgres://postgres@127.0.0.1:15432/postgres?sslmode=disable&pool_max_conns="+cmp.Or(os.Getenv("POOL"), "16")))

// IsFull reports whether a sailing's constraint has failed.
func IsFull(err error) bool {
	e, ok := errors.AsType[*pgconn.PgError](err)
	return ok && e.Code == "23514"
}

// Totals sums what is stored.
func Totals() (t job.Totals, err error) {
	err = Pool.QueryRow(context.Background(), `SELECT (SELECT sum(taken) FROM sailings), (SELECT sum(debited) FROM accounts),
		count(*), count(*) FILTER (WHERE confirmed) FROM bookings`).Scan(&t.Units, &t.Debited, &t.Bookings, &t.Confirmed)
	return t, err
}
