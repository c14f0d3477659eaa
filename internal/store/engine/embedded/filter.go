package embedded

import (
	"cmp"
	"errors"
	"hash/maphash"
	"math/bits"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"github.com/placewell/placewell/internal/base/pace"
	"github.com/placewell/placewell/internal/replica"
)

// Pebble has a filter in each file, so to find that a key is new it opens a file at every
// level. A leader keeps one filter of all the database's keys instead. That cannot forget
// a key, so it is built afresh whenever its errors have cost about as much as a scan.
//
// It takes at most 1/filterShare of the cache's size, and as much again while the next is built.
// With under a byte of that for each key it would not pay, so a larger shard has none.

const (
	// A filter starts with 16 bits for each key, and is then wrong once in 200 times.
	keysPerWord = 4
	filterShare = 4
	leastWords  = 1 << 17
	// A filter is built after leastMisses, and one more for each keysPerMiss that the last scan found.
	leastMisses, keysPerMiss = 1 << 10, 100
	// partKeys are read through one iterator, which keeps its files from being deleted.
	partKeys = 1 << 14
	// Background work looks at the clock after restEvery keys.
	restEvery = 64
)

// A filter is a Bloom filter with all of a key's bits in one word. The nil filter may hold any key.
type filter struct{ words []atomic.Uint64 }

func newFilter(keys, maxBytes int64) *filter {
	return &filter{make([]atomic.Uint64, min(leastWords+keys/keysPerWord, maxBytes/8+1))}
}

func (f *filter) locate(key []byte) (word *atomic.Uint64, mask uint64) {
	hash := maphash.Bytes(seed, key)
	at, _ := bits.Mul64(hash, uint64(len(f.words)))
	for i := range 5 {
		mask |= 1 << (hash >> (6 * i) % 64)
	}
	return &f.words[at], mask
}

func (f *filter) add(key []byte) {
	word, mask := f.locate(key)
	word.Or(mask)
}

func (f *filter) mayHold(key []byte) bool {
	if f == nil {
		return true
	}
	word, mask := f.locate(key)
	return word.Load()&mask == mask
}

// addKeys adds those that a sealed generation sets to f, if there is one.
func (m *machine) addKeys(f *filter, sealed *generation) {
	if f == nil {
		return
	}
	rester := pace.Rested()
	for number := int32(1); number < int32(len(sealed.versions)); number++ {
		if sealed.versions[number].undoneAt != 0 {
			continue
		}
		if key, value := sealed.row(number); value != nil {
			f.add(key)
		}
		if number%restEvery == 0 {
			rester.Rest(m.restRatio())
		}
	}
}

// noteMisses counts lookups that the database was asked for in vain.
func (e *Engine) noteMisses(n int) {
	if e.missesLeft.Add(-int64(n)) > 0 || e.filtering.Swap(true) {
		return
	}
	go func() {
		defer e.filtering.Store(false)
		maxKeys := cmp.Or(e.config.CacheBytes, defaultCache) / filterShare
		keys, err := e.machine.buildFilter(maxKeys, e.scanKeys)
		if err != nil && !errors.Is(err, errClosed) {
			e.config.Logger.Warn("new keys are looked up on disk, since a scan of the state failed", "error", err)
		}
		if keys > maxKeys {
			keys *= keysPerMiss // The next count will most likely be in vain too.
		}
		e.missesLeft.Store(leastMisses + keys/keysPerMiss)
	}()
}

// buildFilter replaces the filter, unless the state is restored meanwhile, and returns how many keys it found.
// A key that is in the database at the end was either there for the whole scan, or was added by stored.
func (m *machine) buildFilter(maxKeys int64, scan func(visit func(key []byte) (more bool)) error) (keys int64, err error) {
	if err := scan(func([]byte) bool { keys++; return keys <= maxKeys }); err != nil {
		return keys, err
	}
	if keys > maxKeys {
		m.mu.Lock()
		defer m.mu.Unlock()
		m.summary.filter, m.crowded = nil, true
		return keys, nil
	}
	next := newFilter(keys, maxKeys)
	m.mu.Lock()
	m.nextFilter, m.crowded = next, false
	m.mu.Unlock()
	err = scan(func(key []byte) bool { next.add(key); return true })
	m.mu.Lock()
	defer m.mu.Unlock()
	if err == nil && m.nextFilter == next {
		m.summary.filter = next
	}
	m.nextFilter = nil
	return keys, err
}

// scanKeys visits every key that is in the database throughout, and rests as it goes.
func (e *Engine) scanKeys(visit func(key []byte) (more bool)) (err error) {
	rester := pace.Rested()
	for from := []byte{0}; from != nil && err == nil; {
		from, err = e.scanPart(from, &rester, visit)
	}
	return err
}

// scanPart returns the key at which to go on, or nil at the end.
func (e *Engine) scanPart(from []byte, rester *pace.Rester, visit func(key []byte) (more bool)) (next []byte, err error) {
	state, release, err := e.pin()
	if err != nil {
		return nil, err
	}
	defer release()
	rows, err := state.NewIter(&pebble.IterOptions{UpperBound: []byte{replica.Reserved}})
	if err != nil {
		return nil, err
	}
	more := rows.SeekGE(from)
	for n := 1; more && n <= partKeys; n++ {
		if n%restEvery == 0 {
			rester.Rest(longestRest)
		}
		more = visit(rows.Key()) && rows.Next()
	}
	if more {
		next = append(next, rows.Key()...)
	}
	return next, rows.Close()
}
