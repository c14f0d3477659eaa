package copied

import (
	"bytes"
	"iter"
	"math"
	"os"
	"slices"
	"sync/atomic"
	"unsafe"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sys/unix"

	"github.com/placewell/placewell/internal/base/clock"
	"github.com/placewell/placewell/internal/store/kv"
)

const (
	// vacant is the mark of a record that has been deleted or moved.
	vacant = math.MinInt64
	// Compaction begins once the vacant words are an eighth of those in use, and at least leastVacant.
	leastVacant = 1 << 17
	// It passes compactionPace words for each that is written or vacated, so it ends long before the region does.
	compactionPace = 8
	// largestPage is a multiple of every system's page size.
	largestPage = 64 << 10
)

// A Memory is the node's side of its file. It and its Writers are not safe for concurrent use.
type Memory struct {
	memory mapping
	epochs uint64
}

// OpenMemory maps a file from NewFile.
func OpenMemory(file *os.File) (*Memory, error) {
	memory, err := mapFile(file, unix.PROT_READ|unix.PROT_WRITE)
	return &Memory{memory: memory}, err
}

// Close ends the use of every Writer.
func (m *Memory) Close() error { return unix.Munmap(m.memory) }

// A Writer keeps the copy of one table. Records are appended, unless they can replace one of their size.
type Writer struct {
	region region
	// The records end at the word end. Live counts the words of those that are not vacant.
	end, live uint32
	// During a compaction, no record lies between the words to and from.
	to, from uint32
	// digests has, for each slot, the sum of the hashes of its records.
	digests [kv.Slots]uint64
}

// Add begins an empty copy. There must be fewer than MaxTables.
func (m *Memory) Add(table string) *Writer {
	for i := 0; ; i++ {
		if r := m.memory.region(i); r.head().epoch.Load() == 0 {
			m.epochs++
			r.head().name.Store(nameOf(table))
			r.head().epoch.Store(m.epochs)
			return &Writer{region: r, end: firstWord}
		}
	}
}

// Remove frees the copy.
func (w *Writer) Remove() {
	w.region.head().epoch.Store(0)
	w.erase(0, w.end)
}

// erase zeroes the words from one up to another, after which there are only zeros.
func (w *Writer) erase(from, to uint32) {
	pageAbove := func(word uint32) int { return (int(word)*wordBytes + largestPage - 1) / largestPage * largestPage }
	pages := w.region[pageAbove(from):pageAbove(to)]
	if clear(w.region[int(from)*wordBytes : pageAbove(from)]); !release(pages) {
		clear(pages)
	}
}

// Bytes returns the size of the records.
func (w *Writer) Bytes() int64 { return int64(w.live) * wordBytes }

// SetStatus tells the readers.
func (w *Writer) SetStatus(s Status) {
	if h := w.region.head(); s != (Status{State(h.state.Load()), h.limit.Load(), h.fallbacks.Load()}) {
		h.limit.Store(s.Limit)
		h.fallbacks.Store(s.Fallbacks)
		h.state.Store(uint32(s.State))
	}
}

// Instant returns the highest that Witness was given.
func (w *Writer) Instant() kv.Instant { return kv.Instant(w.region.head().instant.Load()) }

// Witness must be given the instant of a value before Put is given the value.
func (w *Writer) Witness(instant kv.Instant) {
	w.region.head().instant.Store(uint64(max(w.Instant(), instant)))
}

// Mark returns that of a bucket, which is 0 at first.
func (w *Writer) Mark(bucket int) clock.Time { return clock.Time(w.region.head().marks[bucket].Load()) }

// RaiseMark says that each of a bucket's values that is not locked was the true one at some instant from mark on.
func (w *Writer) RaiseMark(bucket int, mark clock.Time) {
	if mark > w.Mark(bucket) {
		w.region.head().marks[bucket].Store(int64(mark))
	}
}

// Digest is the same on two machines if they have the same records in the slot.
func (w *Writer) Digest(slot int) uint64 { return w.digests[slot] }

// change returns the record at a word. Its bytes last until the next Put.
func (w *Writer) change(at uint32) kv.Change {
	record := w.region.record(at)
	key, value := splitSizes(record.sizes.Load())
	content := w.region[int(at+recordWords)*wordBytes:]
	c := kv.Change{Name: content[:key], Value: content[key : key+value]}
	if record.mark.Load() != 0 {
		c.Lock = kv.LockedEarlier
	}
	return c
}

func hashOf(c kv.Change) uint64 {
	var d xxhash.Digest
	d.ResetWithSeed(xxhash.Sum64(c.Name) + uint64(min(c.Lock, 1)))
	_, _ = d.Write(c.Value) // It cannot fail.
	return d.Sum64()
}

func wordsOf(c kv.Change) uint32 { return recordWords + wordsFor(len(c.Name)+len(c.Value)) }

