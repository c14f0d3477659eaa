// Package notice lets any member tell the operator about a standing condition,
// such as a job that keeps failing, or about an action that the runtime took by
// itself, such as replacing a process. Notices travel in statuses, so they suit
// things that happen at most a few times a second, and never a request's path.
package notice

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"
)

const (
	// Most is how many notices a process, a machine or a manager may have.
	Most = 32
	// MaxTextBytes bounds a notice's text, and maxNameBytes each field of its subject.
	MaxTextBytes = 300
	maxNameBytes = 253
	// ActionsLast is how long an action stays listed after it was last taken.
	ActionsLast = time.Hour
)

// KeyContended is the kind of notice that names a key for which transactions queue.
const KeyContended = "key_contended"

// RouteOverloaded is the kind of notice that counts a gateway's refusals for overload.
const RouteOverloaded = "route_overloaded"

// TaskFailing is the kind of notice that counts the times when a replica's tasks of one kind, named by Job, were all failing.
const TaskFailing = "task_failing"

// Subject identifies a notice. Only Kind is required.
type Subject struct {
	// Kind is a fixed word in snake case, such as "job_failing". It labels a metric.
	Kind string `json:"kind"`
	// Machine is the one concerned. The manager fills in that of the sender, if it is empty.
	Machine string `json:"machine,omitempty"`
	Module  string `json:"module,omitempty"`
	Route   string `json:"route,omitempty"`
	Job     string `json:"job,omitempty"`
}

// Notice is a condition that holds now, or an action that was taken lately.
type Notice struct {
	Subject
	// Text is one sentence. It may quote a user's program.
	Text string `json:"text"`
	// Since is when the condition began, or when the action was last taken, by its sender's clock.
	Since time.Time `json:"since"`
	// Times is 0 for a condition. For an action it counts those since it was first listed.
	Times uint64 `json:"times,omitempty"`
}

// Action reports whether n is an action, and not a condition.
func (n Notice) Action() bool { return n.Times > 0 }

// CountsFailures reports whether n counts the failures of a job, of background work or of a kind of task.
func (n Notice) CountsFailures() bool {
	return n.Kind == "job_restarted" || n.Kind == "background_restarted" || n.Kind == TaskFailing
}

// Board holds one member's notices. It is safe for concurrent use, the zero value
// is ready, and a nil one ignores everything.
type Board struct {
	// Changed, if set, is called when List has changed. It must not block.
	Changed func()
	// Hide, if set, takes the secrets out of each text before that is shortened.
	Hide func(text string) string

	mu      sync.Mutex
	notices map[Subject]Notice
}

// Raise says that a condition holds until Clear. Raising it again keeps its
// beginning, and costs no message unless the text differs.
func (b *Board) Raise(subject Subject, text string) {
	b.edit(subject, func(n *Notice) {
		if n.Since.IsZero() || n.Action() {
			n.Since, n.Times = time.Now(), 0
		}
		n.Text = b.shown(text)
	})
}

// Record says that an action was taken just now.
func (b *Board) Record(subject Subject, text string) {
	b.edit(subject, func(n *Notice) { n.Text, n.Since, n.Times = b.shown(text), time.Now(), n.Times+1 })
}

func (b *Board) shown(text string) string {
	if b.Hide != nil {
		text = b.Hide(text)
	}
	return clip(text, MaxTextBytes)
}

// Clear ends a condition, if it was raised.
func (b *Board) Clear(subject Subject) { b.edit(subject, func(n *Notice) { *n = Notice{} }) }

// edit changes the subject's notice, and removes it if it is left with no time.
func (b *Board) edit(subject Subject, change func(*Notice)) {
	if b == nil {
		return
	}
	subject = subject.clipped()
	b.mu.Lock()
	before := b.notices[subject]
	after := before
	after.Subject = subject
	if change(&after); after.Since.IsZero() {
		delete(b.notices, subject)
	} else {
		if b.notices == nil {
			b.notices = map[Subject]Notice{}
		}
		b.notices[subject] = after
		if len(b.notices) > Most {
			delete(b.notices, slices.MaxFunc(slices.Collect(maps.Values(b.notices)), compare).Subject)
		}
	}
	changed := b.notices[subject] != before
	b.mu.Unlock()
	if changed && b.Changed != nil {
		b.Changed()
	}
}

// List returns the notices in the order of Merge.
func (b *Board) List() []Notice {
	if b == nil {
		return nil
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	return Merge(Most, slices.Collect(maps.Values(b.notices)))
}

// Merge is Join for lists that anyone may have written. It returns at most limit notices, each of bounded size. The limit drops the last.
func Merge(limit int, lists ...[]Notice) []Notice {
	merged := Join(lists...)
	merged = merged[:min(limit, len(merged))]
	for i, n := range merged {
		merged[i].Subject, merged[i].Text = n.clipped(), clip(n.Text, MaxTextBytes)
	}
	return merged
}

// Join makes one new list of several, without the actions that are over. Conditions come first, oldest first, and then actions, latest first.
func Join(lists ...[]Notice) []Notice {
	joined := slices.DeleteFunc(slices.Concat(lists...), func(n Notice) bool { return n.Action() && time.Since(n.Since) >= ActionsLast })
	if len(joined) == 0 {
		return nil
	}
	slices.SortFunc(joined, compare)
	return joined
}

func compare(a, b Notice) int {
	byAge := a.Since.Compare(b.Since)
	if a.Action() {
		byAge = -byAge
	}
	return cmp.Or(
		cmp.Compare(min(a.Times, 1), min(b.Times, 1)), byAge, cmp.Compare(a.Kind, b.Kind), cmp.Compare(a.Machine, b.Machine),
		cmp.Compare(a.Module, b.Module), cmp.Compare(a.Route, b.Route), cmp.Compare(a.Job, b.Job),
	)
}

// Count returns, by kind, how many conditions hold and how many actions were taken.
func Count(notices []Notice) (conditions, actions map[string]uint64) {
	conditions, actions = map[string]uint64{}, map[string]uint64{}
	for _, n := range notices {
		if n.Action() {
			actions[n.Kind] += n.Times
		} else {
			conditions[n.Kind]++
		}
	}
	return conditions, actions
}

func (s Subject) clipped() Subject {
	for _, field := range []*string{&s.Kind, &s.Machine, &s.Module, &s.Route, &s.Job} {
		*field = clip(*field, maxNameBytes)
	}
	return s
}

// clip returns valid UTF-8, since a status with any other text cannot be decoded.
// A shortened text is copied, so that the long one can be freed.
func clip(text string, limit int) string {
	if len(text) > limit {
		text = strings.Clone(text[:limit])
	}
	return strings.ToValidUTF8(text, "")
}
