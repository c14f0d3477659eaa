package wal

import (
	"encoding/binary"
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/placewell/placewell/internal/base/must"
)

// BenchmarkAppend times one durable append of 200-byte entries on a real disk:
// to reused files, to files that grow, and to a Pebble database.
func BenchmarkAppend(b *testing.B) {
	for _, count := range []uint64{1, 50} {
		r := Record{Entries: entries(1, count, 1, 200)}
		for _, reuse := range []bool{true, false} {
			b.Run(fmt.Sprintf("entries=%d/reuse=%v", count, reuse), func(b *testing.B) {
				log, _, err := Open(vfs.Default, b.TempDir(), 16<<20, 0)
				must.Pass(b, err)
				defer log.Close()
				for reuse && !log.Long(0) {
					must.Pass(b, log.Prepare(b.Context()))
					must.Pass(b, log.Append(Record{Entries: entries(1, 1, 1, 16<<20)}))
				}
				for b.Loop() {
					if reuse && log.Long(0) {
						must.Pass(b, log.Trim(count))
					}
					must.Pass(b, log.Append(r))
				}
			})
		}
		b.Run(fmt.Sprintf("entries=%d/pebble", count), func(b *testing.B) {
			db, err := pebble.Open(b.TempDir(), &pebble.Options{MemTableSize: 16 << 20})
			must.Pass(b, err)
			defer db.Close()
			var index uint64
			for b.Loop() {
				batch := db.NewBatch()
				for _, e := range r.Entries {
					index++
					must.Pass(b, batch.Set(binary.BigEndian.AppendUint64(nil, index), e.Data, nil))
				}
				must.Pass(b, batch.Commit(pebble.Sync))
				must.Pass(b, batch.Close())
			}
		})
	}
}
