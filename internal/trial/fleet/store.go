package fleet

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"time"

	"github.com/placewell/placewell/internal/trial/operator"
	"github.com/placewell/placewell/internal/trial/synth"
)

// fillStore restores FromBackup and runs Fill, which need every shard and must come before the first deploy.
func (c *conductor) fillStore(ctx context.Context) error {
	if c.FromBackup == "" && c.Fill == "" {
		return nil
	}
	if err := c.adding.Wait(); err != nil {
		return err
	}
	if c.FromBackup != "" {
		if _, err := c.site.cluster.Run(ctx, "restore", "store", c.FromBackup); err != nil {
			return err
		}
	}
	if c.Fill != "" {
		credential, err := os.ReadFile(c.site.cluster.Credential())
		if err != nil {
			return err
		}
		c.say("Filling the store")
		c.hub.publish(filling, credential)
		done := func(g *guest) bool { return g.steps[filled] || g.role != storeRole }
		if err := c.hub.await(ctx, c.Within, "filled the store", done); err != nil {
			return err
		}
	}
	c.say("The store is filled")
	return nil
}

// fillPart runs Fill for this host's part of the records.
func (h *Host) fillPart(ctx context.Context) error {
	credential, _, err := learn[[]byte](ctx, h.link, filling)
	if err != nil {
		return err
	}
	path := filepath.Join(h.dir(), "admin.json")
	if err := os.WriteFile(path, credential, 0o600); err != nil {
		return err
	}
	command := exec.CommandContext(ctx, "sh", "-c", "exec "+h.Fill+` "$@"`, "sh",
		"-credential", path, "-part", strconv.Itoa(h.Index-h.firstStore()), "-parts", strconv.Itoa(h.StoreHosts))
	if said, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("--fill: %w: %.500s", err, said)
	}
	return h.link.step(ctx, filled)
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
