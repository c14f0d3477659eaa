package embedded

import (
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/store/engine"
)

func TestACopyWhoseDiskIsFullFailsAndDoesNotHang(t *testing.T) {
	var hasRoom atomic.Bool
	defer hasRoom.Store(true)
	disk := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpCreate && strings.HasSuffix(op.Path, ".sst") && !hasRoom.Load() {
			return syscall.ENOSPC
		}
		return nil
	}))
	o := must.Have(openOffline(disk, t.TempDir(), func(string) error { return nil }))(t)
	var failure error
	for i, value := 0, make([]byte, 1<<20); failure == nil; i++ {
		o.Commit(engine.Changes{Format: 1, Rows: []engine.Row{{Key: fmt.Sprint("r", i), Value: value}}}, func(err error) { failure = err })
	}
	if !errors.Is(failure, syscall.ENOSPC) {
		t.Errorf("the commit gave %v", failure)
	}
	must.Pass(t, o.Close())
}
