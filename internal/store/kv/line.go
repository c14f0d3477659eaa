package kv

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/base32"
	"encoding/binary"
	"fmt"
	"strings"

	"github.com/placewell/placewell/internal/base/field"
)

// A line is the unfinished tasks of one kind and key. Its first task, the head, is an ordinary record of a queue, whose ID ends
// with the line's name. The others are parked in the same space and slot, under names that no claim reaches.
//
// The shard keeps the line. A client only writes commands to the line's CommandKey, which never has a record: the shard carries them
// out as the write takes effect. A transaction locks that key like any other, so commands are carried out in the order of their commits.
// Whoever deletes the head thereby queues the next task, so the builds and commands of earlier releases keep the order without knowing of it.

// The limits on what one transaction asks of one line.
const (
	MaxLineCommands = 100
	MaxLineBytes    = 512 << 10
)

// The first bytes of names in a space of tasks, as far as a shard must know them.
const (
	ParkedState  = 0
	RunningState = 4
)

const (
	// lineStatePrefix takes the place of QueuePrefix in the space of the lines' LineStates.
	lineStatePrefix = "@line/"
	// Lines lie in lineSlots slots, since each slot with tasks costs every poll a seek. It is part of the stored format.
	lineSlots    = 32
	lineNameSize = 26
	// A task's name has its state, its time and its claim, and then its ID.
	timeOffset, idOffset = 1, 17
	// A parked task's name has ParkedState, its line and its position before all that.
	parkedSize = 1 + lineNameSize + 8
)

// A Line has the space of its kind, and a hash of its key.
type Line struct{ Space, Name string }

// LineOf returns the line of a key.
func LineOf(space, key string) Line {
	sum := sha256.Sum256([]byte(key))
	return Line{space, base32.StdEncoding.EncodeToString(sum[:])[:lineNameSize]}
}

// ID returns what the ID of a task becomes in l.
func (l Line) ID(id string) string { return id + "-" + l.Name }

// Slot returns the slot of all that belongs to l.
func (l Line) Slot() int {
	const width = Slots / lineSlots
	return Slot(l.Name)/width*width + width/2
}

// CommandKey returns the key to which LineCommands are written. It sorts before all of the line's tasks.
func (l Line) CommandKey() Key { return Pin(l.Space, l.Slot(), string(rune(ParkedState))+l.Name) }

// StateKey returns the key of the line's LineState, which only the shard writes.
func (l Line) StateKey() Key {
	return Pin(lineStatePrefix+strings.TrimPrefix(l.Space, QueuePrefix), l.Slot(), l.Name)
}

// Parked returns the key of the task that is parked at a position, given the name that it will have in its queue.
func (l Line) Parked(position uint64, name string) Key {
	k := l.CommandKey()
	k.Name += string(binary.BigEndian.AppendUint64(nil, position)) + name
	return k
}

// Unparked reverses Parked. Any other key is at position 0.
func (k Key) Unparked() (position uint64, name string) {
	if name = k.Unpinned(); len(name) <= parkedSize || name[0] != ParkedState {
		return 0, name
	}
	return binary.BigEndian.Uint64([]byte(name[parkedSize-8 : parkedSize])), name[parkedSize:]
}

// CommandedLine returns the line whose CommandKey is k, if there is one.
func (k Key) CommandedLine() (Line, bool) {
	name := k.Unpinned()
	if len(name) != 1+lineNameSize || name[0] != ParkedState || !strings.HasPrefix(k.Space, QueuePrefix) {
		return Line{}, false
	}
	return Line{k.Space, name[1:]}, true
}

// HeadedLine returns the line in which the task k belongs, if it has a key and is not parked.
func (k Key) HeadedLine() (Line, bool) {
	name := k.Unpinned()
	if len(name) <= idOffset || name[0] == ParkedState || !strings.HasPrefix(k.Space, QueuePrefix) {
		return Line{}, false
	}
	return LineOfID(k.Space, name[idOffset+1:min(idOffset+1+int(name[idOffset]), len(name))]) // The length of such an ID takes one byte.
}

// LineOfID reverses Line.ID. A random ID has no hyphen, and that of a schedule's task has its last one later.
func LineOfID(space, id string) (Line, bool) {
	if i := strings.LastIndexByte(id, '-'); i > 0 && len(id)-i-1 == lineNameSize && len(id) < 64 {
		return Line{space, id[i+1:]}, true
	}
	return Line{}, false
}

