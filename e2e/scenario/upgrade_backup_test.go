//go:build scenarios

package scenario

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/store/kv"
)

func TestUpgradeGivesTheEarlierReleaseNoFileThatItWouldMisread(t *testing.T) {
	r := newEarlierRig(t, previous)
	dir := t.TempDir()
	file := filepath.Join(dir, "store.backup")
	header := fmt.Sprintf("placewell store backup %d\n", kv.RowFormat)
	r.restartOn(today(), slices.Concat(r.Managers, r.Shards[0])...)
	r.install(today(), "placewell")
	must.Eventually(t, "the file has the format of this release's rows", func() bool {
		return r.try("backup", "store", file) == nil && strings.HasPrefix(string(must.Have(os.ReadFile(file))(t)), header)
	})
	r.install(previous.binaries(t), "placewell")
	r.says(r.try("backup", "store", filepath.Join(dir, "old.backup")), "take the backup with that of")
	r.says(r.try("restore", "store", file, "--accept-data-loss"), "not a whole store backup")
}
