package embedded

import (
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/placewell/placewell/internal/base/must"
)

func TestLookupsOnASlowDiskOverlap(t *testing.T) {
	var reading, overlaps atomic.Int32
	var broken atomic.Bool
	disk := errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt {
			if reading.Add(1) > 1 {
				overlaps.Add(1)
			}
			time.Sleep(2 * time.Millisecond)
			if reading.Add(-1); broken.Load() && op.Offset > 400_000 && op.Offset < 500_000 {
				return errorfs.ErrInjected
			}
		}
		return nil
	})
	options := &pebble.Options{
		FS: errorfs.Wrap(vfs.NewMem(), disk), CacheSize: 1,
		DisableTableStats: true, Logger: silent{pebble.DefaultLogger},
	}
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	db, err := pebble.Open("", options)
	must.Pass(t, err)
	defer db.Close()
	values := make([][]byte, 200)
	var lookups []lookup
	for i := range values {
		lookups = append(lookups, lookup{fmt.Appendf(nil, "%03d", i), &values[i], nil})
		if i%3 > 0 {
			must.Pass(t, db.Set(lookups[i].key, fmt.Appendf(nil, "%05000d", i), pebble.NoSync))
		}
	}
	must.Pass(t, db.Flush())
	rows, err := db.NewIter(nil)
	must.Pass(t, err)
	defer rows.Close()
	must.Pass(t, db.Set(lookups[198].key, []byte("too late"), pebble.NoSync))

	must.Pass(t, lookUp(rows, lookups))
	for i, value := range values {
		if want := fmt.Sprintf("%05000d", i); i%3 > 0 && string(value) != want || i%3 == 0 && value != nil {
			t.Errorf("key %d has a wrong value, of %d bytes", i, len(value))
		}
	}
	if overlaps.Load() == 0 {
		t.Error("the disk had one read at a time")
	}
	broken.Store(true)
	if err := lookUp(rows, lookups); !errors.Is(err, errorfs.ErrInjected) {
		t.Errorf("a failed read gave %v", err)
	}
}
