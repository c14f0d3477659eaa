package store

import (
	"sync"
	"time"

	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/manage"
	"github.com/placewell/placewell/internal/store/shard"
)

// renewBefore is how long before its lease ends a server calls the roll for another.
const renewBefore = 2 * shard.TickEvery

var (
	errUnleased = outcome.Refused("this server cannot tell which database the shard's other servers use, and waits for them or for the leading manager")
	errLapsed   = outcome.Unknown("this server's lease on its database ended during the commit")
)

// A tenure is a server's unbroken use of one PostgreSQL database; see kv.Grantor. Its times are readings of kv.Stopwatch.
type tenure struct {
	mu       sync.Mutex
	shard    kv.ShardID
	database uint64
	// The server first read the rows at began, and last at read.
	began, read uint64
	// bidsFrom is when the leases end that other servers may have from roll calls which this one answered before it began.
	bidsFrom uint64
	leasedTo uint64
}

// see takes note of the rows that the server has just read.
func (t *tenure) see(v *shard.View) {
	if v.Stopped() {
		t.end()
	} else if v.Err() == nil {
		t.turnTo(v.Settings().ID(), v.Database())
	}
}

func (t *tenure) end() { t.turnTo(kv.Unnamed, 0) }

func (t *tenure) turnTo(id kv.ShardID, database uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.read = kv.Stopwatch(); id != t.shard || database != t.database {
		t.shard, t.database, t.began, t.leasedTo = id, database, t.read, 0
		t.bidsFrom = t.began + uint64(manage.DatabaseLeaseOver)
	}
}

// ask returns a bid for a roll call.
func (t *tenure) ask() manage.Bid {
	t.mu.Lock()
	defer t.mu.Unlock()
	return manage.Bid{Shard: t.shard, Database: t.database, Stopwatch: kv.Stopwatch()}
}

// askManagers returns a bid for the leading manager, or none. One for a silent database would keep the others from its successor.
func (t *tenure) askManagers() manage.Bid {
	bid := t.ask()
	t.mu.Lock()
	defer t.mu.Unlock()
	if bid.Database == 0 || bid.Shard == kv.Unnamed || bid.Stopwatch < t.bidsFrom || bid.Stopwatch > t.read+uint64(manage.DatabaseLease) {
		return manage.Bid{}
	}
	return bid
}

// extend takes a bid that has been granted. One of an earlier tenure or process counts for nothing.
func (t *tenure) extend(granted manage.Bid) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if granted.Database == t.database && t.began <= granted.Stopwatch && granted.Stopwatch <= kv.Stopwatch() {
		t.bidsFrom, t.leasedTo = 0, max(t.leasedTo, granted.Stopwatch+uint64(manage.DatabaseLease))
	}
}

// leaseNeeded returns the database on which a server needs a lease to use some rows, or 0.
// Nobody would grant one for a shard that has not been promised reminders.
func leaseNeeded(v *shard.View) (database uint64) {
	if !v.NeedsReminder(false) {
		return 0
	}
	return v.Database()
}

// allows reports whether the server has what leaseNeeded has asked for, and will for some time more.
func (t *tenure) allows(database uint64, more time.Duration) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return database == 0 || database == t.database && kv.Stopwatch()+uint64(more) < t.leasedTo
}
