// Package job holds what every implementation of the booking shares.
package job

import (
	"encoding/json"
	"log"
	"net/http"
	"sync/atomic"
)

// The address of a system, the price of a booking, the answer for one that has no room, and the numbers of rows.
const (
	Addr     = "127.0.0.1:18080"
	Price    = 100
	Full     = "full"
	Sailings = 1_000_000
	Accounts = 100_000
)

// Order is a request's body. A is less than B.
type Order struct {
	Key           string
	A, B, Account int32
}

// Totals are read from a system's storage, to check the invariants.
type Totals struct{ Units, Debited, Bookings, Confirmed int64 }

// Done counts the confirmation tasks that this process has run.
var Done atomic.Int64

// Capacity makes sailing 0 small, for the test of refusals.
func Capacity(sailing int32) int64 {
	if sailing == 0 {
		return 10
	}
	return 1e9
}

// Booked is the answer to a booking that was made.
func Booked(key string) string { return "booked " + key }

// Read returns a request's order.
func Read(r *http.Request) (o Order, err error) {
	err = json.NewDecoder(r.Body).Decode(&o)
	o.Key = r.Header.Get("Idempotency-Key")
	return o, err
}

// Reply answers with a value, unless there is an error.
func Reply(w http.ResponseWriter, value any, err error) {
	if err != nil {
		log.Print(err)
		http.Error(w, err.Error(), http.StatusInternalServerError)
		return
	}
	if value == Full {
		w.WriteHeader(http.StatusGone)
	}
	_ = json.NewEncoder(w).Encode(value) // The client has gone.
}

// Serve serves a system with package net/http.
func Serve(book func(Order) (string, error), totals func() (Totals, error)) {
	http.HandleFunc("POST /book", func(w http.ResponseWriter, r *http.Request) {
		o, err := Read(r)
		answer := ""
		if err == nil {
			answer, err = book(o)
		}
		Reply(w, answer, err)
	})
	http.HandleFunc("GET /done", func(w http.ResponseWriter, _ *http.Request) { Reply(w, Done.Load(), nil) })
	http.HandleFunc("GET /totals", func(w http.ResponseWriter, _ *http.Request) {
		t, err := totals()
		Reply(w, t, err)
	})
	log.Fatal(http.ListenAndServe(Addr, nil))
}

// Check exits after an error.
func Check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

// Must is Check for a call that also returns a value.
func Must[T any](v T, err error) T {
	Check(err)
	return v
}
