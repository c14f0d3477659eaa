package queue

import (
	"context"

	"github.com/placewell/placewell/internal/store/kv"
)

// MaxKey is the size of the longest key of a task.
const MaxKey = kv.MaxName

// Line returns the line of t, if it has a key.
func (t *Task) Line() (kv.Line, bool) { return kv.LineOfID(t.Space, t.ID) }

func hasKey(t Task) bool {
	_, keyed := t.Line()
	return keyed
}

// KeyOf returns the key of a task, or "" if it has none or its line has ended.
func KeyOf(ctx context.Context, store kv.Store, t *Task) (string, error) {
	line, keyed := t.Line()
	if !keyed {
		return "", nil
	}
	state, err := line.Read(ctx, store)
	return state.Key, err
}

// EachWithKey visits the tasks of a kind and key in the order in which they run, until visit returns false.
// It leaves out those that have been cancelled, unless one is running. It may miss one that reaches the head of its line meanwhile.
func EachWithKey(ctx context.Context, store kv.Store, kind, key string, visit func(Task) bool) error {
	line := kv.LineOf(SpacePrefix+kind, key)
	if _, err := store.Get(ctx, line.CommandKey()); err != nil { // This waits for any commit that has yet to reach the shard.
		return err
	}
	head, state, err := readHead(ctx, store, line)
	if err != nil || state.Head == "" || (head.State == Running || !state.HeadCancelled()) && !visit(head) {
		return err
	}
	first, end := line.Parked(max(state.First, state.Cancelled)+1, ""), line.Parked(state.Last+1, "")
	return walk(ctx, store, &head, kv.QueueRange{From: first.Unpinned(), To: end.Unpinned(), Values: true}, visit)
}

func readHead(ctx context.Context, store kv.Store, line kv.Line) (head Task, state kv.LineState, err error) {
	for err == nil && head.Revision == 0 { // A claim may rename it between the two reads.
		if state, err = line.Read(ctx, store); err != nil || state.Head == "" {
			break
		}
		key := kv.Pin(line.Space, line.Slot(), state.Head)
		var record kv.Record
		if record, err = kv.Peek(ctx, store, key); err == nil {
			head, err = Parse(key, record)
		}
	}
	return head, state, err
}

// Command has a shard carry out a command on a line, outside any transaction.
func Command(ctx context.Context, store kv.Store, by kv.Writer, line kv.Line, c kv.LineCommand) error {
	if err := line.RequireFormat(ctx, store); err != nil {
		return err
	}
	return kv.Enqueue(ctx, store, by, line.CommandKey(), c.Append(nil))
}

// HeadIn is Heads for one slot.
func HeadIn(ctx context.Context, store kv.Store, space string, slot int, state State, last kv.Instant) (Page, error) {
	r := until(state, last)
	r.Limit = 1
	return read(ctx, store, space, slot, r)
}
