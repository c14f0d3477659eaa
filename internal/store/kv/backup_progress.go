package kv

import (
	"strings"
	"time"
)

// BackupProgress is how far a shard's continuous backup has come.
type BackupProgress struct {
	// Plan, Target and Retention are those of the last order that the shard took. A stop has no Target, nor has a row of v0.7.0.
	Plan      Instant
	Target    string        `cbor:",omitempty"`
	Retention time.Duration `cbor:",omitempty"`
	// Chain is the one that it is adding to, and Paused the one that it left at a stop.
	Chain  string
	Paused string `cbor:",omitempty"`
	// Origin names the replica group and the lineage whose log the chain copies. In v0.7.0 the chain's name did.
	Origin string `cbor:",omitempty"`
	// The target has the log after the entry From, up to the entry Index and the commit at Instant. Its last segment follows the entry After.
	From, Index uint64
	After       uint64 `cbor:",omitempty"`
	Instant     Instant
	// Base is the instant of the last base from which that log goes on, or 0. Logged counts the log's bytes since.
	// The first segment that it may need follows the entry BaseAfter.
	Base      Instant
	BaseAfter uint64 `cbor:",omitempty"`
	Logged    int64
	// Needs has the shards that the chain last said to have records.
	Needs ShardSet `cbor:",omitempty"`
	// Generation is the last that the chain says the shard to have entered, plus one.
	Generation uint64 `cbor:",omitempty"`
	// Ended means that the target has the commit with which a removed shard gave up its last slot. It ships nothing more.
	Ended bool `cbor:",omitempty"`
	// Damage says what the target was found to have lost, until a new base makes up for it.
	Damage string `cbor:",omitempty"`
	// Damaged is when the target was last found to have lost anything under this plan.
	Damaged Instant `cbor:",omitempty"`
	// Agreed is the last Agreement that the chain has.
	Agreed Agreement `cbor:",omitzero"`
	// Tenure is that under which the last segment was put. A server of v0.9.0 gives none.
	Tenure Tenure `cbor:",omitzero"`
	// Fork is set if the chain began with one.
	Fork Fork `cbor:",omitzero"`

	// The rest is never committed.

	// Joined means that the present leader has found the chain to be its own.
	Joined bool `cbor:",omitempty"`
	// Vouched means that the present leader has had its plan from managers that knew it to be the last order.
	Vouched bool `cbor:",omitempty"`
	// Company lists, with spaces between them, the chains that its store has written beside this one. Managers may have forgotten some.
	Company string `cbor:",omitempty"`
	// Contested means that the target has several histories, of which none has taken the others' place.
	Contested bool `cbor:",omitempty"`
	// Problem says why the last upload failed.
	Problem string `cbor:",omitempty"`
}

// A Tenure says that the target shows a shard to have had its log up to an instant under one leadership of the managers.
type Tenure struct {
	Leadership uint64
	Through    Instant
}

// Stopped reports whether the shard's last order, if any, was to make no backup.
func (p BackupProgress) Stopped() bool { return p.Target == "" && p.Chain == "" }

// A ShardSet has a 1 in the place of each shard that is in it, and a 0 in that of any other.
type ShardSet string

// ShardSetOf returns the set of some shards, which must be in order.
func ShardSetOf(shards []int) (set ShardSet) {
	for _, shard := range shards {
		set += ShardSet(strings.Repeat("0", shard-len(set)) + "1")
	}
	return set
}

// List reverses ShardSetOf.
func (s ShardSet) List() (shards []int) {
	for shard, mark := range s {
		if mark == '1' {
			shards = append(shards, shard)
		}
	}
	return shards
}

// A Period has the instants from one to another, and those two.
type Period struct{ From, To Instant }

// A BackupExtent is what a listing of a continuous backup has shown.
type BackupExtent struct {
	// Listed is the shard's instant when the listing began.
	Listed Instant
	// Oldest is the first instant to which the store can be restored, or 0.
	Oldest Instant
	// Held has, in order, the periods for which the target has every shard, whether or not their order is known.
	Held []Period
}

// A Fork says that a shard left a chain because that had commits which it lacks. The rest is as in its last BackupProgress there.
type Fork struct {
	Chain      string
	Instant    Instant
	Generation uint64
}

// Timescales lists the names of some timescales, with dots between them.
type Timescales string

// TimescalesOf returns the list of some names.
func TimescalesOf(names []string) Timescales { return Timescales(strings.Join(names, ".")) }

// List reverses TimescalesOf.
func (t Timescales) List() []string {
	return strings.FieldsFunc(string(t), func(r rune) bool { return r == '.' })
}

// An Agreement lists the timescales on which a shard dates its commits, from the commit At until its next Agreement.
// Shards that date their commits on one timescale give them instants in the order of real time.
//
// What has changed since the last Agreement holds for every commit that follows the one at After. The first of those is at From.
type Agreement struct {
	At, After, From Instant
	Timescales      Timescales
}
