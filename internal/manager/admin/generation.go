package admin

import (
	"context"
	"errors"
	"io"
	"slices"
	"time"

	"github.com/placewell/placewell/internal/replica"
	"github.com/placewell/placewell/internal/store/backup/backupfile"
	"github.com/placewell/placewell/internal/store/manage"
	"github.com/placewell/placewell/internal/transport/pki"
)

// A Cause says why a generation of the store began. History shows it with the version that follows.
type Cause string

// The causes, one for each command.
const (
	Recovered Cause = "a shard was recovered"
	Reset     Cause = "a shard was reset"
	Resumed   Cause = "a shard was resumed from older rows"
	Restored  Cause = "the store was restored from a backup"
)

// A Generation asks for one to begin.
type Generation struct {
	Cause Cause
	// Seal is that of the backup which is being restored, as in kv.Inspection.
	Seal []byte `cbor:",omitempty"`
	// Attempt is the restore's, as in kv.RestoreMark.
	Attempt uint64 `cbor:",omitempty"`
}

// answerWithin is how long a recovery waits for every shard to answer.
const answerWithin = 10 * time.Second

// BeginGeneration begins a generation of the store. It waits until every shard answers or is empty.
func (c *Client) BeginGeneration(ctx context.Context, cause Cause) error {
	return c.beginGeneration(ctx, Generation{Cause: cause})
}

func (c *Client) beginGeneration(ctx context.Context, next Generation) error {
	return sendUpgraded(ctx, c, "a new generation of the store", OpBeginGeneration, next)
}

// RestoreStore loads a backup into the store, in a new generation.
func (c *Client) RestoreStore(ctx context.Context, store *manage.Client, backup io.ReadSeeker) error {
	seal, err := backupfile.Seal(backup)
	if err != nil {
		return err
	}
	attempt := manage.NewAttempt()
	return store.RestoreAs(ctx, attempt, backup, func(ctx context.Context) error { return c.FinishRestore(ctx, attempt, seal) })
}

// recoverShard leaves the shard stopped if another does not answer, since that one may need a recovery
// too. The generation that follows the last of them resumes them all.
func (c *Client) recoverShard(ctx context.Context, members, dead []string) error {
	group := c.group(pki.Store, members)
	mayHaveDisk := func(s replica.Status) bool {
		return s.Bootstrapped || s.Unreachable && !slices.Contains(dead, s.Address)
	}
	if !slices.ContainsFunc(group.Statuses(ctx), mayHaveDisk) {
		return errors.New("the shard has no disk left to recover from; start its servers empty, and " + manage.AfterLoss)
	}
	goesBack := !group.Serves(ctx)
	if goesBack {
		if err := c.requireStoreRelease(ctx); err != nil {
			return err
		}
		if err := group.Recover(ctx, dead); err != nil {
			return err
		}
	}
	began := time.Now()
	health, err := c.awaitStore(ctx, func(h StoreHealth) bool { return !h.Asking && h.Silence == "" || time.Since(began) > answerWithin })
	// A recovery that was interrupted leaves a group that serves, with its lost members caught up, and a shard that is stopped.
	if err == nil && !goesBack && health.Stopped == nil {
		_, err = group.CheckLost(ctx, dead)
		return err
	}
	if err != nil || health.Silence != "" {
		return err
	}
	return c.BeginGeneration(ctx, Recovered)
}

func (c *Client) requireStoreRelease(ctx context.Context) error {
	shards, err := c.Stores(ctx)
	if err != nil || shards == nil {
		return err
	}
	store := manage.NewClient(c.dialer(), 0)
	defer store.Close()
	return store.RequireRelease(ctx, shards)
}
