package e2e

import (
	"bufio"
	"io"
	"net/http"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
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
