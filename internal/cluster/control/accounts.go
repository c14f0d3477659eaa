package control

import "time"

// Fate is how a request ended, as far as that bears on the version that it was given to.
type Fate uint8

// The fates. A request that only repeated another's idempotency key has none.
const (
	// Answered is a whole response with a status under 400, and Rejected one from 400 to 499.
	Answered Fate = iota
	Rejected
	// Failed is a 5xx status, a response that broke off, or no process to take the request.
	Failed
	// Abandoned means that its client stopped waiting for the handler.
	Abandoned
	// Shed means that it was refused, or that its client left, because it had to wait for its turn.
	Shed
	// Unrouted means that the version has no route for it, although the version before had.
	Unrouted
	// Redirected counts those of the Answered that were sent elsewhere.
	Redirected
	// Fates is the number of fates.
	Fates
)

// Tally adds up requests that have ended. Its times are in seconds.
type Tally struct {
	_     struct{} `cbor:",toarray"`
	Count [Fates]uint64
	// Took adds up the times that the Answered took, and Squares their
	// squares. Fastest is the least of them.
	Took, Squares, Fastest float64
	// Queued adds up the waits for processors, the network and the store, of the Timed requests.
	Timed  uint64
	Queued float64
}

// Answer counts a request as Answered.
func (t *Tally) Answer(took time.Duration) {
	seconds := took.Seconds()
	if t.Count[Answered] == 0 || seconds < t.Fastest {
		t.Fastest = seconds
	}
	t.Count[Answered]++
	t.Took += seconds
	t.Squares += seconds * seconds
}

// End counts a request under its fate.
func (t *Tally) End(fate Fate, took time.Duration) {
	if fate == Answered || fate == Redirected {
		t.Answer(took)
	}
	if fate != Answered {
		t.Count[fate]++
	}
}

// Requests returns how many requests have ended.
func (t *Tally) Requests() (n uint64) {
	for _, count := range t.Count[:Redirected] {
		n += count
	}
	return n
}

// Add adds other's requests.
func (t *Tally) Add(other *Tally) {
	if other.Count[Answered] > 0 && (t.Count[Answered] == 0 || other.Fastest < t.Fastest) {
		t.Fastest = other.Fastest
	}
	for fate, n := range other.Count {
		t.Count[fate] += n
	}
	t.Took += other.Took
	t.Squares += other.Squares
	t.Timed += other.Timed
	t.Queued += other.Queued
}

// Cohort is the requests for one route that reached one gateway at about the same time.
type Cohort struct {
	_ struct{} `cbor:",toarray"`
	// Oldest and Youngest say how long before the report its first and last request arrived.
	Oldest, Youngest time.Duration
	// Waiting counts all that have no response yet, whether or not an earlier report did too.
	Waiting uint64
	// Ended holds those that have ended since the last report.
	Ended Tally
}

// Account says what has become of the requests for a route. Every request that a gateway has
// routed is in one cohort, from its arrival until its end has been reported. Only an event stream
// or an upgrade is in none between its head and its end, and is then counted as if it had just arrived.
type Account struct {
	// Pattern is the route's. For Unrouted requests it is that of the version before.
	Pattern string
	Cohorts []Cohort
}
