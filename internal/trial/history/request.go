// Package history holds what was seen during a trial: the clients' requests, and
// the timeline of commands and faults. All times count from the start of the
// first phase, on one clock.
package history

import (
	"cmp"
	"fmt"
	"strings"
	"time"

	"github.com/placewell/placewell/internal/trial/workload"
)

// The values of the Placewell-Outcome header.
const (
	Done     = "done"
	Refused  = "refused"
	Failed   = "failed"
	Aborted  = "aborted"
	Unknown  = "unknown"
	Running  = "running"
	Mismatch = "mismatch"
)

// The ways in which an attempt gets no response.
const (
	NoConnect = "no connect" // nothing was sent
	Broken    = "broken"
	Silent    = "silent"
)

// Request is one request and every attempt at it.
type Request struct {
	ID    string
	Route *workload.Route
	Key   int64
	Due   time.Duration
	// Customer sent it, if the workload has any.
	Customer string
	// MayBeShed says that a crowd, of which it may be part, excuses its refusal.
	InCrowd, MayBeShed bool
	// Attempts holds the client's own in order, and then any probes.
	Attempts []Attempt
}

// Attempt is one exchange with one gateway.
type Attempt struct {
	Gateway     string
	Sent, Ended time.Duration
	// Status is 0 if there was no response, and Lost then says why.
	Status            int
	Lost              string
	Outcome           string
	Version, Original uint64
	// Body is the response's, or the text of the error if there was none.
	Body []byte
	// Probe marks an attempt that only tests a promise. It is checked like any
	// other, but is no part of the traffic's figures.
	Probe bool
}

// Answered reports whether the attempt ended done with status 200.
func (a *Attempt) Answered() bool { return a.Outcome == Done && a.Status == 200 }

// RanNothing reports whether the attempt is known to have had no effect.
func (a *Attempt) RanNothing() bool { return a.Outcome == Refused || a.Lost == NoConnect }

// Last is the attempt that ended the request, or nil if all are probes.
func (r *Request) Last() *Attempt {
	for i := len(r.Attempts) - 1; i >= 0; i-- {
		if !r.Attempts[i].Probe {
			return &r.Attempts[i]
		}
	}
	return nil
}

// String describes the attempt for a person.
func (a Attempt) String() string {
	what := cmp.Or(a.Lost, fmt.Sprintf("%s %d", a.Outcome, a.Status))
	if a.Version != 0 {
		what += fmt.Sprintf(" v%d", a.Version)
	}
	if a.Original != 0 {
		what += fmt.Sprintf(" replay of v%d", a.Original)
	}
	return fmt.Sprintf("%s %.4f-%.4fs %s: %.400s",
		a.Gateway, a.Sent.Seconds(), a.Ended.Seconds(), what, strings.Join(strings.Fields(string(a.Body)), " "))
}
