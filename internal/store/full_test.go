package store_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/testing/need"
)

// testFullDisk fills the disk under a shard, and then frees it.
func testFullDisk(t *testing.T, s kv.Store, fillDisk, freeDisk func()) {
	want := fill(t, s, "kept", 100)
	fillDisk()
	var refused kv.Write
	must.Eventually(t, "a write is refused", func() bool {
		refused = kv.Write{Key: kv.Key{Space: "kept", Name: fmt.Sprint(len(want))}}
		r, _, err := s.Swap(t.Context(), refused)
		if err != nil {
			wantRefusal(t, err, kv.ErrFull)
		} else {
			want[refused.Key.Name] = fmt.Sprint(r.Revision, "")
		}
		return err != nil
	})
	swap(t, s, kv.Write{Key: kv.Key{Space: "kept", Name: "0"}, Always: true, Delete: true}, true)
	delete(want, "0")
	wantContents(t, s, "kept", want)

	freeDisk()
	must.Eventually(t, "writes succeed again", func() bool {
		_, won, err := s.Swap(t.Context(), refused)
		if err != nil && !errors.Is(err, kv.ErrFull) {
			t.Fatal(err)
		}
		return won
	})
}

func TestEmbeddedFullDisk(t *testing.T) {
	t.Parallel()
	const size = 64 << 20
	dir := t.TempDir()
	if err := syscall.Mount("tmpfs", dir, "tmpfs", 0, fmt.Sprint("size=", size)); err != nil {
		need.Missing(t, "this test needs the right to mount a small file system:", err)
	}
	t.Cleanup(func() { must.Pass(t, syscall.Unmount(dir, syscall.MNT_DETACH)) })
	c := newCluster(t)
	c.dir = dir
	c.addShard(1, "")
	filler := filepath.Join(dir, "filler")
	testFullDisk(t, c.store(), func() {
		var disk syscall.Statfs_t
		must.Pass(t, syscall.Statfs(dir, &disk))
		must.Pass(t, os.WriteFile(filler, make([]byte, int64(disk.Bavail)*disk.Bsize-size/20), 0o600))
	}, func() { must.Pass(t, os.Remove(filler)) })
}

// A trigger stands in for the disk. It gives PostgreSQL's own error to each new record.
func TestPostgresFullDisk(t *testing.T) {
	t.Parallel()
	primary, c := startPostgres(t), newCluster(t)
	c.addShard(1, primary.URL(primary.Address))
	testFullDisk(t, c.store(), func() {
		must.Pass(t, primary.Exec(`CREATE FUNCTION full_disk() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RAISE disk_full; END';
			CREATE TRIGGER full_disk BEFORE INSERT ON placewell_rows FOR EACH ROW
			WHEN (substr(NEW.key, 1, 1) = 'r') EXECUTE FUNCTION full_disk()`))
	}, func() { must.Pass(t, primary.Exec("DROP FUNCTION full_disk CASCADE")) })
}
