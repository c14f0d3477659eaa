// Package later checks what docs/tasks.md promises. Its program logs each attempt to a file, which no
// restore takes back, and counts each task's effects in a table. Check has the rules.
package later

import "time"

// The kinds of task, which are named after their options. Only the runtime sends a Tick.
const (
	Plain         = "worker.Plain"
	Retried       = "worker.Retried"
	Atomic        = "worker.Atomic"
	AtomicRetried = "worker.AtomicRetried"
	Long          = "worker.Long"
	Tick          = "worker.Tick"
)

// Kinds has those that an order may name.
var Kinds = []string{Plain, Retried, Atomic, AtomicRetried, Long}

// The ways to send a task.
const (
	Alone     = "alone"
	Committed = "in a transaction"
	Declined  = "in a transaction that is declined"
)

// What a sender is told. The zero value says that the outcome is unknown.
const (
	Stored    = "stored"
	NotStored = "not stored"
)

// An Order asks the program to send one task.
type Order struct {
	ID, Kind, Way string
	Due           time.Time
	// Linger keeps the transaction open after the task has its lock, and Work is how long an attempt takes.
	Linger, Work time.Duration
	// FailFirst makes the first attempt fail after its write.
	FailFirst bool
}

// An Answer is the program's to an Order.
type Answer struct {
	Verdict string
	Version uint64
}

// A Send is an order as its client saw it.
type Send struct {
	Order
	Answer
	Start, End time.Time
}

// An Event is the start of an attempt, or its successful end.
type Event struct {
	// ID is the order's, or the time of a Tick.
	ID, TaskID string
	Attempt    int
	Version    uint64
	Time       time.Time
	// Callee is the version that made the attempt's write. It is 0 at the start.
	Callee uint64
}

// A Record is what the table has for an order.
type Record struct {
	// Sent is written with the task, or after it.
	Sent    bool
	Effects int
}

// A Restore took the store back to some time after Safe, with a command that ran from Start to End.
// Floor is the last version before it, and Resumed is when the operator let its tasks run.
type Restore struct {
	Safe, Start, End, Resumed time.Time
	Floor                     uint64
}

// A History is all that is known once no task waits or runs.
type History struct {
	Sends    []Send
	Events   []Event
	Restores []Restore
	Records  map[string]Record
	// GaveUp has the cause of each order's task that the operator is shown as failed.
	GaveUp map[string]string
	// Faultless says that no member was struck.
	Faultless bool
}
