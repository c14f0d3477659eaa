package control

import (
	"time"

	"github.com/placewell/placewell/internal/base/clock"
	"github.com/placewell/placewell/internal/cluster/schema"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/transport/pki"
)

// Stage is how far a version has come. It never decides admission: only a
// lease's rights do.
type Stage uint8

// The stages, in order.
const (
	Starting Stage = iota + 1 // before its cut
	Serving                   // after its cut, beside an older version
	Alone                     // every older version is gone
	Draining                  // after the next version's cut
	Standby                   // drained, and kept for a rollback to adopt. It may not write shared data
)

// Orders is all that the manager wants of one node. Parts behind pointers are
// shared and immutable, so that Since can leave out those that have not changed.
type Orders struct {
	// Stranded tells a node that is leaving that no other machine can take its
	// modules, so that it need not wait for them to be moved.
	Stranded bool
	// Closed makes the gateway fail its health check, since work is withheld from its zone. It serves what still comes.
	Closed bool `cbor:",omitempty"`
	// Opening says that the node has yet to open modules that it takes over from others. One that has just started fails its health check meanwhile.
	Opening bool `cbor:",omitempty"`
	// Succeeded tells a node that is leaving that some of its modules are being opened elsewhere, so that it waits for them.
	Succeeded bool `cbor:",omitempty"`
	// LostWrites lists the shards that lack writes. It makes the gateway withhold stored answers, which may report those.
	LostWrites []kv.ShardID `cbor:",omitempty"`
	// Generations keeps the node and its processes from store servers that an operator has given up.
	Generations kv.Generations `cbor:",omitempty"`
	// UpgradedShards tells a build of release.OldestBuild which shards no older server may serve.
	// This release refuses such a server when it connects.
	UpgradedShards []kv.ShardID `cbor:",omitempty"`
	// Warning means that the leader has no orders yet. The node keeps those that it has, and takes only LostWrites.
	Warning bool `cbor:",omitempty"`
	// Sequence rises with each change, within one connection.
	Sequence uint64
	// Versions has at most two entries. The node stops every other version.
	Versions    []VersionOrders
	Stores      *kv.Map
	Managers    []string
	ReportEvery time.Duration
	// SpareManagers lets a node find the managers after it has been away while all were replaced.
	SpareManagers []string `cbor:",omitempty"`
	// ZoneContacts gives the address of one node in each of a few zones. A zone from which another's can be reached is not cut off.
	ZoneContacts map[string]string `cbor:",omitempty"`
	// Recall, when it changes, tells the node to renew its lease at once. It is a lease.Recall.
	Recall uint64 `cbor:",omitempty"`
	// Revoked lists the certificates that the node and its processes must turn away.
	Revoked *pki.Revocations `cbor:",omitempty"`
	Copied  CopiedTables     `cbor:",omitzero"`
}

// VersionOrders is what the manager wants of one version on one node.
type VersionOrders struct {
	Version Version
	Stage   Stage
	// Sources are addresses from which to fetch the binary, best first.
	Sources []string
	Slots   []Slot
	// Urgent starts the version even if requests have no CPU to spare.
	Urgent bool `cbor:",omitempty"`
	// Check asks this node's processes to run the program's own checks.
	Check bool
	// Sweep names tables whose old records its first process should rewrite.
	Sweep []string
	// SweepIn has the sweeps that are for one process, since it has a module that uses their table. The node passes them on in Sweep.
	SweepIn []SlotSweep `cbor:",omitempty"`
	// Replace lists the processes whose turn it is to be replaced.
	Replace []Replacement `cbor:",omitempty"`
	// Settle says that no gateway has a request in flight to the version, and asks its processes to say when they are Quiet.
	Settle bool `cbor:",omitempty"`
	// Round numbers that question. A call can give work to a process that has answered, so it is asked until none has been Stirred.
	Round uint64 `cbor:",omitempty"`
	// Wake, if set, is the rollback for which a standby should open the modules that it closed.
	Wake Version `cbor:",omitempty"`
	// OpenWithin is set until the cut of a rollback or a restart, which goes on without a module that
	// fails to open or takes longer than this.
	OpenWithin time.Duration `cbor:",omitempty"`
	// Mirror is set while the version is to be tried on copies of requests.
	Mirror *Mirror `cbor:",omitempty"`

	Release  *Release
	Routes   *Routes
	Peers    *Peers
	Steering *Steering
	Data     *schema.Policy
	// Patch is set only in a reply of WatchOrders.
	Patch *Patch `cbor:",omitempty"`
}

// A SlotSweep gives a sweep to the process of one slot.
type SlotSweep struct{ Slot, Sweep string }

// Setup is what a process learns from its node once, when it starts.
type Setup struct {
	Machine     string
	Incarnation Incarnation
	// DialFrom is the local IP address of outgoing connections, or empty.
	DialFrom string
}

// ProcessOrders is all that a node wants of one of its processes. Orders holds
// only the process's own version, and that only its own slot.
type ProcessOrders struct {
	Orders
	// LeasedUntil is when the process must stop working.
	LeasedUntil clock.Time
	// ServesUntil, if set, is when the next cut may come, and so when its background work must stop.
	ServesUntil clock.Time `cbor:",omitempty"`
	// Yield lists modules whose successors are waiting. A process that is stopping closes them ahead of the others.
	Yield []int `cbor:",omitempty"`
	// Credential is the process's, encoded by package pki. It is renewed.
	Credential []byte
}

// Since returns o without the parts that the holder of previous already has.
func (o Orders) Since(previous Orders) Orders { return o.combine(previous, true) }

// Over reverses Since: it fills in the parts that were left out.
func (o Orders) Over(previous Orders) Orders { return o.combine(previous, false) }

// Find returns the orders for version v, or the zero value.
func (o Orders) Find(v Version) VersionOrders {
	for _, each := range o.Versions {
		if each.Version == v {
			return each
		}
	}
	return VersionOrders{}
}

func (o Orders) combine(previous Orders, omit bool) Orders {
	o.Stores = part(o.Stores, previous.Stores, omit)
	o.Revoked = part(o.Revoked, previous.Revoked, omit)
	o.Versions = append([]VersionOrders(nil), o.Versions...)
	for i := range o.Versions {
		v := &o.Versions[i]
		old := previous.Find(v.Version)
		v.Release = part(v.Release, old.Release, omit)
		v.Routes = part(v.Routes, old.Routes, omit)
		v.Peers = part(v.Peers, old.Peers, omit)
		v.Steering = part(v.Steering, old.Steering, omit)
		v.Data = part(v.Data, old.Data, omit)
	}
	return o
}

func part[T any](now, old *T, omit bool) *T {
	switch {
	case omit && now == old:
		return nil
	case !omit && now == nil:
		return old
	}
	return now
}
