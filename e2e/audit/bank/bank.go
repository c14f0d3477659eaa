// Package bank checks docs/transactions.md from outside. Its clients send small transactions to the
// program in ./program, whose modules run in separate processes, and Check judges what they saw:
//
//	rule          what is promised
//	serializable  the transactions on lists have one order, which agrees with real time
//	atomic        a commit has all its writes, and any other verdict has none
//	conserved     the balances always sum to 0, and end as the commits left them
//	counters      a counter is never oversold or falsely short, and ends as the commits left it
//	at most once  no operation runs twice
//	replays       a key's verdict and results never change
package bank

import "time"

// The kinds of operations.
const (
	Read    = "read"    // Get of a list
	Append  = "append"  // Update of a list, which adds the transaction's ID
	Rewrite = "rewrite" // the same by Get and Put, so only the commit's check protects it
	Insert  = "insert"  // Insert of a list that no other transaction writes
	Balance = "balance" // Get of an account
	Add     = "add"     // Update of an account, which is deleted at 0
	Take    = "take"
	Hold    = "hold" // TakeOrAbort, whose shortage shows only at the commit
	Give    = "give"
	Bounds  = "bounds"
)

// The ways to run a transaction.
const (
	Route      = "route"      // on an Atomic route
	Keyed      = "keyed"      // the same, with an Idempotency-Key
	Atomically = "atomically" // in state.Atomically
	Plain      = "plain"      // one operation, outside any transaction
)

// The verdicts.
const (
	Committed = "committed"
	Declined  = "declined" // The body gave its own error, so its reads held and it wrote nothing.
	Aborted   = "aborted"
	Unknown   = "unknown"
)

// Accounts is the number of accounts. A transaction reads the balances of all or none.
const Accounts = 6

// An Op is one operation, which runs in the module with that number.
type Op struct {
	Kind, Key string
	Amount    int64
	Module    int
}

// A Result is what an operation saw. A write to a list sees it as it was before.
type Result struct {
	List        []int
	Balance     int64
	Short       bool
	Least, Most int64
}

// An Order asks for a transaction.
type Order struct {
	ID      int
	Way     string
	Ops     []Op
	Decline bool
	// Linger is how long the body goes on after its last operation, so that others meet its locks.
	Linger time.Duration
}

// An Answer has a Result for each operation, up to the first Take that was short.
type Answer struct {
	Verdict string
	Results []Result
}

// A Txn is what a client knows of a transaction.
type Txn struct {
	Order
	Answer
	// End is when the verdict came. It is never, for an Unknown one.
	Start, End time.Duration
	// Replay is what its key was told again after the run, if it was asked.
	Replay *Answer
}

// A History is all that Check needs.
type History struct {
	Txns []Txn
	// Lists, Balances and Counters are read once every transaction has ended.
	Lists              map[string][]int
	Balances, Counters map[string]int64
	// Runs has a line for each operation that the program began.
	Runs []string
}
