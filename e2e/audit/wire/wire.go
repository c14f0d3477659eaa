// Package wire holds what the audit's application and its client say to each other.
package wire

import (
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"
)

// Now reads the host's monotonic clock, which every process shares.
func Now() time.Duration {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_MONOTONIC, &now) // fails only for an unknown clock
	return time.Duration(now.Nano())
}

// AttemptHeader names one attempt. It is a tracing header, so a retry may change it.
const AttemptHeader = "X-Request-Id"

// CredentialHeaders are the headers that may name the caller. The application declares none.
var CredentialHeaders = []string{"Authorization", "X-Auth-Token", "X-Tenant", "Cookie"}

// The operations. The first two use a record of two lists, and the rest a register.
const (
	Append = "append"
	List   = "list"
	Put    = "put"
	Get    = "get"
	Delete = "delete"
)

// Order is the body of a request, and the same in each of its attempts.
type Order struct {
	ID, Op, Key string
	// Phone selects the second list, which only the build "readd" has.
	Phone bool `json:",omitempty"`
	// Hops is the number of module calls, from 0 to 2, before the table is used.
	Hops int `json:",omitempty"`
	// Sleep passes just before the table is used.
	Sleep time.Duration `json:",omitempty"`
	// Fail makes the handler report a failure after its work.
	Fail bool `json:",omitempty"`
	// Settles makes the handler store its token first, so that the key can be settled.
	Settles bool `json:",omitempty"`
	// Sicken is what befalls the replica that runs the last hop.
	Sicken string `json:",omitempty"`
	// Padding is how many more bytes each module call and its reply carry.
	Padding int `json:",omitempty"`
}

// The sicknesses. Each lasts as long as its process.
const (
	Deadlock = "deadlock"
	Crash    = "crash"
	Swell    = "swell"
)

// The results of settling a key. Anything else is an error that may have stored the answer.
const (
	Settled  = "settled"
	Declined = "declined"
	TooEarly = "too early"
)

// OnList reports whether the order uses a list, and not a register.
func (o Order) OnList() bool { return o.Op == Append || o.Op == List }

// Writes reports whether the order changes its record.
func (o Order) Writes() bool { return o.Op != List && o.Op != Get }

// Answer is the body of a response. What an attempt appends or puts is its own name.
type Answer struct {
	Order, Attempt, Caller, Build string
	// Value is the register, or the list with a comma after each element.
	Value string
	// Skipped is set if the build has no such list.
	Skipped bool `json:",omitempty"`
	// Settler names the settlement that made this answer, which then has no attempt.
	Settler string `json:",omitempty"`
	// Padding travels only between modules.
	Padding string `json:"-"`
}

// The events of a step. Began is logged by the step, and Refused and Unknown by whoever
// called it. Garbled is logged by whoever gets other padding than was sent.
const (
	Began   = "began"
	Garbled = "garbled"
	Refused = "refused"
	Unknown = "unknown"
)

// The events of work outside requests, which have no attempt. Worked and RanJob mean that
// the context of background work or of the job was live. Wrote is a confirmed write by a
// goroutine that the runtime does not know of, and has no version.
const (
	Worked = "worked"
	RanJob = "ran job"
	Wrote  = "wrote"
)

// The builds that fail on purpose: the first every order, and the second those of two hops.
const (
	Bad   = "bad"
	Flaky = "flaky"
)

// FailsOn reports whether a handler of the build reports a failure after its work.
func (o Order) FailsOn(build string) bool {
	return o.Fail || build == Bad || build == Flaky && o.Hops == 2
}

// TableStep follows the steps 0 to Hops, which are the handler and the methods.
const TableStep = 9

// Event is a line of the execution log.
type Event struct {
	Attempt, What, Build string
	Step, Process        int
	Version              uint64
	At                   time.Duration
	RequestID            string `json:",omitempty"`
	// Since is when the work outside requests began: the run, or the write.
	Since time.Duration `json:",omitempty"`
}

// HoldFile names the file in a test's directory that keeps a build from opening for as long as it exists.
func HoldFile(dir, build string) string { return filepath.Join(dir, "hold-"+build) }