// TimeOf returns the time in a task's name.
func TimeOf(name string) Instant {
	return Instant(binary.BigEndian.Uint64([]byte(name[timeOffset : timeOffset+8])))
}

// WithTime returns a task's name with another time.
func WithTime(name string, t Instant) string {
	return string(binary.BigEndian.AppendUint64([]byte(name[:timeOffset]), uint64(t))) + name[timeOffset+8:]
}

// A LineCommand adds a task to the end of a line. If it has no Name, it cancels the line's tasks instead.
type LineCommand struct {
	// Key is the program's, and is kept for the operator.
	Key string
	// Name is that of the task in its queue, without the slot.
	Name  string
	Value []byte
}

// Cancels reports whether c is a cancellation.
func (c LineCommand) Cancels() bool { return c.Name == "" }

// Append appends the encoding of c. That of several commands is one after another.
func (c LineCommand) Append(buf []byte) []byte {
	return field.AppendBytes(field.AppendBytes(field.AppendBytes(buf, c.Key), c.Name), c.Value)
}

// ParseLineCommands reverses Append. The values refer to the input.
func ParseLineCommands(encoded []byte) (commands []LineCommand, _ error) {
	in := field.Read(encoded)
	for in.More() {
		commands = append(commands, LineCommand{string(in.Bytes()), string(in.Bytes()), in.Bytes()})
	}
	return commands, in.End()
}

// validate checks a write to the line's CommandKey.
func (l Line) validate(w *Write) error {
	commands, err := ParseLineCommands(w.Value)
	valid := err == nil && w.Key.Slot() == l.Slot() && len(commands) <= MaxLineCommands && len(w.Value) <= MaxLineBytes
	for _, c := range commands {
		line, _ := Pin(l.Space, l.Slot(), c.Name).HeadedLine()
		valid = valid && (c.Cancels() || line == l && l.Parked(0, c.Name).Validate() == nil)
	}
	if !valid {
		return fmt.Errorf("%w: malformed commands for a line of %s", ErrInvalid, l.Space)
	}
	return nil
}

// A LineState exists while its line has a head. Positions are above 0, and rise by one from each task to the next.
type LineState struct {
	// Key is the program's.
	Key string
	// Head is the present name of the task at the position First, without the slot.
	Head        string
	First, Last uint64
	// Cancelled is the position up to which the tasks are cancelled. Those that are still stored never start.
	Cancelled uint64
	// Canceller, if it is not empty, is the encoded Txn whose cancellation has yet to be resolved.
	Canceller []byte
}

// HeadCancelled reports whether the head must not start again.
func (s *LineState) HeadCancelled() bool { return s.First <= s.Cancelled }

// Append appends the encoding of s.
func (s *LineState) Append(buf []byte) []byte {
	buf = field.AppendBytes(field.AppendBytes(field.AppendBytes(buf, s.Key), s.Head), s.Canceller)
	return field.AppendUints(buf, s.First, s.Last, s.Cancelled)
}

// Parse reverses Append. An empty input gives the zero value, which has no head.
func (s *LineState) Parse(encoded []byte) error {
	if *s = (LineState{}); len(encoded) == 0 {
		return nil
	}
	in := field.Read(encoded)
	s.Key, s.Head, s.Canceller = string(in.Bytes()), string(in.Bytes()), in.Bytes()
	s.First, s.Last, s.Cancelled = in.Uint(), in.Uint(), in.Uint()
	return in.End()
}

// Read returns the state of l.
func (l Line) Read(ctx context.Context, s Store) (state LineState, _ error) {
	record, err := s.Get(ctx, l.StateKey())
	err = cmp.Or(err, state.Parse(record.Value))
	return state, err
}

// RequireFormat must precede a write of commands, which a shard of v0.9.0 would store as a record. Lines came with
// the format of QueueStamps. Every move that begins afterwards is between shards of that format.
func (l Line) RequireFormat(ctx context.Context, s Store) error {
	if HasFormat(s, QueueStampFormat) {
		return nil
	}
	slots := []int{l.Slot()}
	if m := s.Map(); m != nil && m.Moving {
		slots = m.Probes()
	}
	for _, slot := range slots {
		if stamps, err := ReadQueueStamps(ctx, s, slot); err != nil || stamps.Of(l.Space) == "" {
			return cmp.Or(err, ErrOldFormat)
		}
	}
	return nil
}
