package copied

import (
	"encoding/binary"
	"os"
	"runtime"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/placewell/placewell/internal/base/clock"
	"github.com/placewell/placewell/internal/cluster/lease"
	"github.com/placewell/placewell/internal/store/kv"
)

// readTries is how often a reader tries a slot that is being changed. A node that is paused may hold its lock for long.
const readTries = 16

// A View is a process's way to its node's copies. It lasts as long as the process.
type View struct{ memory mapping }

// OpenView maps a file from NewFile, which may then be closed.
func OpenView(file *os.File) (*View, error) {
	memory, err := mapFile(file, unix.PROT_READ)
	return &View{memory}, err
}

// A Reader reads the copy of one table, whenever the node has one. It is safe for concurrent use.
type Reader struct {
	memory mapping
	name   uint64
	maxAge time.Duration
	// index is that of the region in which the table was last found.
	index atomic.Int32
}

// Reader returns one that gives nothing older than maxAge.
func (v *View) Reader(table string, maxAge time.Duration) *Reader {
	return &Reader{memory: v.memory, name: nameOf(table), maxAge: lease.Shrink(maxAge)}
}

// locate returns the table's region, which it is only for as long as it has that epoch. The epoch is 0 if there is none.
func (r *Reader) locate() (_ region, epoch uint64) {
	last := int(r.index.Load())
	for i := range MaxTables {
		at := r.memory.region((last + i) % MaxTables)
		if epoch := at.head().epoch.Load(); epoch != 0 && at.head().name.Load() == r.name {
			if i > 0 {
				r.index.Store(int32((last + i) % MaxTables))
			}
			return at, epoch
		}
	}
	return nil, 0
}

// A Status is what the node says of a copy.
type Status struct {
	State State
	// Limit is how many bytes the machine's copies may take together.
	Limit int64
	// Fallbacks is how often in a second a process may read from the store in place of a copy.
	Fallbacks int64
}

// Status is the zero value if the node has not begun the copy.
func (r *Reader) Status() Status {
	at, epoch := r.locate()
	if epoch == 0 {
		return Status{}
	}
	h := at.head()
	return Status{State(h.state.Load()), h.limit.Load(), h.fallbacks.Load()}
}

// Read returns the stored record of a key, which is empty if there is none, and an instant that is at least
// that of its commit. The value is the caller's own. It reports false if the copy is missing or too old.
func (r *Reader) Read(key string) (value []byte, _ kv.Instant, ok bool) {
	at, epoch := r.locate()
	if epoch == 0 {
		return nil, 0, false
	}
	h, number := at.head(), kv.Slot(key)
	s := &h.slots[number]
	chain, mark := s.chainOf(key), h.marks[number/BucketSlots].Load()
	for range readTries {
		if lock := s.lock.Load(); lock%2 == 0 {
			value, own := at.find(s, lock, chain.Load(), key)
			if s.lock.Load() == lock {
				if own != 0 {
					mark = min(mark, own)
				}
				instant := kv.Instant(h.instant.Load())
				return value, instant, mark != 0 && h.epoch.Load() == epoch && clock.Before(clock.Time(mark).Add(r.maxAge))
			}
		}
		runtime.Gosched()
	}
	return nil, 0, false
}

// find follows a chain, and returns the value and the mark of a key. If the slot's lock has changed, they may be anything.
// It loads each word atomically, so that no processor reads one after it has checked that lock.
func (r region) find(s *slot, lock, at uint32, key string) (value []byte, mark int64) {
	const lastWord = regionWords - 4*kv.MaxValue/wordBytes
	for at != 0 && at < lastWord && s.lock.Load() == lock {
		record := r.record(at)
		keySize, valueSize := splitSizes(record.sizes.Load())
		words := unsafe.Slice((*atomic.Uint64)(unsafe.Pointer(&r[int(at+recordWords)*wordBytes])), wordsFor(keySize+valueSize))
		if keySize == len(key) && beginsWith(words, key) {
			words = words[keySize/wordBytes:]
			copied := make([]uint64, len(words))
			for i := range words {
				copied[i] = words[i].Load()
			}
			content := unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(copied))), len(copied)*wordBytes)
			return content[keySize%wordBytes:][:valueSize], record.mark.Load()
		}
		at = record.next.Load()
	}
	return nil, 0
}

func beginsWith(words []atomic.Uint64, key string) bool {
	for i := 0; len(key) > 0; i++ {
		var word [wordBytes]byte
		binary.NativeEndian.PutUint64(word[:], words[i].Load())
		n := min(len(key), wordBytes)
		if string(word[:n]) != key[:n] {
			return false
		}
		key = key[n:]
	}
	return true
}
