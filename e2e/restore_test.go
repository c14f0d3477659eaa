package e2e

import (
	"bufio"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/manager/admin"
	"github.com/placewell/placewell/internal/trial/local"
)

func TestASuspendedRestoreLeavesALaterOneAlone(t *testing.T) {
	t.Parallel()
	for _, step := range []string{"fetching", "replacing"} {
		t.Run(step, func(t *testing.T) {
			t.Parallel()
			c := start(t, local.Options{Lease: shortLease})
			url, target := c.Machines[0].Gateway+"/count/a", c.Dir+"/backup"
			must.Pass(t, os.Mkdir(target, 0o700))
			c.ok("backup", "start", target)
			awaitBackup := func() (now string) {
				must.Eventually(t, "the backup is whole", func() bool { return !c.status().Store.Backup.Copying })
				now = time.Now().Format(time.RFC3339Nano)
				must.Eventually(t, "the backup has the present", func() bool { _, _, err := c.try("backup", "verify", target, "--at", now); return err == nil })
				return now
			}
			restore := []string{"restore", "store", target, "--at", awaitBackup(), "--replace", "--accept-data-loss"}
			first := c.command(t.Context(), restore...)
			steps := must.Have(first.StdoutPipe())(t)
			must.Pass(t, first.Start())
			for lines := bufio.NewScanner(steps); !strings.HasPrefix(lines.Text(), step); {
				if !lines.Scan() {
					t.Fatalf("the restore ended before %s: %v", step, first.Wait())
				}
			}
			must.Pass(t, first.Process.Signal(syscall.SIGSTOP))

			c.ok(restore...)
			awaitGreeting(t, c.Machines[0].Gateway, "one")
			contains(t, send(retrying, http.MethodPost, url).body, "1")
			must.Pass(t, first.Process.Signal(syscall.SIGCONT))
			t.Logf("the first restore said %q, and gave %v", must.Have(io.ReadAll(steps))(t), first.Wait())
			expect(t, url, "1")
		})
	}
}

func TestAFileReplacesALostShardOnlyWithConsent(t *testing.T) {
	t.Parallel()
	c := startEmpty(t, local.Options{})
	c.ok("backup", "store", "store.backup")
	c.wipe(c.Shards[0]...)
	contains(t, c.fails("restore", "store", "store.backup"), "shard 1", "would run again", "--accept-data-loss")
	contains(t, c.ok("restore", "store", "store.backup", "--accept-data-loss"), "the store is restored", "runs again")
}

// The backup knows of a drain that was undone, of a member that was replaced, and of spares that have seats by now.
func TestOlderManagersTakeNothingFromTheStore(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Machines: 2, Lease: shortLease})
	spares, replaced := c.spares("store", "a", "b", "c", "a"), c.Shards[0][0]
	c.ok("drain", c.Machines[1].Name)
	c.backUpManagers(spares...)
	c.ok("drain", c.Machines[1].Name, "--undo")
	c.ok("shard", "add", addresses(spares[:3]...))
	c.ok("replace", replaced.Address, spares[3].Address)
	const counters = 20
	url := func(counter int) string { return fmt.Sprint(c.Machines[0].Gateway, "/count/", counter) }
	for i := range counters {
		contains(t, send(retrying, http.MethodPost, url(i)).body, "1")
	}

	c.wipe(c.Managers...)
	c.ok("restore", "managers", "managers.zip", "--keep-config")
	c.awaitState(admin.ServerMember, spares...)
	c.awaitState(admin.ServerSpare, replaced)
	awaitGreeting(t, c.Machines[0].Gateway, "one")
	for i := range counters {
		expect(t, url(i), "1")
	}
	for _, member := range slices.Concat(spares, c.Shards[0][1:]) {
		if _, err := os.Stat(filepath.Join(member.Dir, "replaced")); err == nil {
			t.Errorf("%s has set its state aside", member.Name)
		}
	}
}

func TestAReplacedServerThatReturnsDoesNotBlockARestore(t *testing.T) {
	t.Parallel()
	for _, from := range []string{"store.backup", "target"} {
		t.Run(from, func(t *testing.T) {
			t.Parallel()
			c := startEmpty(t, local.Options{})
			old, spare := c.Shards[0][0], c.spares("store", "a")[0]
			c.awaitState(admin.ServerSpare, spare)
			c.awaitSettled()
			old.Kill()
			c.ok("replace", old.Address, spare.Address)
			c.ok("backup", "store", "store.backup")
			must.Pass(t, os.Mkdir(filepath.Join(c.dir, "target"), 0o700))
			c.ok("backup", "start", "target")
			must.Eventually(t, "the backup is whole", func() bool { return !c.status().Store.Backup.Copying })

			members := []*local.Member{spare, c.Shards[0][1], c.Shards[0][2]}
			c.wipe(members...)
			must.Eventually(t, "the managers miss the shard", func() bool { return c.status().Store.Fault != "" })
			must.Pass(t, old.Start())
			must.Eventually(t, "the replaced server has seated an empty one", func() bool {
				return slices.ContainsFunc(c.status().Shards[0], func(r admin.Replica) bool { return r.State == "catching up" })
			})
			c.ok("restore", "store", from, "--accept-data-loss")
			if problem := c.status().Store.Problem(); problem != "" {
				t.Error(problem)
			}
		})
	}
}
