package audit

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/placewell/placewell/e2e/audit/wire"
)

const (
	forever = time.Duration(math.MaxInt64)
	// grace is how long after a fault has healed a request may still fail.
	grace = 10 * time.Second
	// longestLease is the default lease on a clock that is 10% slow.
	longestLease = 10 * time.Second * 10 / 9
)

// The outcomes that a client sees. It records broken when it gets no whole response.
const (
	done     = "done"
	refused  = "refused"
	failed   = "failed"
	unknown  = "unknown"
	running  = "running"
	mismatch = "mismatch"
	broken   = "broken"
)

// The reasons for which an attempt is sent.
const (
	first    = "first"
	twin     = "twin" // one of two that are sent at once, with one key
	retry    = "retry"
	stranger = "stranger" // the key of a finished request, with other credentials or none
)

// Span is an interval on the host's monotonic clock.
type Span struct{ Start, End time.Duration }

func (s Span) within(outer Span) bool { return outer.Start <= s.Start && s.End <= outer.End }

// Attempt is one HTTP exchange.
type Attempt struct {
	Span
	Name, Role string
	Order      wire.Order
	Keyed      bool
	// Caller is the credential, which is sent in the header CallerIn.
	Caller, CallerIn string
	// Site, if set, is sent as the Host in place of the gateway's address.
	Site, Gateway string
	// SentID is the request ID that the client chose, and GotID the one in the response.
	SentID, GotID string
	// Earlier is how many attempts the client says that it has made.
	Earlier int `json:",omitempty"`

	Status          int
	Outcome, Cookie string
	// Version is set if this attempt ran, and Original if it got a replay.
	Version, Original uint64
	Answer            wire.Answer
	// Text is the body of anything but an answer, or the client's error.
	Text string `json:",omitempty"`
}

func (a Attempt) String() string {
	return fmt.Sprintf("%s attempt %s of %+v at %s, %v to %v: %d %s %q", a.Role, a.Name, a.Order, a.Gateway, a.Start, a.End, a.Status, a.Outcome, a.Text)
}

func (a Attempt) answered() bool { return a.Outcome == done && a.Status == 200 }

// final reports whether the request has an outcome that its key must give from now on.
func (a Attempt) final() bool { return a.Outcome == done || a.Outcome == failed }

// Fault lasts from just before a strike until it is healed.
type Fault struct {
	Span
	Name string
	// Harmless is set if it may fail no request, as when a group keeps its majority.
	Harmless bool
	// Isolated is the gateway of a machine that could reach no manager during Isolation.
	Isolated  string
	Isolation Span
}

// Loss is a destruction of the store's disks. What ended before Safe survives it, and
// what starts after Struck meets only the state that was recovered.
type Loss struct {
	Safe, Struck time.Duration
	// Mended is when the operator's command returned, after which earlier answers may be
	// unknown. It is 0 if keys and tables went back to one instant.
	Mended time.Duration
}

// endsAnswer reports whether the loss may have made the answer of first unknown to retry.
func (l Loss) endsAnswer(first, retry Span) bool {
	return first.Start < l.Mended && retry.End > l.Struck
}

// separates reports whether the loss may have undone earlier before later ended.
func (l Loss) separates(earlier, later Span) bool {
	return earlier.End > l.Safe && earlier.Start < l.Struck && later.End > l.Struck
}

// Release is a time during which the operator was told that one build serves.
type Release struct {
	Span
	Build string
	// Standby is the build that is kept warm meanwhile, if the test knows of one.
	Standby string `json:",omitempty"`
}

// History is all that the clients, the application and the operator recorded.
type History struct {
	Attempts []Attempt
	Events   []wire.Event
	// Chores are the events of work outside requests.
	Chores   []wire.Event
	Faults   []Fault
	Losses   []Loss
	Releases []Release
	// Settlements are the calls of placewell.Settle.
	Settlements []Settlement
}

// excused reports whether a fault may have failed work that took this span.
func (h *History) excused(s Span) bool {
	return slices.ContainsFunc(h.Faults, func(f Fault) bool { return !f.Harmless && s.End >= f.Start && s.Start-grace <= f.End })
}

func (h *History) separated(earlier, later Span) bool {
	return slices.ContainsFunc(h.Losses, func(l Loss) bool { return l.separates(earlier, later) })
}

func groupBy[T any, K comparable](all []T, key func(T) K) map[K][]T {
	groups := map[K][]T{}
	for _, item := range all {
		groups[key(item)] = append(groups[key(item)], item)
	}
	return groups
}
