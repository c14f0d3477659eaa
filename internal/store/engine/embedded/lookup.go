package embedded

import (
	"bytes"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/sync/errgroup"

	"github.com/placewell/placewell/internal/store/engine"
)

const (
	// Once a batch's lookups have waited this long for the disk, the rest are made
	// side by side, by up to lookupWidth goroutines.
	parallelLookupAfter = 200 * time.Microsecond
	lookupWidth         = 16
)

// A lookup is a key that only the database can have, and where its value goes.
type lookup struct {
	key   []byte
	value *[]byte
	room  *atomic.Int64 // the bytes that may yet be copied, or nil
}

func (l lookup) in(rows *pebble.Iterator) error {
	if rows.SeekPrefixGE(l.key) {
		if *l.value = bytes.Clone(rows.Value()); l.room != nil && l.room.Add(-int64(len(*l.value))) < 0 {
			return engine.ErrTooLarge
		}
	}
	return rows.Error()
}

// lookUp makes lookups, which are in order.
func lookUp(rows *pebble.Iterator, lookups []lookup) error {
	rows.ResetStats()
	for i, l := range lookups {
		if len(lookups)-i > 1 && rows.Stats().InternalStats.BlockReadDuration > parallelLookupAfter {
			return lookUpAtOnce(rows, lookups[i:])
		}
		if err := l.in(rows); err != nil {
			return err
		}
	}
	return nil
}

func lookUpAtOnce(rows *pebble.Iterator, lookups []lookup) error {
	var group errgroup.Group
	for part := range slices.Chunk(lookups, (len(lookups)+lookupWidth-1)/lookupWidth) {
		own, err := rows.Clone(pebble.CloneOptions{})
		group.Go(func() error {
			if err != nil {
				return err
			}
			defer own.Close() // It repeats the error of a read.
			for i := 0; i < len(part) && err == nil; i++ {
				err = part[i].in(own)
			}
			return err
		})
	}
	return group.Wait()
}
