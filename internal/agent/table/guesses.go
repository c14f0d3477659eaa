package table

import (
	"strings"
	"sync"

	"github.com/placewell/placewell/internal/store/kv"
)

const (
	// generationBytes bounds each of the two generations of guesses.
	generationBytes = 2 << 20
	// guessOverhead is about what a map entry costs beside its name and value.
	guessOverhead = 128
	// maxOvertaken is the most revisions by which a read is taken to have been
	// overtaken. A record that is further behind comes from a store that has gone
	// back to an older state, and is the better guess.
	maxOvertaken = 1 << 24
	// maxContended is how many keys are remembered as contended.
	maxContended = 256
)

// guesses remembers the records that a process saw last, so that an update can
// be written without a read. A wrong guess costs a round trip and nothing else.
// When the young generation is full, the old one is forgotten: a key that is in
// use is always written to the young one again, and so stays.
type guesses struct {
	mu         sync.Mutex
	young, old map[kv.Key]kv.Record
	youngBytes int

	// contention is that of some keys' last pipelines. Session.mu guards it.
	contention map[kv.Key]int
}

// get returns the last record seen, or an absent one.
func (g *guesses) get(key kv.Key) kv.Record {
	g.mu.Lock()
	defer g.mu.Unlock()
	if record, ok := g.young[key]; ok {
		return record
	}
	return g.old[key]
}

func (g *guesses) put(key kv.Key, record kv.Record) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if was, ok := g.young[key]; ok {
		if record.Revision != 0 && record.Revision <= was.Revision && was.Revision-record.Revision < maxOvertaken {
			return // a read that a write has overtaken
		}
		g.youngBytes -= guessSize(key, was)
	}
	if record.Revision == 0 {
		delete(g.young, key)
		delete(g.old, key)
		return
	}
	if g.young == nil || g.youngBytes+guessSize(key, record) > generationBytes {
		g.old, g.young, g.youngBytes = g.young, map[kv.Key]kv.Record{}, 0
	}
	key.Name = strings.Clone(key.Name) // it may be part of a large request
	g.young[key] = record
	g.youngBytes += guessSize(key, record)
}

// keepContention is told of a pipeline that ends. One of a hot key's several owners
// often has no update of it for a moment, and must not then take the key for its own.
func (g *guesses) keepContention(key kv.Key, contention int) {
	if contention == 0 {
		delete(g.contention, key)
		return
	}
	if g.contention == nil || len(g.contention) == maxContended {
		g.contention = map[kv.Key]int{}
	}
	key.Name = strings.Clone(key.Name)
	g.contention[key] = contention
}

func guessSize(key kv.Key, record kv.Record) int {
	return guessOverhead + len(key.Name) + cap(record.Value)
}
