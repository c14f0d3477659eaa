package main

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"github.com/placewell/placewell/internal/base/sleep"
	"github.com/placewell/placewell/internal/store/backup/archive"
	"github.com/placewell/placewell/internal/store/backup/restore"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/manage"
)

// startBackup starts a continuous backup, and waits until every shard could be restored from it.
func (s *shard) startBackup(ctx context.Context, client *manage.Client) (err error) {
	plan := manage.BackupPlan{Given: 1, Target: manage.BackupTarget{Location: filepath.Join(s.dir, "backup")}, Retention: time.Hour}
	if s.backup, err = archive.Open(plan.Target); err == nil {
		err = s.backup.Claim(ctx, archive.Owner{Cluster: s.dialer.Credential.Cluster(), Store: s.shards.Store()})
	}
	for _, address := range slices.Concat(s.shards.Shards...) {
		if err == nil {
			err = client.PlanBackup(ctx, address, plan)
		}
	}
	for _, i := range s.shards.Present() {
		for err == nil && !restorable(client.Inspect(ctx, s.shards.Shards[i]).Backup) {
			sleep.For(ctx, 100*time.Millisecond)
			err = ctx.Err()
		}
	}
	return err
}

// restorable reports whether a backup has a base, and the log up to that base's instant.
func restorable(p kv.BackupProgress) bool { return p.Base != 0 && p.Instant >= p.Base }

// restore puts the shards back to the end of their backup, and prints when each step began.
func (s *shard) restore(ctx context.Context, client *manage.Client, o options) error {
	client.SetMap(s.shards)
	began := time.Now()
	say := func(step string) { fmt.Printf("%6.1f s  %s\n", time.Since(began).Seconds(), step) }
	order := restore.Store{
		From: s.backup, Scratch: s.dir, Replace: true, KeySpace: "none", Client: client, Dialer: s.dialer, Say: say,
		Managers: restore.Unmanaged{Client: client, BeginGeneration: func(ctx context.Context) error {
			return client.Begin(ctx, kv.Generation{Number: 1, Map: s.shards}, s.shards.Present(), func(int) bool { return true })
		}},
	}
	if err := order.Run(ctx); err != nil {
		return err
	}
	o.printRate("restore", o.fill, began)
	return nil
}
