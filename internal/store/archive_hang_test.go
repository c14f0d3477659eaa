package store_test

import (
	"os"
	"syscall"
	"testing"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/store/manage"
	"github.com/placewell/placewell/internal/transport/pki"
)

// A pipe that nobody writes to stands in for a network mount whose server is down.
func TestAContinuousBackupLeavesADirectoryThatHangs(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	c.addShard(1, "")
	label, pipe := c.startBackup(c.backupDirectory()).plan.Target.Location+"/placewell", c.dir+"/pipe"
	must.Pass(t, syscall.Mkfifo(pipe, 0o600))
	must.Pass(t, os.Rename(pipe, label))
	var writer *os.File
	must.Eventually(t, "the server is reading the pipe", func() bool {
		writer, _ = os.OpenFile(label, os.O_WRONLY|syscall.O_NONBLOCK, 0) // It fails while there is no reader.
		return writer != nil
	})
	defer writer.Close()

	r := &rounds{t: t, client: c.client(pki.Process)}
	r.run(1)
	a := c.startBackup(manage.BackupTarget{Location: c.dir + "/elsewhere"})
	must.Eventually(t, "the new target has the round", func() bool { return a.catalog().Latest() >= r.committed[0] })
	wantValues(t, a.tablesAt(0, "rounds"), "1", roundKeys()...)
}
