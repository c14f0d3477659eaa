// Package copied is the memory in which a node keeps its copied tables, and from which its processes read them.
// The node is the only writer. Readers take no lock and send no message, so a process that is paused or killed
// holds up nobody.
//
// Invariant: each value in a bucket of slots was the record's true one at some instant no earlier than the bucket's
// mark, which only rises. A locked record has an earlier mark of its own. Marks are on the machine's clock.
//
// The memory is one sparse file, with a region for each table. Each slot has a sequence lock, which is odd while the
// node changes the slot. A reader copies a record out, and tries again if the lock has changed meanwhile.
package copied

import (
	"fmt"
	"hash/crc32"
	"os"
	"sync/atomic"
	"unsafe"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sys/unix"

	"github.com/placewell/placewell/internal/base/clock"
	"github.com/placewell/placewell/internal/store/kv"
)

const (
	// MaxDeclared is how many copied tables a program may have.
	MaxDeclared = 16
	// MaxTables is how many a node keeps for all versions.
	MaxTables = 2 * MaxDeclared
	// MaxBytes bounds the Limit of a machine.
	MaxBytes = 2 << 30

	// Buckets is the number of runs of slots that share a mark.
	Buckets = 1024
	// BucketSlots is the length of each.
	BucketSlots = kv.Slots / Buckets

	regionBytes = 8 << 30
	fileBytes   = MaxTables * regionBytes
	// chains and the lock fill two lines of the processor's cache.
	chains = 31
)

// A State says what a table's copy is good for.
type State uint32

// The states.
const (
	Loading  State = iota // some bucket has no mark yet
	Loaded                // every bucket has one
	Full                  // it is loaded, and the machine's copies are over their limit
	TooLarge              // the node has given it up, since they were far over their limit
)

// A head begins a region, and the records follow it.
type head struct {
	// epoch is 0 while the region is unused. It differs for each use.
	epoch, name atomic.Uint64
	state       atomic.Uint32
	// instant is at least that of the commit of each value.
	instant atomic.Uint64
	// limit is the machine's, in bytes, and fallbacks how often in a second a process may read from the store instead.
	limit, fallbacks atomic.Int64
	_                [80]byte
	marks            [Buckets]atomic.Int64
	slots            [kv.Slots]slot
}

// A slot leads to its records by chains, which hold the number of a record's first word, or 0.
type slot struct {
	lock   atomic.Uint32
	chains [chains]atomic.Uint32
}

// A record has these two words, and then its key and value, which are padded to a whole word.
type record struct {
	next atomic.Uint32
	// sizes has that of the value above the keyBits of the key's.
	sizes atomic.Uint32
	// mark is 0 unless a transaction has locked the record.
	mark atomic.Int64
}

const (
	keyBits     = 11
	wordBytes   = 8
	recordWords = uint32(unsafe.Sizeof(record{}) / wordBytes)
	firstWord   = uint32(unsafe.Sizeof(head{}) / wordBytes)
	regionWords = regionBytes / wordBytes
	// longAgo is a mark that is older than any age allows.
	longAgo clock.Time = -1 << 62
)

func splitSizes(sizes uint32) (key, value int) {
	return int(sizes & (1<<keyBits - 1)), int(sizes >> keyBits)
}

func wordsFor(bytes int) uint32 { return uint32(bytes+wordBytes-1) / wordBytes }

// A region is the part of the file that holds one table.
type region []byte

func (r region) head() *head { return (*head)(unsafe.Pointer(&r[0])) }

func (r region) record(at uint32) *record { return (*record)(unsafe.Pointer(&r[int(at)*wordBytes])) }

func (s *slot) chainOf(key string) *atomic.Uint32 {
	return &s.chains[crc32.ChecksumIEEE(unsafe.Slice(unsafe.StringData(key), len(key)))%chains]
}

func nameOf(table string) uint64 { return xxhash.Sum64String(table) }

// A mapping is the whole file.
type mapping []byte

func mapFile(file *os.File, protection int) (mapping, error) {
	info, err := file.Stat()
	if err == nil && info.Size() != fileBytes {
		err = fmt.Errorf("the node could not make a sparse file of %d GiB; see its ulimit -f", fileBytes>>30)
	}
	var m mapping
	if err == nil {
		m, err = unix.Mmap(int(file.Fd()), 0, fileBytes, protection, unix.MAP_SHARED)
	}
	if err != nil {
		return nil, fmt.Errorf("mapping the memory for copied tables: %w", err)
	}
	return m, nil
}

func (m mapping) region(i int) region { return region(m[i*regionBytes : (i+1)*regionBytes]) }

// NewFile returns the file of a node, which takes no memory until a table is put in it.
func NewFile() (*os.File, error) {
	file, err := anonymousFile()
	if err != nil {
		return nil, fmt.Errorf("making the memory for copied tables: %w", err)
	}
	_ = file.Truncate(fileBytes) // Only a program with a copied table needs it, and mapFile tells that one.
	return file, nil
}
