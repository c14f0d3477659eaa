package manager_test

import (
	"bytes"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/placewell/placewell/internal/manager/admin"
	"github.com/placewell/placewell/internal/transport/pki"
)

const secretSettings = "m.password = 'hunter2'"

// filesWith lists the files that hold a text. One that goes meanwhile holds none.
func filesWith(dir, text string) (paths []string) {
	_ = filepath.WalkDir(dir, func(path string, _ fs.DirEntry, _ error) error {
		if data, _ := os.ReadFile(path); bytes.Contains(data, []byte(text)) {
			paths = append(paths, path)
		}
		return nil
	})
	return paths
}

func TestSettingsAreOnNoManagersDiskAndOutliveARestart(t *testing.T) {
	simulate(t, func(t *testing.T) {
		c := startCluster(t, 1, 1, shortLease)
		c.deploy("b1", build(1, secretSettings))
		keeping := build(1, "")
		keeping.KeepSettings = true
		c.deploy("b2", keeping)
		address := c.stopLeader()
		c.equal(filesWith(c.dirs[address], "hunter2"), []string(nil))
		c.startManager(address)
		c.equal(string(must(c.Settings(t.Context()))(t).Text), secretSettings)
	})
}

func TestABackupsSettingsNeedItsCredential(t *testing.T) {
	simulate(t, func(t *testing.T) {
		old := startCluster(t, 1, 1, shortLease)
		old.deploy("b1", build(1, secretSettings))
		file := must(os.Create(filepath.Join(t.TempDir(), "backup")))(t)
		old.ok(old.Backup(t.Context(), file))
		old.ok(file.Close())

		c := newCluster(t, 1, shortLease)
		c.startManager(c.addresses[0])
		c.ok(c.TakeOver(t.Context(), file.Name()))
		c.join(1)
		c.eventually("the restored build is dropped", func() bool {
			history := must(c.History(t.Context()))(t)
			last := history[len(history)-1]
			return last.State == admin.Dropped && strings.Contains(last.Reason, "--former-credential")
		})
		c.equal(admin.IsSealed(must(c.Settings(t.Context()))(t).Text), true)

		// The former credential is needed only once.
		for _, former := range []*pki.Authority{old.authority, nil} {
			c.former = former
			c.startManager(c.stopLeader())
			c.equal(string(must(c.Settings(t.Context()))(t).Text), secretSettings)
		}
	})
}

func TestARollbackDoesNotTakeSettingsThatItCannotOpenForNone(t *testing.T) {
	simulate(t, func(t *testing.T) {
		old := startCluster(t, 1, 1, shortLease)
		old.deploy("b1", build(1, secretSettings))
		old.deploy("b2", build(1, secretSettings))
		file := must(os.Create(filepath.Join(t.TempDir(), "backup")))(t)
		old.ok(old.Backup(t.Context(), file))
		old.ok(file.Close())

		c := newCluster(t, 1, shortLease)
		c.startManager(c.addresses[0])
		c.ok(c.TakeOver(t.Context(), file.Name()))
		c.join(1)
		c.deploy("b3", build(1, "m.other = 1"))
		_, err := c.Rollback(t.Context(), admin.Deploy{To: 1}, nil)
		c.mentions(err, "the settings of version 1 are encrypted")
	})
}
