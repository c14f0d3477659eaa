package e2e

import (
	"fmt"
	"net/http"
	"os"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/placewell/placewell/client"
	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/trial/local"
)

func TestAContinuousBackupRestoresATableTheStoreAndEverything(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Shards: 2, Lease: shortLease})
	gateway, target := c.Machines[0].Gateway, c.Dir+"/backup"
	increment := func(n int) answer {
		return send(fresh, http.MethodPost, gateway+"/count/a", client.KeyHeader, fmt.Sprint("key-", n))
	}
	awaitCount := func(want string) {
		must.Eventually(t, "the count is "+want, func() bool { return send(fresh, http.MethodGet, gateway+"/count/a").body == want })
	}
	shipped := func() string {
		now := time.Now().Format(time.RFC3339Nano)
		must.Eventually(t, "the backup has the present", func() bool { _, _, err := c.try("backup", "verify", target, "--at", now); return err == nil })
		return now
	}
	increment(1)
	must.Pass(t, os.Mkdir(target, 0o700))
	contains(t, c.ok("backup", "start", target), "backing up to "+target)
	c.ok("backup", "managers", "managers.zip")
	must.Eventually(t, "the backup is whole", func() bool { return !c.status().Store.Backup.Copying })
	increment(2)
	then := shipped()

	// The target goes away, and every store server crashes in turn, while requests go on.
	must.Pass(t, os.Rename(target+"/placewell", target+"/away"))
	must.Eventually(t, "status has the problem", func() bool { return c.status().Store.Backup.Problem != "" })
	contains(t, c.ok("status"), "PROBLEM   with the backup")
	for i := range 3 {
		if got := increment(3 + i); got.body != strconv.Itoa(3+i) {
			t.Fatalf("increment %d gave %v", 3+i, got)
		}
		for _, shard := range c.Shards {
			shard[i].Kill()
			must.Pass(t, shard[i].Start())
		}
		c.awaitSettled()
	}
	must.Pass(t, os.Rename(target+"/away", target+"/placewell"))
	// No server has run throughout, so the shards' order is not known again until both have a leader that commits.
	restarted := time.Now()
	must.Eventually(t, "the backup has an instant since the crashes", func() bool {
		backup := c.status().Store.Backup
		return backup.Problem == "" && backup.AgeSeconds < time.Since(restarted).Seconds()-1
	})
	shipped()

	contains(t, c.fails("restore", "table", "counts", target, "--as", "counts"), "a name of its own")
	contains(t, c.ok("restore", "table", "counts", target, "--at", then, "--as", "earlier"), "earlier has the 1 records")
	contains(t, c.ok("export", "earlier"), `{"Count":2}`)

	contains(t, c.fails("restore", "store", target, "--at", then), "--replace")
	contains(t, c.fails("restore", "store", target, "--at", "2001-01-01T00:00:00Z", "--replace"), "does not have every shard", "the oldest instant that can be restored is")
	contains(t, c.ok("status"), "restores back to")
	contains(t, c.ok("backup", "verify", target), "the store can be restored from")
	c.ok("restore", "store", target, "--at", then, "--replace")
	awaitCount("2")
	contains(t, fmt.Sprint(increment(4)), "unknown")
	if got := increment(6); got.body != "3" {
		t.Fatalf("the first new increment gave %v", got)
	}

	must.Eventually(t, "the backup is whole again", func() bool { return !c.status().Store.Backup.Copying })
	shipped()
	c.Machines[0].Kill()
	c.wipe(slices.Concat(c.Managers, slices.Concat(c.Shards...))...)
	c.ok("restore", "managers", "managers.zip", "--keep-config")
	contains(t, c.fails("restore", "store", target), "was never backed up", "--accept-data-loss")
	c.ok("restore", "store", target, "--accept-data-loss")
	c.wipe(c.Machines...)
	awaitCount("3")
	if c.ok("backup", "stop"); c.status().Store.Backup != nil {
		t.Error("status shows a backup that was stopped")
	}
}
