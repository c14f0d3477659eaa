package main

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"github.com/placewell/placewell/internal/base/sleep"
	"github.com/placewell/placewell/internal/store/archive"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/restore"
)

// startBackup starts a continuous backup after a while.
func (s *shard) startBackup(ctx context.Context, client *kv.Client, after time.Duration) (err error) {
	sleep.For(ctx, after)
	plan := kv.BackupPlan{Given: 1, Target: kv.BackupTarget{Location: filepath.Join(s.dir, "backup")}, Retention: time.Hour}
	if s.backup, err = archive.Open(plan.Target); err == nil {
		err = s.backup.Claim(ctx, s.dialer.Credential.Cluster())
	}
	for _, address := range slices.Concat(s.shards.Shards...) {
		if err == nil {
			err = client.PlanBackup(ctx, address, plan)
		}
	}
	for began := time.Now(); err == nil && sleep.For(ctx, 100*time.Millisecond); {
		if !slices.ContainsFunc(s.shards.Shards, func(servers []string) bool { return client.Inspect(ctx, servers).Backup.Base == 0 }) {
			fmt.Printf("the backup began after %v, and its bases took %.1f s\n", after, time.Since(began).Seconds())
			break
		}
	}
	return err
}

// restore puts the shards back to the end of their backup, and prints when each step began.
func (s *shard) restore(ctx context.Context, client *kv.Client) error {
	began := time.Now()
	say := func(step string) { fmt.Printf("%6.1f s  %s\n", time.Since(began).Seconds(), step) }
	defer say("the restore has ended")
	order := restore.Store{
		From: s.backup, Scratch: s.dir, Replace: true, KeySpace: "none", Client: client, Dialer: s.dialer, Say: say,
		Announce: func(context.Context) error { return nil },
		BeginGeneration: func(ctx context.Context, _ []byte) error {
			return client.Begin(ctx, kv.Generation{Number: 1, Map: s.shards}, s.shards.Present(), func(int) bool { return true })
		},
	}
	return order.Run(ctx)
}
