package kv

import "time"

// A Move takes some slots from one shard, the giver, to another, the taker.
type Move struct {
	Giver, Layout int
	Span          Span
	// Generation and ID order a giver's moves. A taker refuses one once it has met a later.
	Generation, ID uint64
	// Began is that of the generation.
	Began Instant
}

// A Transfer is one page of a move.
type Transfer struct {
	Move Move
	// The taker applies Rows only if its cursor is From, and then sets that to To. A move's first
	// transfer has neither a From nor rows, and has the taker drop whatever it holds in the slots.
	From, To []byte
	Rows     []byte
	// Time is the giver's, in milliseconds, when it read the rows.
	Time uint64
	// Calendar is the giver's date for expiry. A new shard starts from it, since its wall clock may be wrong.
	Calendar time.Duration
	// Released is the giver's time when it stopped serving the slots, or 0.
	Released uint64
	// Grant says that no page follows. The taker must not fall below the giver's Revision and Floor.
	Grant           bool
	Revision, Floor uint64
	// Fenced lists the versions above Floor that the giver refuses too.
	Fenced []uint64 `cbor:",omitempty"`
	// Usual is the p99 of the giver's commits. A new shard has none of its own by which to pace the move.
	Usual time.Duration
	// Following are the next pages. Each gets a batch of its own, and does not wait for the last to commit.
	Following []Transfer
	// The Client sets Instant here, and notes that of the Progress. So a release precedes its grant, and that the giver's drop.
	Instant Instant
}

// Progress is a taker's account of a move.
type Progress struct {
	// Status is Elsewhere if the move is not, or not yet, one for this shard.
	Status Status
	Cursor []byte
	// Taken means that this very transfer was applied, and Granted that the taker owns the slots.
	Taken, Granted bool
	// SmallPages is set by a taker whose writes wait for the whole commit of each page.
	SmallPages bool
	// Aged is a time of the giver's. Each expiring record that the taker has is at least as old as it was then.
	Aged    uint64
	Instant Instant
}
