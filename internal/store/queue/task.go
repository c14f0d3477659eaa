// Package queue keeps tasks in the store. Each kind of task has a pinned space, and each task is one record there.
// Its value is the argument, as a table would store it, and its name has all the rest:
//
//	slot, state, time, claim, ID, sender's version, date sent, attempts, cause
//
// So a slot's tasks lie in order of state and time, and a task changes only by an atomic rename.
// A task that has a key may first be parked behind others, with its line and its position before that name; see kv.Line.
//
// Invariant: a task has one record from its sending until it is done or dropped. An attempt starts only
// under a Running name with a claim that its process drew, and no name is ever used twice.
package queue

import (
	"encoding/binary"
	"fmt"
	"strings"

	"github.com/placewell/placewell/internal/base/field"
	"github.com/placewell/placewell/internal/store/kv"
)

// SpacePrefix and the name of a kind of task make its space.
const SpacePrefix = kv.QueuePrefix

// The limits on a task.
const (
	MaxArgument = 64 << 10
	MaxDelay    = kv.MaxExpiry
	maxCause    = 400
)

// KindOf returns the kind of task that a space holds, if it holds tasks.
func KindOf(space string) (kind string, ok bool) { return strings.CutPrefix(space, SpacePrefix) }

// A State is a byte of the stored name. A rename that does not rewrite the argument leads
// to a higher one, so a task never slips behind a sweep unconverted.
type State byte

// The states, each with the meaning of a task's Time.
const (
	Failed  State = 1               // it gave up then
	Held    State = 2               // it is from before a restore, and was found due then
	Waiting State = 3               // it is due then
	Running State = kv.RunningState // its attempt counts as lost then

	// parked only selects a range of names. The tasks there are Waiting, and have a Position.
	parked State = kv.ParkedState
)

func (s State) String() string { return [...]string{"failed", "held", "waiting", "running"}[s-Failed] }

// A Task is one record.
type Task struct {
	Space string
	Slot  int
	State State
	Time  kv.Instant
	// Claim is the random number of the latest claim, or 0.
	Claim uint64
	ID    string
	// Version is the sender's, and Sent the date on which it sent the task, or an operator retried it.
	Version uint64
	Sent    kv.Instant
	// Attempts counts those that have ended, and Cause is why the last one failed.
	Attempts int
	Cause    string
	// Position is its place in its line if it is parked, and otherwise 0.
	Position uint64
	// Record holds the argument.
	kv.Record
}

// at returns the prefix of the names with a state and a time.
func at(state State, t kv.Instant) string {
	return string(binary.BigEndian.AppendUint64([]byte{byte(state)}, uint64(t)))
}

// until returns the range of the tasks in a state whose time is at most t.
func until(state State, t kv.Instant) kv.QueueRange {
	if state == parked { // These are in order of line, so the range has them all.
		return kv.QueueRange{From: string(rune(parked)), To: string(rune(parked + 1))}
	}
	return kv.QueueRange{From: string(rune(state)), To: at(state, t+1)}
}

// never is later than any task's time.
const never = kv.Instant(1 << 62)

// prefixSize is that of a name's state, time and claim.
const prefixSize = 1 + 8 + 8

func (t *Task) prefix() string {
	return string(binary.BigEndian.AppendUint64([]byte(at(t.State, t.Time)), t.Claim))
}

// Key returns the key of t's record.
func (t *Task) Key() kv.Key {
	name := field.AppendBytes([]byte(t.prefix()), t.ID)
	name = field.AppendUints(name, t.Version, uint64(t.Sent), uint64(t.Attempts))
	queued := string(name) + strings.ToValidUTF8(t.Cause[:min(len(t.Cause), maxCause)], "")
	if t.Position != 0 {
		line, _ := t.Line()
		return line.Parked(t.Position, queued)
	}
	return kv.Pin(t.Space, t.Slot, queued)
}

// Parse returns the task that a record is.
func Parse(key kv.Key, record kv.Record) (Task, error) {
	position, queued := key.Unparked()
	name := []byte(queued)
	in := field.Read(name[min(len(name), prefixSize):])
	t := Task{ID: string(in.Bytes()), Version: in.Uint(), Sent: kv.Instant(in.Uint()), Attempts: int(in.Uint()), Cause: string(in.Rest())}
	if in.Failed() || State(name[0]) < Failed || State(name[0]) > Running {
		return Task{}, fmt.Errorf("%s has a record named %q, which is no task", key.Space, key.Name)
	}
	t.Space, t.Slot, t.State, t.Position, t.Record = key.Space, key.Slot(), State(name[0]), position, record
	t.Time, t.Claim = kv.TimeOf(queued), binary.BigEndian.Uint64(name[1+8:])
	return t, nil
}
