package consensus

import (
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

// entryOverhead is about what an entry costs in memory besides its data.
const entryOverhead = 160

func entryBytes(e *pb.Entry) int { return len(e.Data) + entryOverhead }

// stableLog is the durable log, of which the tail is in memory. It is Raft's Storage.
type stableLog struct {
	base    Position // of the entry before entries[0]
	entries []*pb.Entry
	bytes   int
	applied Position // what a snapshot would at least hold
	hard    Hard     // as at the start
	voters  *pb.ConfState
	history history // what comes before base
}

func (l *stableLog) InitialState() (*pb.HardState, *pb.ConfState, error) {
	return &pb.HardState{Term: new(l.hard.Term), Vote: new(l.hard.Vote), Commit: new(l.hard.Commit)}, l.voters, nil
}

func (l *stableLog) FirstIndex() (uint64, error) { return l.history.terms[0].Index + 1, nil }

func (l *stableLog) LastIndex() (uint64, error) { return l.base.Index + uint64(len(l.entries)), nil }

func (l *stableLog) Term(i uint64) (uint64, error) {
	switch last, _ := l.LastIndex(); {
	case i < l.history.terms[0].Index:
		return 0, raft.ErrCompacted
	case i <= l.base.Index:
		return l.history.terms[l.history.termOf(i)].Term, nil
	case i > last:
		return 0, raft.ErrUnavailable
	}
	return l.entries[i-l.base.Index-1].GetTerm(), nil
}

// Entries returns a copy, since messages hold it while the log moves on.
func (l *stableLog) Entries(lo, hi, maxSize uint64) ([]*pb.Entry, error) {
	var found []*pb.Entry
	switch {
	case lo <= l.history.terms[0].Index:
		return nil, raft.ErrCompacted
	case lo <= l.base.Index:
		found = l.history.from(lo)
	default:
		found = l.entries[lo-l.base.Index-1:]
	}
	found = found[:min(uint64(len(found)), hi-lo)]
	var size uint64
	for i, e := range found {
		if size += uint64(entryBytes(e)); size > maxSize && i > 0 {
			found = found[:i]
			break
		}
	}
	return slices.Clip(slices.Clone(found)), nil
}

// Snapshot returns a placeholder. The sender streams the state as it then is.
func (l *stableLog) Snapshot() (*pb.Snapshot, error) { return l.snapshotAt(l.applied), nil }

func (l *stableLog) snapshotAt(p Position) *pb.Snapshot {
	return &pb.Snapshot{Metadata: &pb.SnapshotMetadata{Term: new(p.Term), Index: new(p.Index), ConfState: l.voters}}
}

func (l *stableLog) reset(at Position) {
	l.base, l.applied, l.entries, l.bytes = at, at, nil, 0
	l.history.terms, l.history.runs = []Position{at}, nil
}

// add appends entries, replacing any from their first index on.
func (l *stableLog) add(entries []*pb.Entry) {
	if len(entries) == 0 {
		return
	}
	keep := entries[0].GetIndex() - l.base.Index - 1
	for _, e := range l.entries[keep:] {
		l.bytes -= entryBytes(e)
	}
	clear(l.entries[keep:])
	l.entries = append(l.entries[:keep], entries...)
	for _, e := range entries {
		l.bytes += entryBytes(e)
	}
}

// trim leaves applied entries to the disk, while over limit bytes are in memory.
func (l *stableLog) trim(limit int) {
	for l.bytes > limit && l.base.Index < l.applied.Index {
		l.base = PositionOf(l.entries[0])
		l.history.note(l.base)
		l.bytes -= entryBytes(l.entries[0])
		l.entries[0] = nil
		l.entries = l.entries[1:]
	}
}

// Splice returns log with entries in place of those from their first index on.
// If they do not connect to it, they replace all of it.
func Splice(log, entries []*pb.Entry) []*pb.Entry {
	if len(entries) == 0 {
		return log
	}
	if len(log) > 0 {
		if keep := entries[0].GetIndex() - log[0].GetIndex(); keep <= uint64(len(log)) {
			return append(log[:keep], entries...)
		}
	}
	return slices.Clone(entries)
}
