// Package wal keeps a replica's Raft log in numbered files. An append is one
// write and one fdatasync. Files are written ahead or reused, because a sync that does not grow
// its file need not wait for the file system's journal.
package wal

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/placewell/placewell/internal/base/sleep"
	"github.com/placewell/placewell/internal/replica/consensus"
	"github.com/placewell/placewell/internal/replica/frame"
)

const (
	// The log asks to be trimmed once it has more than trimAbove segments.
	trimAbove = 5
	keep      = 2 // segments that a trim leaves, for followers that lag
	maxSpares = trimAbove - keep + 1
	category  = vfs.WriteCategoryUnspecified
	// A log that is hardly written is trimmed too: a segment that is not a spare
	// ends after quietAge, if it has got fewer than quietRate bytes a second.
	quietAge  = 5 * time.Second
	quietRate = 256
)

// Log is an open log. Its methods for reading, trimming and spares may run beside Append.
type Log struct {
	fs          vfs.FS
	dir         string
	segmentSize int64

	// appending guards the fields up to wantsSpare against Retire.
	appending sync.Mutex
	file      vfs.File  // the last segment
	writer    io.Writer // appends to file
	number    uint64
	length    int64
	hard      consensus.Hard
	buf       []byte
	grows     bool // the last segment was not a spare
	begun     time.Time
	broken    error // why nothing more may be written

	wantsSpare chan struct{}
	prepared   int

	mu       sync.Mutex
	segments []segment
	spares   []string
}

type segment struct {
	number uint64
	// firstIndex is the lowest in this segment, and lastIndex the highest in it or an earlier one.
	firstIndex, lastIndex uint64
	whole                 bool // its file has the full size, so it is worth reusing
	retired               bool // it goes as soon as it can
}

// Open reads the log in dir, which must exist, and returns it as one record, which may lack
// entries through applied. A record that a crash tore is dropped.
func Open(fs vfs.FS, dir string, segmentSize int64, applied uint64) (*Log, Record, error) {
	l := &Log{fs: fs, dir: dir, segmentSize: segmentSize, wantsSpare: make(chan struct{}, 1)}
	numbers, err := l.list()
	if err != nil {
		return nil, Record{}, err
	}
	all, err := l.load(numbers, applied)
	if err != nil {
		return nil, Record{}, err
	}
	// Writing over a torn record could make what follows it valid again.
	return l, all, l.roll()
}

func (l *Log) path(number uint64) string { return l.fs.PathJoin(l.dir, fmt.Sprintf("%016d", number)) }

// list returns the last run of consecutive segments, and removes other files:
// spares, and segments whose removal a crash undid.
func (l *Log) list() ([]uint64, error) {
	names, err := l.fs.List(l.dir)
	slices.Sort(names)
	var numbers []uint64
	for _, name := range slices.Backward(names) {
		number, bad := strconv.ParseUint(name, 10, 64)
		if bad == nil && (numbers == nil || number+1 == numbers[0]) {
			numbers = slices.Insert(numbers, 0, number)
		} else {
			err = errors.Join(err, l.fs.Remove(l.fs.PathJoin(l.dir, name)))
		}
	}
	return numbers, err
}

// Append makes r durable. After an error the log must be closed.
func (l *Log) Append(r Record) error {
	l.appending.Lock()
	defer l.appending.Unlock()
	if l.broken != nil {
		return l.broken
	}
	l.broken = l.append(r)
	return l.broken
}

func (l *Log) append(r Record) error {
	spare := l.hasSpare()
	if !spare && l.length >= l.segmentSize/256 {
		sleep.Wake(l.wantsSpare)
	}
	age := time.Since(l.begun)
	quiet := age >= quietAge && float64(l.length) < quietRate*age.Seconds()
	if l.length >= l.segmentSize || l.grows && (spare || quiet) {
		if err := l.roll(); err != nil {
			return err
		}
	}
	l.buf = l.buf[:0]
	return l.write(r)
}

// write syncs what is in buf, followed by r.
func (l *Log) write(r Record) error {
	l.buf = frame.Append(l.buf, l.number, r.append)
	if _, err := l.writer.Write(l.buf); err != nil {
		return err
	}
	l.length += int64(len(l.buf))
	if err := l.file.SyncData(); err != nil {
		return err
	}
	l.note(r)
	return nil
}

func (l *Log) note(r Record) {
	l.hard = r.Hard
	l.mu.Lock()
	defer l.mu.Unlock()
	if n := len(r.Entries); n > 0 {
		last := &l.segments[len(l.segments)-1]
		last.firstIndex = min(last.firstIndex, r.Entries[0].GetIndex())
		last.lastIndex = max(last.lastIndex, r.Entries[n-1].GetIndex())
	}
}

// roll starts the next segment. It gets its name only once its header and the
// hard state are durable, so every segment on disk has both.
func (l *Log) roll() error {
	if err := l.Close(); err != nil {
		return err
	}
	name := l.fs.PathJoin(l.dir, "next")
	l.mu.Lock()
	l.grows = len(l.spares) == 0
	if n := len(l.spares); n > 0 {
		name, l.spares = l.spares[n-1], l.spares[:n-1]
	}
	l.mu.Unlock()
	file, err := l.fs.OpenReadWrite(name, category)
	if err != nil {
		return err
	}
	l.buf = appendHeader(nil, l.number+1, l.length)
	l.file, l.number, l.length, l.begun = file, l.number+1, 0, time.Now()
	if l.grows {
		l.writer = io.NewOffsetWriter(file, 0)
	} else {
		l.writer = newDirectWriter(file)
	}
	if err := l.write(Record{Hard: l.hard}); err != nil {
		return err
	}
	if err := l.fs.Rename(name, l.path(l.number)); err != nil {
		return err
	}
	if err := SyncDir(l.fs, l.dir); err != nil {
		return err
	}
	l.addSegment(!l.grows)
	return nil
}

func (l *Log) addSegment(whole bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	s := segment{number: l.number, firstIndex: noEntries, whole: whole}
	if n := len(l.segments); n > 0 {
		s.lastIndex = l.segments[n-1].lastIndex
	}
	l.segments = append(l.segments, s)
}

// Close closes the log.
func (l *Log) Close() error {
	file := l.file
	if l.file = nil; file == nil {
		return nil
	}
	return file.Close()
}

// SyncDir makes the names in a directory durable.
func SyncDir(fs vfs.FS, dir string) error {
	file, err := fs.OpenDir(dir)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}
