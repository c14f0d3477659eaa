package wal

import (
	"errors"
	"fmt"
	"io"
	"math"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/placewell/placewell/internal/replica/consensus"
)

// noEntries is the firstIndex of a segment that has none.
const noEntries = math.MaxUint64

// parsed is a segment's records, how many bytes they end at, and the same length for the segment before it.
type parsed struct {
	records          []Record
	length, previous int64
}

func (l *Log) parse(number uint64) (p parsed, err error) {
	file, err := l.fs.Open(l.path(number))
	if err != nil {
		return p, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return p, err
	}
	data := make([]byte, info.Size())
	if _, err := io.ReadFull(file, data); err != nil {
		return p, err
	}
	p.records, p.length, p.previous, err = parseSegment(data, number)
	return p, err
}

// load reads the given segments, newest first, until it has the entry after applied and a few more
// segments for followers that lag. Older ones were kept for a member that was far behind, and may not
// fit in memory, so it removes them.
func (l *Log) load(numbers []uint64, applied uint64) (all Record, err error) {
	var loaded []parsed
	reached := false
	for _, number := range slices.Backward(numbers) {
		if reached && len(loaded) > trimAbove {
			err = errors.Join(err, l.fs.Remove(l.path(number)))
			continue
		}
		p, err := l.parse(number)
		if err != nil {
			return all, fmt.Errorf("log file %s: %w", l.path(number), err)
		}
		if len(loaded) > 0 && loaded[0].previous != p.length {
			return all, fmt.Errorf("log file %s: the file before it is damaged at byte %d of %d", l.path(number+1), p.length, loaded[0].previous)
		}
		loaded = slices.Insert(loaded, 0, p)
		reached = reached || slices.ContainsFunc(p.records, func(r Record) bool {
			return r.Reset || len(r.Entries) > 0 && r.Entries[0].GetIndex() <= applied+1
		})
	}
	for i, p := range loaded {
		l.number, l.length = numbers[len(numbers)-len(loaded)+i], p.length
		l.addSegment(false)
		for _, r := range p.records {
			all = all.followedBy(r)
			l.note(r)
		}
	}
	return all, errors.Join(err, l.syncLast())
}

// syncLast matters after a crash of the process alone, when the last record may not be durable yet.
func (l *Log) syncLast() error {
	if len(l.segments) == 0 {
		return nil
	}
	file, err := l.fs.OpenReadWrite(l.path(l.number), category)
	if err != nil {
		return err
	}
	return errors.Join(file.SyncData(), file.Close())
}

// followedBy returns the one record that has the effect of both.
func (r Record) followedBy(next Record) Record {
	if next.Reset {
		r.Entries = nil
	}
	return Record{Hard: next.Hard, Entries: consensus.Splice(r.Entries, next.Entries)}
}

// Read returns the entries from index on that one segment holds, or none if that entry has been trimmed.
// The entry must have been appended, and not have been replaced or discarded since.
func (l *Log) Read(index uint64) ([]*pb.Entry, error) {
	var number uint64
	end := uint64(noEntries) // Later segments replace the entries from here on.
	l.mu.Lock()
	for _, s := range slices.Backward(l.segments) {
		if s.firstIndex <= index {
			number = s.number
			break
		}
		end = min(end, s.firstIndex)
	}
	l.mu.Unlock()
	if number == 0 {
		return nil, nil
	}
	p, err := l.parse(number)
	var all Record
	for _, r := range p.records {
		all = all.followedBy(r)
	}
	entries := slices.DeleteFunc(all.Entries, func(e *pb.Entry) bool { return e.GetIndex() < index || e.GetIndex() >= end })
	if err == nil && (len(entries) == 0 || entries[0].GetIndex() != index) {
		err = fmt.Errorf("entry %d is missing", index)
	}
	if err != nil {
		return nil, fmt.Errorf("log file %s: %w", l.path(number), err)
	}
	return entries, nil
}

// Extent returns an index below which the log has no entry, and about how many bytes it takes.
func (l *Log) Extent() (first uint64, bytes int64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	first = noEntries
	for _, s := range l.segments {
		first = min(first, s.firstIndex)
	}
	if first == noEntries {
		first = 0
	}
	return first, int64(len(l.segments)) * l.segmentSize
}
