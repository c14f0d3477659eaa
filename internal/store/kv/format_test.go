package kv

import (
	"testing"

	"github.com/placewell/placewell/internal/base/field"
)

// A server of v0.9.0 refuses a listing with anything after its instant, and a lock with more than two flags.
func TestAShardOfTheLastReleaseCanParseWhatItIsSent(t *testing.T) {
	lock := Lock{Txn: Txn{ID: 1}, Key: Key{"table", "key"}, Wounded: true, Waiting: true, Served: true, Expected: true}
	o := operation{Request: Request{Step: &Step{Kind: StepAsk, Locks: []Lock{lock}}}, listing: &Listing{Instant: 1, PassesLocks: true}}
	o.dropRefinements()

	in := field.Read(o.listing.Append(nil))
	readListing(&in)
	if in.Uint(); in.End() != nil {
		t.Errorf("the listing: %v", in.End())
	}
	encoded := AppendLocks(nil, o.Step.Locks)
	if flags := encoded[len(encoded)-1]; flags != 3 {
		t.Errorf("the lock has the flags %b", flags)
	}
}
