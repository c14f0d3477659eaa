package kv

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/placewell/placewell/internal/base/sleep"
	"github.com/placewell/placewell/internal/transport/rpc"
)

// The operations of continuous backup, and of a restore from it.
const (
	// OpPlanBackup tells one server where to back its shard up, whenever it leads. It keeps that only in memory.
	OpPlanBackup = rpc.Op[BackupPlan, struct{}](71)
	// OpStop stops a shard, so that its backup can catch up with its last commit.
	OpStop = rpc.Op[struct{}, struct{}](72)
	// OpVacate has a server set its state aside and start empty, if it is a member of the given group.
	OpVacate = rpc.Op[uint64, struct{}](73)
	// OpLendLog asks one replica for a part of its log that has not been backed up, and that its leader lacks.
	OpLendLog = rpc.Op[LogWanted, LentLog](140)
)

// A BackupTarget is where a continuous backup is kept.
type BackupTarget struct {
	// Location is an absolute path, or the URL of an S3 endpoint with a bucket and a prefix. It holds no secret.
	Location             string
	AccessKey, SecretKey string
}

// String leaves the keys out.
func (t BackupTarget) String() string { return t.Location }

// A BackupPlan is an operator's order to back the store up or, if it has no Target, to stop.
type BackupPlan struct {
	// Given is when the order was given. Each is later than the last, and no shard goes back to an earlier one.
	Given     Instant
	Target    BackupTarget
	Retention time.Duration
	// InForce is when the managers last knew it to be the latest order, or 0. The retention
	// counts back from then, so a server that no longer hears from them deletes nothing more.
	InForce Instant `cbor:",omitempty"`
	// AtLeastAsBefore tells the managers that Retention is only a default, which must not shorten that of the last plan.
	AtLeastAsBefore bool `cbor:",omitempty"`
	// History is that of the managers that give the plan, without its Leaderships. Leadership is theirs, or 0 while some run v0.8.0.
	History    *BackupHistory `cbor:",omitempty"`
	Leadership uint64         `cbor:",omitempty"`
}

// Stops reports whether p orders no backup.
func (p BackupPlan) Stops() bool { return p.Target.Location == "" }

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

// Stopped reports whether the shard's last order, if any, was to make no backup.
func (p BackupProgress) Stopped() bool { return p.Target == "" && p.Chain == "" }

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

// LogWanted names the entries that follow After, in the log of a replica group's leader of a term.
type LogWanted struct{ Group, Term, After uint64 }

// A LentLog has the commands in the entries that were wanted, up to Last. It is zero if the replica does not have them.
type LentLog struct {
	Commands [][]byte
	Last     uint64
}

// BorrowLog asks a server for a part of its log.
func (c *Client) BorrowLog(ctx context.Context, address string, wanted LogWanted) (LentLog, error) {
	return callServerWith(ctx, c, address, OpLendLog, wanted)
}

// RequireEmbedded fails unless every shard of m can have a continuous backup, or be restored from one. All their servers must answer.
func (c *Client) RequireEmbedded(ctx context.Context, m *Map) error {
	ctx, cancel := context.WithTimeout(ctx, RetryTimeout)
	defer cancel()
	for i, servers := range m.Shards {
		for _, address := range servers {
			d, err := c.Describe(ctx, address)
			for err != nil && sleep.For(ctx, maxPause) {
				d, err = c.Describe(ctx, address)
			}
			if err != nil {
				return fmt.Errorf("every store server must be running: %w", err)
			}
			if d.Database != "" {
				return fmt.Errorf("shard %d is on PostgreSQL, which leaves continuous backup to the database's own tools; `placewell backup store` works for it", i+1)
			}
		}
	}
	return c.RequireRelease(ctx, m)
}

// PlanBackup gives a server the plan.
func (c *Client) PlanBackup(ctx context.Context, address string, plan BackupPlan) error {
	_, err := callServerWith(ctx, c, address, OpPlanBackup, plan)
	return err
}

// Stop stops a shard of the client's map. It serves again in a new Generation.
func (c *Client) Stop(ctx context.Context, shard int) error {
	_, err := callShard(ctx, c, shard, OpStop, struct{}{})
	return err
}

// Vacate asks a server to leave a group and start empty. It may do so before it has answered.
func (c *Client) Vacate(ctx context.Context, address string, group uint64) error {
	_, err := callServerWith(ctx, c, address, OpVacate, group)
	return err
}

// FinishRestore opens the shards of m, each of which has been given all its rows together with the mark.
func (c *Client) FinishRestore(ctx context.Context, m *Map, mark RestoreMark) error {
	r := &restore{client: c, shards: m}
	for range m.Present() {
		r.marks = append(r.marks, mark)
	}
	if err := r.advanceAll(ctx, Loaded); err != nil {
		return err
	}
	return r.advanceAll(ctx, Opened)
}
