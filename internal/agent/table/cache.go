package table

import (
	"strings"
	"sync"

	"github.com/placewell/placewell/internal/store/kv"
)

const (
	// generationBytes bounds each of the two generations of the cache.
	generationBytes = 2 << 20
	// cacheEntryOverhead is about what a map entry costs beside its name and value.
	cacheEntryOverhead = 128
	// maxOvertaken is the most revisions by which a read is taken to have been
	// overtaken. A record that is further behind comes from a store that has gone
	// back to an older state, and is the one to keep.
	maxOvertaken = 1 << 24
	// maxContended is how many keys are remembered as contended.
	maxContended = 256
)

// recordCache remembers the records that a process saw last, so that an update can
// be written without a read. A stale entry costs a round trip and nothing else.
// When the young generation is full, the old one is forgotten: a key that is in
// use is always written to the young one again, and so stays.
type recordCache struct {
	mu         sync.Mutex
	young, old map[kv.Key]kv.Record
	youngBytes int

	// contention is that of some keys' last pipelines. Session.mu guards it.
	contention map[kv.Key]int
}

// get returns the last record seen, or an absent one.
func (c *recordCache) get(key kv.Key) kv.Record {
	c.mu.Lock()
	defer c.mu.Unlock()
	if record, ok := c.young[key]; ok {
		return record
	}
	return c.old[key]
}

func (c *recordCache) put(key kv.Key, record kv.Record) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if was, ok := c.young[key]; ok {
		if record.Revision != 0 && record.Revision <= was.Revision && was.Revision-record.Revision < maxOvertaken {
			return // a read that a write has overtaken
		}
		c.youngBytes -= cacheEntrySize(key, was)
	}
	if record.Revision == 0 {
		delete(c.young, key)
		delete(c.old, key)
		return
	}
	if c.young == nil || c.youngBytes+cacheEntrySize(key, record) > generationBytes {
		c.old, c.young, c.youngBytes = c.young, map[kv.Key]kv.Record{}, 0
	}
	key.Name = strings.Clone(key.Name) // it may be part of a large request
	c.young[key] = record
	c.youngBytes += cacheEntrySize(key, record)
}

// keepContention is told of a pipeline that ends. One of a hot key's several owners
// often has no update of it for a moment, and must not then take the key for its own.
func (c *recordCache) keepContention(key kv.Key, contention int) {
	if contention == 0 {
		delete(c.contention, key)
		return
	}
	if c.contention == nil || len(c.contention) == maxContended {
		c.contention = map[kv.Key]int{}
	}
	key.Name = strings.Clone(key.Name)
	c.contention[key] = contention
}

func cacheEntrySize(key kv.Key, record kv.Record) int {
	return cacheEntryOverhead + len(key.Name) + cap(record.Value)
}