// Records yields those of a slot. Their bytes last until the next Put.
func (w *Writer) Records(slot int) iter.Seq[kv.Change] {
	return func(yield func(kv.Change) bool) {
		for i := 0; i < chains && w.digests[slot] != 0; i++ {
			for at := w.region.head().slots[slot].chains[i].Load(); at != 0; at = w.region.record(at).next.Load() {
				if !yield(w.change(at)) {
					return
				}
			}
		}
	}
}

// SlotOf returns the slot of a record's name.
func SlotOf(name []byte) int { return kv.Slot(unsafe.String(unsafe.SliceData(name), len(name))) }

// linkTo returns the slot of a name, and the link that leads to its record or else ends its chain.
func (w *Writer) linkTo(name []byte) (number int, s *slot, link *atomic.Uint32) {
	number = SlotOf(name)
	s = &w.region.head().slots[number]
	link = s.chainOf(unsafe.String(unsafe.SliceData(name), len(name)))
	for at := link.Load(); at != 0 && !bytes.Equal(w.change(at).Name, name); at = link.Load() {
		link = &w.region.record(at).next
	}
	return number, s, link
}

// Put replaces a record, and reports whether it differs. The change must not refer to the Writer's own bytes.
func (w *Writer) Put(c kv.Change) (differs bool) {
	number, s, link := w.linkTo(c.Name)
	at, next := link.Load(), uint32(0)
	var old kv.Change
	if at != 0 {
		old, next = w.change(at), w.region.record(at).next.Load()
	}
	// A record that stays locked keeps its mark, since it may be the same lock.
	if bytes.Equal(old.Value, c.Value) && (old.Lock == kv.Unlocked) == (c.Lock == kv.Unlocked) {
		return false
	}
	var mark clock.Time
	if c.Lock != kv.Unlocked {
		if mark = w.Mark(number / BucketSlots); mark == 0 || c.Lock == kv.LockedEarlier {
			mark = longAgo
		}
	}
	end, live := w.end, w.live
	s.lock.Add(1)
	if at != 0 {
		w.digests[number] -= hashOf(old)
		w.live -= wordsOf(old)
		w.vacate(at)
	}
	if len(c.Value) == 0 && mark == 0 {
		link.Store(next)
	} else {
		if at == 0 || wordsOf(old) != wordsOf(c) {
			at, w.end = w.end, w.end+wordsOf(c)
		}
		w.digests[number] += hashOf(c)
		w.live += wordsOf(c)
		w.write(at, next, c, mark)
		link.Store(at)
	}
	s.lock.Add(1)
	w.compact(compactionPace * max(w.end-end, live-min(live, w.live)))
	return true
}

// vacate leaves only the sizes of a record, so that an erased field does not linger.
func (w *Writer) vacate(at uint32) {
	clear(w.region[int(at+recordWords)*wordBytes : int(at+wordsOf(w.change(at)))*wordBytes])
	w.region.record(at).mark.Store(vacant)
}

func (w *Writer) write(at, next uint32, c kv.Change, mark clock.Time) {
	record, content := w.region.record(at), w.region[int(at+recordWords)*wordBytes:]
	copy(content[copy(content, c.Name):], c.Value)
	record.next.Store(next)
	record.sizes.Store(uint32(len(c.Value)<<keyBits | len(c.Name)))
	record.mark.Store(int64(mark))
}

// compact slides records down over the vacant ones, until it has passed the given number of words.
func (w *Writer) compact(words uint32) {
	if w.from == 0 {
		if w.end-firstWord-w.live < max(w.live/8, leastVacant) {
			return
		}
		w.to, w.from = firstWord, firstWord
	}
	for stop := min(w.from+words, w.end); w.from < stop; {
		c := w.change(w.from)
		from, size := w.from, wordsOf(c)
		if w.from += size; w.region.record(from).mark.Load() == vacant {
			continue
		}
		if w.to != from {
			_, s, link := w.linkTo(c.Name)
			s.lock.Add(1)
			copy(w.region[int(w.to)*wordBytes:], w.region[int(from)*wordBytes:int(w.from)*wordBytes])
			link.Store(w.to)
			clear(w.region[int(max(from, w.to+size))*wordBytes : int(w.from)*wordBytes])
			s.lock.Add(1)
		}
		w.to += size
	}
	if w.from == w.end {
		w.erase(w.to, w.end)
		w.end, w.from = w.to, 0
	}
}

// Replace makes rows the only records of some slots, which are in order, and tells changed of each difference.
func (w *Writer) Replace(slots []int, rows kv.Changes, changed func(kv.Change)) {
	gone := map[string]bool{}
	for _, slot := range slots {
		for c := range w.Records(slot) {
			gone[string(c.Name)] = true
		}
	}
	for c := range rows.All() {
		if _, chosen := slices.BinarySearch(slots, SlotOf(c.Name)); chosen {
			if delete(gone, string(c.Name)); w.Put(c) {
				changed(c)
			}
		}
	}
	for name := range gone {
		c := kv.Change{Name: []byte(name)}
		w.Put(c)
		changed(c)
	}
}
