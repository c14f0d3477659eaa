package audit

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/anishathalye/porcupine"

	"github.com/placewell/placewell/e2e/audit/wire"
)

// operation is one use of a table. It spans from the start of the attempt that ran it
// to the first time that a client had its answer.
type operation struct {
	Span
	attempt   Attempt
	confirmed bool
	value     string
	// replayed is the latest start of an attempt that got its answer.
	replayed time.Duration
}

func (o operation) String() string {
	return fmt.Sprintf("%s %s (%v to %v, %d elements, ending %q)",
		o.attempt.Order.Op, o.attempt.Name, o.Start, o.End, strings.Count(o.value, ","), o.value[max(0, len(o.value)-30):])
}

// operations lists every use of a table that began and was not refused.
func (c *checker) operations() (all []operation) {
	answers := groupBy(c.Attempts, func(a Attempt) string { return a.Answer.Attempt })
	for _, a := range c.Attempts {
		if c.logged(a.Name, wire.TableStep, wire.Began) == 0 || c.logged(a.Name, wire.TableStep, wire.Refused) > 0 {
			continue
		}
		o := operation{Span: Span{a.Start, forever}, attempt: a}
		for _, got := range answers[a.Name] {
			o.confirmed, o.value = !got.Answer.Skipped, got.Answer.Value
			o.End, o.replayed = min(o.End, got.End), max(o.replayed, got.Start)
		}
		all = append(all, o)
	}
	return all
}

func (c *checker) checkTables() {
	type object struct {
		key         string
		list, phone bool
	}
	for object, operations := range groupBy(c.operations(), func(o operation) object {
		order := o.attempt.Order
		return object{order.Key, order.OnList(), order.Phone}
	}) {
		if object.list {
			c.checkList(object.key, operations)
		} else {
			c.checkRegister(object.key, operations)
		}
	}
}

// checkList needs no search, since each answer shows the order of all appends before it.
// The lists are linearizable if they are prefixes of one another, and grow with real time.
func (c *checker) checkList(key string, operations []operation) {
	appends := map[string]operation{}
	for _, o := range operations {
		if o.attempt.Order.Writes() {
			appends[o.attempt.Name] = o
		}
	}
	seen := slices.DeleteFunc(operations, func(o operation) bool { return !o.confirmed })
	for _, o := range seen {
		if o.attempt.Order.Writes() && !strings.HasSuffix(","+o.value, ","+o.attempt.Name+",") {
			c.report("tables", "%s: %v lacks its own element", key, o)
		}
		had, latestStart := map[string]bool{}, time.Duration(0)
		for name := range strings.FieldsFuncSeq(o.value, func(r rune) bool { return r == ',' }) {
			write, ok := appends[name]
			if !ok || write.Start > o.End || had[name] || write.End < latestStart {
				c.report("tables", "%s: %v has %s, which was refused, not yet sent, out of order or applied twice", key, o, name)
			}
			had[name], latestStart = true, max(latestStart, write.Start)
		}
		if i := slices.IndexFunc(seen, func(later operation) bool { return c.contradicts(o, later) }); i >= 0 {
			c.report("tables", "%s: %v is contradicted by %v", key, o, seen[i])
		}
	}
}

func (c *checker) contradicts(a, b operation) bool {
	if strings.HasPrefix(b.value, a.value) || b.Start <= a.End && strings.HasPrefix(a.value, b.value) {
		return false
	}
	return !c.undone(a, b) && !c.undone(b, a)
}

// undone reports whether a loss may have taken what a saw before b ended. A replay
// after the loss was mended vouches that it has not.
func (c *checker) undone(a, b operation) bool {
	return slices.ContainsFunc(c.Losses, func(l Loss) bool {
		return l.separates(a.Span, b.Span) && a.replayed < max(l.Struck, l.Mended)
	})
}

var register = porcupine.Model{
	Init: func() any { return "" },
	Step: func(state, input, _ any) (bool, any) {
		switch o := input.(operation); o.attempt.Order.Op {
		case wire.Put:
			return true, o.attempt.Name
		case wire.Delete:
			return true, ""
		default:
			return o.value == state, state
		}
	},
}

// checkRegister confirms nothing past the first loss, after which the load takes new keys.
func (c *checker) checkRegister(key string, operations []operation) {
	began, cutoff := slices.MinFunc(operations, func(a, b operation) int { return cmp.Compare(a.Start, b.Start) }).Start, forever
	for _, l := range c.Losses {
		if l.Struck > began {
			cutoff = min(cutoff, l.Struck)
		}
	}
	read := groupBy(operations, func(o operation) string { return o.value })
	var history []porcupine.Operation
	for _, o := range operations {
		if !o.confirmed || o.End > cutoff {
			// A put that nobody read can be taken to come last, and leaving it out keeps the search short.
			if o.attempt.Order.Op != wire.Delete && read[o.attempt.Name] == nil {
				continue
			}
			o.End = forever
		}
		history = append(history, porcupine.Operation{Input: o, Call: int64(o.Start), Return: int64(o.End)})
	}
	if verdict := porcupine.CheckOperationsTimeout(register, history, 30*time.Second); verdict != porcupine.Ok {
		c.report("tables", "the %d operations on register %s are not shown to be linearizable: %s", len(history), key, verdict)
	}
}
