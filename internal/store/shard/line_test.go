package shard

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/queue"
)

var testLine = kv.LineOf(kv.QueuePrefix+"feed", "key")

// A lineModel has what one line should hold, and takes steps in the batch b.
type lineModel struct {
	*rapid.T
	b     *Batch
	count uint64
	// live has the IDs of the tasks that are not cancelled. Running is the task under attempt, if it has an ID.
	live    []string
	running queue.Task
	// commander has locked the commands, which are IDs or "" to cancel. Consumer has locked the running task to delete it.
	commander, consumer kv.Txn
	commands            []string
}

func (m *lineModel) step(w kv.Write, step *kv.Step) kv.Status {
	m.count++
	return m.b.Swap(&kv.Request{Ticket: kv.Ticket{Sequence: m.count, Settled: m.count}, Write: w, Step: step}).Status
}

func (m *lineModel) expect(what string, got kv.Status, blocked bool) (done bool) {
	if want := map[bool]kv.Status{false: kv.OK, true: kv.Blocked}[blocked]; got != want {
		m.Fatalf("%s gave the status %v, want %v", what, got, want)
	}
	return !blocked
}

func (m *lineModel) carryOut(ids ...string) {
	for _, id := range ids {
		if m.live = append(m.live, id); id == "" {
			m.live = nil
		}
	}
}

func (m *lineModel) endRunning() {
	m.live = slices.DeleteFunc(m.live, func(id string) bool { return id == m.running.ID })
	m.running = queue.Task{}
}

func (m *lineModel) isCancelling() bool { return slices.Contains(m.commands, "") }

// command sends or cancels, in t or by itself.
func (m *lineModel) command(t kv.Txn, cancels bool) {
	task, c := queue.Task{Space: testLine.Space, State: queue.Waiting, Time: 1}, kv.LineCommand{}
	if !cancels {
		task.ID = testLine.ID(fmt.Sprint(m.count))
		c.Name, c.Value = task.Key().Unpinned(), []byte(task.ID)
	}
	step := &kv.Step{Kind: kv.StepSwap, Txn: t}
	if t.ID == 0 {
		step.Kind = kv.StepEnqueue
	}
	blocked := m.commander.ID != 0 && m.commander != t || cancels && m.consumer.ID != 0 && m.consumer != t
	switch {
	case !m.expect("a command", m.step(kv.Write{Key: testLine.CommandKey(), Always: true, Value: c.Append(nil)}, step), blocked):
	case t.ID == 0:
		m.carryOut(task.ID)
	default:
		m.commander, m.commands = t, append(m.commands, task.ID)
	}
}

// resolve ends the locks of t one by one, as waiters would, with a claim between them.
func (m *lineModel) resolve(t kv.Txn, fate kv.Fate) {
	keys := []kv.Key{testLine.CommandKey()}
	if m.consumer == t {
		keys = rapid.Permutation(append(keys, m.running.Key())).Draw(m.T, "locks")
	}
	for _, key := range keys {
		m.step(kv.Write{Key: key}, &kv.Step{Kind: kv.StepResolve, Locks: []kv.Lock{{Txn: t, Key: key, Fate: fate}}})
		switch {
		case key != testLine.CommandKey():
			if m.consumer = (kv.Txn{}); fate == kv.Apply {
				m.endRunning()
			} else if m.isCancelling() {
				continue // Its cancellation is void, so the task is no longer locked for that.
			}
		case m.commander == t:
			if fate == kv.Apply {
				m.carryOut(m.commands...)
			}
			m.commander, m.commands = kv.Txn{}, nil
		}
		if len(keys) > 1 {
			m.claim()
		}
	}
}

