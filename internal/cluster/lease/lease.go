// Package lease decides when a node may work, and to which version its gateway
// may admit requests. It is pure: a Grantor on the leading manager and a Holder
// on each node are handed the time and each other's messages.
//
// The one assumption is that every clock runs within 10% of the true rate.
// Instants never cross machines, only durations, which are shrunk when they
// grant a right and stretched when they wait one out.
//
// The invariant is that every right to a version, from any leader, ends before
// any right to a later version begins. Each grant keeps it by itself, so grants
// may be lost, repeated or reordered, and a holder uses the union of them all.
// The one exception is a recall: a holder gives up what it has for a shorter right,
// and the leader relies on that only once the holder has confirmed it.
package lease

import (
	"time"

	"github.com/placewell/placewell/internal/base/clock"
	"github.com/placewell/placewell/internal/cluster/control"
)

// DefaultLength is the length of a lease, long enough to outlast an election.
const DefaultLength = 10 * time.Second

// The fastest clock ticks at most fast times while the slowest ticks slow times.
const fast, slow = 11, 9

// Stretch returns how long to wait to be sure that d has passed on every clock.
func Stretch(d time.Duration) time.Duration { return (d*fast + slow - 1) / slow }

// Shrink returns a duration that, on any clock, ends before d does on this one.
func Shrink(d time.Duration) time.Duration { return d * slow / fast }

// Request asks for a lease and for rights to admit.
type Request struct {
	Holder control.Incarnation
	// Sent is the request's nonce. Only its holder reads it as a time.
	Sent clock.Time
	// Yielded names the last recall that the holder followed.
	Yielded Recall `cbor:",omitempty"`
	// Countdown, if set, says that the holder wants only the Countdown to that version's cut.
	Countdown control.Version `cbor:"-"`
}

// Recall names one attempt to end every right to a version early. 0 is none.
type Recall = uint64

// Grant answers a Request.
type Grant struct {
	Request Request
	// Length is the lease, counted from when the request was sent.
	Length time.Duration
	// Floor is the oldest version whose processes the lease covers.
	Floor control.Version
	// Ended lists the versions above Floor that it does not cover either.
	Ended []control.Version `cbor:",omitempty"`
	// Standby is the latest version that became a standby. A node that was away must
	// learn that with its lease, since its orders may come later.
	Standby control.Version `cbor:",omitempty"`
	// Older and Newer are the rights on either side of the latest cut.
	Older, Newer Right
	// Pace is the least time between requests that the leader can bear.
	Pace time.Duration
	// Recall, if set, asks the holder to keep Newer in place of its earlier rights.
	Recall Recall `cbor:",omitempty"`
	// Log identifies the managers' log, which is new after a bootstrap, restore or recovery.
	Log uint64 `cbor:",omitempty"`
	// Counts says that a Countdown may tighten Older and Newer.
	Counts bool `cbor:",omitempty"`
}

// Right allows a gateway to admit requests to a version. Version 0 is no right.
type Right struct {
	Version control.Version
	// After is counted from the grant's receipt, and For from the request's send.
	After, For time.Duration
}
