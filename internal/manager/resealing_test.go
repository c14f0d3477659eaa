package manager_test

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/manager/admin"
	"github.com/placewell/placewell/internal/manager/planner"
	"github.com/placewell/placewell/internal/manager/records"
	"github.com/placewell/placewell/internal/manager/rollout"
	"github.com/placewell/placewell/internal/replica"
	"github.com/placewell/placewell/internal/transport/pki"
)

func TestTheAuditLogOutlastsAChangeOfCredentials(t *testing.T) {
	simulate(t, func(t *testing.T) {
		const commands = 50
		old := startCluster(t, 1, 0, shortLease)
		for range commands {
			must(old.BeginCommand(t.Context(), "deploy hunter2"))(t)
		}
		file := must(os.Create(filepath.Join(t.TempDir(), "backup")))(t)
		old.ok(old.Backup(t.Context(), file))
		old.ok(file.Close())

		c := newCluster(t, 1, shortLease)
		c.former = old.authority
		c.startManager(c.addresses[0])
		c.ok(c.TakeOver(t.Context(), file.Name()))
		readable := func() bool {
			return strings.Count(fmt.Sprint(must(c.Audit(t.Context(), time.Time{}))(t)), "deploy hunter2") == commands
		}
		c.eventually("an admin can read every argument", readable)
		c.former = nil
		c.startManager(c.stopLeader())
		c.equal(readable(), true)
	})
}

func TestAnUpgradeSealsWhatThePreviousReleaseQuoted(t *testing.T) {
	simulate(t, func(t *testing.T) {
		c := startCluster(t, 1, 0, shortLease)
		group, state := replica.Operator{Dialer: c.dialer(pki.Admin), Role: pki.Manager, Members: c.addresses}, new(bytes.Buffer)
		c.ok(group.Backup(t.Context(), state))
		address := c.stopLeader()
		delete(c.dirs, address)
		c.startManager(address)
		dropped := rollout.Rollout{Version: 1, Phase: rollout.Dropped, Reason: "it did not start: hunter2"}
		c.ok(group.Restore(t.Context(), state, must(records.Command(records.Previous,
			records.FoundingProof.Set(c.authority.FoundingProof(group.Dialer.Credential.Identity())),
			records.Key[bool]("upgraded to v0.8.0").Delete(),
			records.Key[bool]("upgraded to v0.9.0").Delete(),
			records.Key[*rollout.State]("rollouts").Set(&rollout.State{Lease: shortLease, Last: 1, Rollouts: []rollout.Rollout{dropped}}),
			records.Family[*planner.State]("plan").Key(1).Set(&planner.State{Modules: []planner.ModuleState{{Crashed: "it crashed (panic: hunter2)"}}}),
			records.Key[uint64]("latest audit").Set(1),
			records.Family[admin.AuditEntry]("audit").Key(1).Set(admin.AuditEntry{Number: 1, Command: "deploy hunter2"}),
		))(t)))

		c.eventually("no file has the password", func() bool { return filesWith(c.dirs[address], "hunter2") == nil })
		shown := func(role pki.Role) string {
			operator := &admin.Client{Dialer: c.dialer(role), Managers: c.addresses}
			defer operator.Close()
			entries, _ := operator.Audit(t.Context(), time.Time{}) // A viewer may not read it.
			return fmt.Sprint(must(operator.History(t.Context()))(t), entries)
		}
		c.equal(strings.Count(shown(pki.Admin), "hunter2"), 2)
		c.equal(strings.Count(shown(pki.Viewer), "hunter2"), 0)
	})
}
