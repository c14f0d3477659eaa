package manage

import (
	"context"
	"fmt"
	"time"

	"github.com/placewell/placewell/internal/base/sleep"
	"github.com/placewell/placewell/internal/store/kv"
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
	Given     kv.Instant
	Target    BackupTarget
	Retention time.Duration
	// InForce is when the managers last knew it to be the latest order, or 0. The retention
	// counts back from then, so a server that no longer hears from them deletes nothing more.
	InForce kv.Instant `cbor:",omitempty"`
	// AtLeastAsBefore tells the managers that Retention is only a default, which must not shorten that of the last plan.
	AtLeastAsBefore bool `cbor:",omitempty"`
	// History is that of the managers that give the plan, without its Leaderships. Leadership is theirs, or 0 while some run v0.8.0.
	History    *BackupHistory `cbor:",omitempty"`
	Leadership uint64         `cbor:",omitempty"`
}

// Stops reports whether p orders no backup.
func (p BackupPlan) Stops() bool { return p.Target.Location == "" }

// LogWanted names the entries that follow After, in the log of a replica group's leader of a term.
type LogWanted struct{ Group, Term, After uint64 }

// A LentLog has the commands in the entries that were wanted, up to Last. It is zero if the replica does not have them.
type LentLog struct {
	Commands [][]byte
	Last     uint64
}

// BorrowLog asks a server for a part of its log.
func (c *Client) BorrowLog(ctx context.Context, address string, wanted LogWanted) (LentLog, error) {
	return kv.CallServer(ctx, c.Client, address, OpLendLog, wanted)
}

// RequireEmbedded fails unless every shard of m can have a continuous backup, or be restored from one. All their servers must answer.
func (c *Client) RequireEmbedded(ctx context.Context, m *kv.Map) error {
	ctx, cancel := context.WithTimeout(ctx, kv.RetryTimeout)
	defer cancel()
	for i, servers := range m.Shards {
		for _, address := range servers {
			d, err := c.Describe(ctx, address)
			for err != nil && sleep.For(ctx, kv.RetryPause) {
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
	_, err := kv.CallServer(ctx, c.Client, address, OpPlanBackup, plan)
	return err
}

// PlanBackupAtLeader gives the plan to the leader of a shard of the client's map, through a follower if need be.
func (c *Client) PlanBackupAtLeader(ctx context.Context, shard int, plan BackupPlan) error {
	_, err := kv.CallShard(ctx, c.Client, shard, OpPlanBackup, plan)
	return err
}

// Stop stops a shard of the client's map. It serves again in a new Generation.
func (c *Client) Stop(ctx context.Context, shard int) error {
	_, err := kv.CallShard(ctx, c.Client, shard, OpStop, struct{}{})
	return err
}

// Vacate asks a server to leave a group and start empty. It may do so before it has answered.
func (c *Client) Vacate(ctx context.Context, address string, group uint64) error {
	_, err := kv.CallServer(ctx, c.Client, address, OpVacate, group)
	return err
}

// FinishRestore opens the shards of m, each of which has been given all its rows together with the mark.
func (c *Client) FinishRestore(ctx context.Context, m *kv.Map, mark kv.RestoreMark) error {
	r := &restore{client: c, shards: m}
	for range m.Present() {
		r.marks = append(r.marks, mark)
	}
	if err := r.advanceAll(ctx, kv.Loaded); err != nil {
		return err
	}
	return r.advanceAll(ctx, kv.Opened)
}
