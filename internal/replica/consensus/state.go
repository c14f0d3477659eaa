package consensus

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"
)

// Limits on a roster.
const (
	MaxSeats   = 7
	MaxAddress = 255
)

// Position names a log entry.
type Position struct{ Term, Index uint64 }

// Compare orders logs by their last entries, as Raft's elections do.
func (p Position) Compare(q Position) int {
	return cmp.Or(cmp.Compare(p.Term, q.Term), cmp.Compare(p.Index, q.Index))
}

// PositionOf returns the position of e.
func PositionOf(e *pb.Entry) Position { return Position{e.GetTerm(), e.GetIndex()} }

// Roster is the part of the replicated state that describes the group itself.
// It is never changed in place. Seat s is element s-1.
type Roster struct {
	Group     uint64   // random, chosen when the group was founded
	Founded   uint64   // the index at which it was founded
	Addresses []string // who holds each seat
	Admitted  []uint64 // the incarnation last admitted to each seat
}

// Checkpoint says how much of the log a state reflects. It is stored with that
// state, atomically. The zero value describes an empty replica.
type Checkpoint struct {
	Position
	Roster Roster
}

// Genesis returns the checkpoint that founds a group. Storing it at one member
// is enough: the others are empty, elect that one, and copy its state.
func Genesis(group, index uint64, addresses []string) Checkpoint {
	return Checkpoint{Position{1, index}, Roster{group, index, addresses, make([]uint64, len(addresses))}}
}

// Check reports whether c can describe a group.
func (c Checkpoint) Check() error {
	if c.Term == 0 || c.Index == 0 || c.Roster.Group == 0 || len(c.Roster.Admitted) != len(c.Roster.Addresses) {
		return errors.New("malformed checkpoint")
	}
	return CheckAddresses(c.Roster.Addresses)
}

// CheckAddresses reports whether addresses can be the members of a group.
func CheckAddresses(addresses []string) error {
	if !validSize(uint64(len(addresses))) {
		return fmt.Errorf("a group has 1, 3, 5 or 7 members, not %d", len(addresses))
	}
	for i, a := range addresses {
		if a == "" || len(a) > MaxAddress {
			return fmt.Errorf("member address %q must have 1 to %d bytes", a, MaxAddress)
		}
		if slices.Contains(addresses[:i], a) {
			return fmt.Errorf("member address %s is given twice", a)
		}
	}
	return nil
}

func validSize(n uint64) bool { return n%2 == 1 && n <= MaxSeats }

// Hard is Raft's durable state. Commit is only a hint, and may be behind.
type Hard struct{ Term, Vote, Commit uint64 }

// Stored is what a replica finds as it starts.
type Stored struct {
	Checkpoint Checkpoint
	Hard       Hard
	Entries    []*pb.Entry // consecutive
	Parting    Parting     // as last stored
	Mark       Mark        // from the host's memory, or zero
}

// Continues reports whether the log is of use with the state: it holds the
// checkpoint's entry or begins right after it. If not, as after a crash while
// installing a snapshot, New ignores the log, and the caller must discard it.
func (s Stored) Continues() bool {
	if len(s.Entries) == 0 {
		return true
	}
	at, first := s.Checkpoint.Position, PositionOf(s.Entries[0])
	if first.Index > at.Index {
		return at.Index > 0 && first.Index == at.Index+1 && first.Term >= at.Term
	}
	offset := at.Index - first.Index
	return offset < uint64(len(s.Entries)) && s.Entries[offset].GetTerm() == at.Term
}

// The first byte of an entry's data. Raft's own entries have no data.
const (
	entryCommand = 1 // the command follows
	entryAdmit   = 2 // a seat and an incarnation follow
	entryMove    = 3 // a seat and an address follow
)

func admitEntry(seat, incarnation uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{entryAdmit, byte(seat)}, incarnation)
}

// admission returns the seat and the incarnation that an entry admits, or zeros for any other entry.
func admission(data []byte) (seat, incarnation uint64) {
	if len(data) != 10 || data[0] != entryAdmit || data[1] > MaxSeats {
		return 0, 0
	}
	return uint64(data[1]), binary.BigEndian.Uint64(data[2:])
}

func moveEntry(seat uint64, address string) []byte {
	return append([]byte{entryMove, byte(seat)}, address...)
}

// after returns the roster once the entry with the given data has taken effect.
func (r Roster) after(data []byte) Roster {
	if len(data) < 3 || data[1] == 0 || int(data[1]) > len(r.Addresses) {
		return r
	}
	switch i, rest := data[1]-1, data[2:]; {
	case data[0] == entryAdmit && len(rest) == 8:
		r.Admitted = slices.Clone(r.Admitted)
		r.Admitted[i] = binary.BigEndian.Uint64(rest)
	case data[0] == entryMove:
		r.Addresses = slices.Clone(r.Addresses)
		r.Addresses[i] = string(rest)
	}
	return r
}

// CommandIn returns the command that an entry holds, if it holds one.
func CommandIn(e *pb.Entry) (command []byte, is bool) {
	return bytes.CutPrefix(e.Data, []byte{entryCommand})
}

func hasKind(e *pb.Entry, kind byte) bool { return len(e.Data) > 0 && e.Data[0] == kind }

func isFor(e *pb.Entry, kind byte, seat uint64) bool {
	return hasKind(e, kind) && len(e.Data) > 1 && uint64(e.Data[1]) == seat
}

func commandData(command []byte) []byte {
	return append(append(make([]byte, 0, 1+len(command)), entryCommand), command...)
}

// FirstEntry returns a log entry that runs command right after a Genesis.
func FirstEntry(genesis Checkpoint, command []byte) *pb.Entry {
	return &pb.Entry{Term: new(genesis.Term), Index: new(genesis.Index + 1), Data: commandData(command)}
}
