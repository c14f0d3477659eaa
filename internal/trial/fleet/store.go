package fleet

import (
	"context"
	"time"

	"github.com/placewell/placewell/internal/trial/operator"
	"github.com/placewell/placewell/internal/trial/synth"
)

// fillStore restores FromBackup, which needs every shard and must come before the first deploy.
func (c *conductor) fillStore(ctx context.Context) error {
	if c.FromBackup == "" {
		return nil
	}
	if err := c.adding.Wait(); err != nil {
		return err
	}
	if _, err := c.site.cluster.Run(ctx, "restore", "store", c.FromBackup); err != nil {
		return err
	}
	c.say("The store is filled")
	return nil
}

// startBackup returns once the target has every shard's files, so that the traffic meets a backup in its usual state.
func (c *conductor) startBackup(ctx context.Context) error {
	if c.BackupTo == "" {
		return nil
	}
	o := &operator.Operator{Run: c.site.cluster.Run, Say: func(string, ...any) {}}
	if _, err := o.Run(ctx, "backup", "start", c.BackupTo); err != nil {
		return err
	}
	for {
		if s, err := o.Status(ctx); err == nil && s.Store.Backup != nil && !s.Store.Backup.Copying {
			c.say("The backup is whole")
			return nil
		}
		if err := synth.Sleep(ctx, time.Second); err != nil {
			return err
		}
	}
}

func (c *conductor) noteBackupAge(ctx context.Context, o *operator.Operator) {
	for c.BackupTo != "" && time.Since(c.origin) < c.workload.Duration() && synth.Sleep(ctx, time.Second) == nil {
		if backup := o.Latest().Store.Backup; backup != nil {
			c.backupAge = max(c.backupAge, backup.AgeSeconds)
		}
	}
}