func (m *lineModel) claim() {
	wanted := kv.QueueRange{From: "\x03", To: "\x04", Limit: 5, Prefix: fmt.Sprintf("\x04%016d", m.count)}
	m.step(kv.Write{Key: kv.Pin(testLine.Space, testLine.Slot(), ""), Value: wanted.Append(nil)}, &kv.Step{Kind: kv.StepClaim})
	l := m.b.line(testLine)
	if !strings.HasPrefix(l.Head, wanted.Prefix) {
		return
	}
	row := m.b.headOf(l)
	task, err := queue.Parse(l.head(), kv.Record{Revision: row.revision, Value: row.value})
	if err != nil || m.running.ID != "" || m.isCancelling() || len(m.live) == 0 || task.ID != m.live[0] || string(task.Value) != task.ID {
		m.Fatalf("%+v was claimed beside %q, from %q with the commands %q: %v", task, m.running.ID, m.live, m.commands, err)
	}
	m.running = task
}

// finish ends the attempt, in t or by itself.
func (m *lineModel) finish(t kv.Txn, fails bool) {
	w, again := kv.Write{Key: m.running.Key(), If: m.running.Revision, Delete: true}, m.running
	again.State = queue.Waiting
	locked := m.consumer.ID != 0 || m.isCancelling()
	switch {
	case m.running.ID == "" || m.consumer.ID != 0 && m.consumer == t:
	case fails:
		rename := &kv.Step{Kind: kv.StepRename, Writes: []kv.Write{{Key: again.Key(), Value: again.Value}}}
		if m.expect("a retry", m.step(kv.Write{Key: w.Key}, rename), locked) {
			m.running = queue.Task{}
		}
	case t.ID == 0:
		if m.expect("a deletion", m.step(w, nil), locked) {
			m.endRunning()
		}
	default:
		status, locked := m.step(w, &kv.Step{Kind: kv.StepSwap, Txn: t}), m.consumer.ID != 0 || m.isCancelling() && m.commander != t
		if !locked && !slices.Contains(m.live, m.running.ID) {
			if status == kv.OK {
				m.Fatal("an atomic attempt at a cancelled task could commit")
			}
		} else if m.expect("an atomic attempt", status, locked) {
			m.consumer = t
		}
	}
}

// An atomic task cancels its own key. The next task must not start between the resolutions of its two locks.
func TestALineStaysLockedForACancellationWhenItsHeadEnds(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		tb, m, txn := newTable(t, oneShard), &lineModel{T: t}, kv.Txn{ID: 1}
		tb.configure(kv.Settings{Format: kv.RowFormat})
		send, resolve := func() { m.command(kv.Txn{}, false) }, func() { m.resolve(txn, kv.Apply) }
		consume, cancel := func() { m.finish(txn, false) }, func() { m.command(txn, true) }
		resolveHead := func() {
			key := m.running.Key()
			m.step(kv.Write{Key: key}, &kv.Step{Kind: kv.StepResolve, Locks: []kv.Lock{{Txn: txn, Key: key, Fate: kv.Apply}}})
			m.consumer = kv.Txn{}
			m.endRunning()
		}
		for _, step := range []func(){send, send, m.claim, consume, cancel, resolveHead, m.claim, resolve} {
			tb.run(func(b *Batch) {
				m.b = b
				step()
			})
		}
		if head := m.b.line(testLine).Head; head != "" {
			t.Fatalf("the line still has %q", head)
		}
	})
}

func TestALineDoesNotWaitForInstantsThatAreAhead(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		tb, m := newTable(t, oneShard), &lineModel{T: t}
		tb.configure(kv.Settings{Format: kv.RowFormat})
		tb.run(func(b *Batch) {
			m.b = b
			b.SetWallClock(9000)
			m.command(kv.Txn{}, false)
			m.command(kv.Txn{}, false)
		})
		now := kv.Instant(rapid.IntRange(1, 9000).Draw(t, "now"))
		for _, step := range []func(){m.claim, func() { m.finish(kv.Txn{}, false) }} {
			tb.run(func(b *Batch) {
				m.b = b
				b.SetWallClock(now)
				step()
			})
		}
		if due := kv.TimeOf(m.b.line(testLine).Head); due != now {
			t.Fatalf("at %d, the next task is due at %d", now, due)
		}
	})
}

// Tasks are sent, cancelled, claimed and ended in any order, in and out of transactions, and many in one batch.
func TestALineMatchesAModelAndLeavesNothing(t *testing.T) {
	t.Parallel()
	txns := []kv.Txn{{}, {ID: 1}, {ID: 2}}
	rapid.Check(t, func(t *rapid.T) {
		tb, m := newTable(t, oneShard), &lineModel{T: t}
		tb.configure(kv.Settings{Format: kv.RowFormat})
		inBatch := func(steps int, step func()) {
			tb.run(func(b *Batch) {
				m.b, b.discards = b, discardsPerBatch-rapid.SampledFrom([]int{0, 2, discardsPerBatch}).Draw(t, "discards")
				for range steps {
					step()
				}
			})
		}
		for range 30 {
			inBatch(rapid.IntRange(1, 8).Draw(t, "steps"), func() {
				txn := rapid.SampledFrom(txns).Draw(t, "txn")
				switch action := rapid.SampledFrom(strings.Fields("send send send claim claim end end fail cancel commit commit abort")).Draw(t, "action"); action {
				case "send", "cancel":
					m.command(txn, action == "cancel")
				case "claim":
					m.claim()
				case "end", "fail":
					m.finish(txn, action == "fail")
				default:
					m.resolve(txns[max(txn.ID, 1)], map[string]kv.Fate{"commit": kv.Apply, "abort": kv.Drop}[action])
				}
			})
		}
		inBatch(1, func() { m.resolve(txns[1], kv.Apply); m.resolve(txns[2], kv.Apply) })
		for rounds := 0; m.b.line(testLine).Head != "" && rounds < 250; rounds++ {
			inBatch(1, func() { m.claim(); m.finish(kv.Txn{}, false) })
		}
		isLeft := func(row string) bool { return strings.HasPrefix(row, recordTag) && !strings.Contains(row, frontPrefix) }
		if rows := slices.Collect(maps.Keys(tb.rows)); len(m.live) > 0 || slices.ContainsFunc(rows, isLeft) {
			t.Fatalf("%q have not run, and the rows are %q", m.live, rows)
		}
	})
}

func TestAFullDiskTakesACancellationAndNoSend(t *testing.T) {
	t.Parallel()
	task := queue.Task{Space: testLine.Space, State: queue.Waiting, Time: 1, ID: testLine.ID("a")}
	send := kv.Write{Key: testLine.CommandKey(), Always: true, Value: kv.LineCommand{Name: task.Key().Unpinned()}.Append(nil)}
	cancel, both := send, send
	cancel.Value = kv.LineCommand{}.Append(nil)
	both.Value = slices.Concat(cancel.Value, send.Value)
	for name, step := range map[string]func(kv.Write) kv.Step{
		"by itself":        func(kv.Write) kv.Step { return kv.Step{Kind: kv.StepEnqueue} },
		"in a transaction": func(kv.Write) kv.Step { return kv.Step{Kind: kv.StepSwap, Txn: kv.Txn{ID: 1}} },
		"deferred": func(w kv.Write) kv.Step {
			return kv.Step{Kind: kv.StepApply, Txn: kv.Txn{ID: 1}, Riders: []kv.Rider{{Kind: kv.StepSwap, Write: w}}}
		},
	} {
		s := newStepper(t)
		s.step(send, kv.Step{Kind: kv.StepEnqueue})
		s.full = true
		if s.step(send, step(send)).Status == kv.OK || s.step(both, step(both)).Status == kv.OK {
			t.Errorf("%s, a task was sent", name)
		}
		if status := s.step(cancel, step(cancel)).Status; status != kv.OK {
			t.Errorf("%s, a cancellation got the status %d", name, status)
		}
	}
}
