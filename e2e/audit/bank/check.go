package bank

import (
	"fmt"
	"reflect"
	"slices"
)

type checker struct {
	*History
	found map[string][]string
	// applied has the IDs in the last lists, which are those of the transactions that wrote and committed.
	applied map[int]bool
}

// Check returns the violations in a history, by rule.
func Check(h *History) map[string][]string {
	c := checker{h, map[string][]string{}, map[int]bool{}}
	for _, list := range h.Lists {
		for _, id := range list {
			c.applied[id] = true
		}
	}
	for _, t := range h.Txns {
		c.checkWrites(t)
		if t.Way == Keyed && t.Verdict == Unknown || t.Replay != nil && !reflect.DeepEqual(*t.Replay, t.Answer) {
			c.report("replays", "%+v was later told %+v", t, t.Replay)
		}
	}
	ran := map[string]bool{}
	for _, operation := range h.Runs {
		if ran[operation] {
			c.report("at most once", "operation %s ran twice", operation)
		}
		ran[operation] = true
	}
	c.checkOrder()
	c.checkBalances()
	c.checkCounters()
	return c.found
}

func (c *checker) report(rule, format string, args ...any) {
	c.found[rule] = append(c.found[rule], fmt.Sprintf(format, args...))
}

func (op Op) writesList() bool { return op.Kind == Append || op.Kind == Rewrite || op.Kind == Insert }

func (c *checker) checkWrites(t Txn) {
	writes := map[string]int{}
	for _, op := range t.Ops {
		if op.writesList() {
			writes[op.Key]++
		}
	}
	committed := t.Verdict == Committed || t.Verdict == Unknown && c.applied[t.ID]
	for key, want := range writes {
		if !committed {
			want = 0
		}
		own := slices.DeleteFunc(slices.Clone(c.Lists[key]), func(id int) bool { return id != t.ID })
		if len(own) != want {
			c.report("atomic", "list %s has %d writes, not %d, of %+v", key, len(own), want, t)
		}
	}
}

func (c *checker) checkBalances() {
	want := map[string]int64{}
	for _, t := range c.Txns {
		var sum int64
		for i, op := range t.Ops {
			if op.Kind == Add && c.applied[t.ID] {
				want[op.Key] += op.Amount
			}
			if op.Kind == Balance && i < len(t.Results) {
				sum += t.Results[i].Balance
			}
		}
		if sum != 0 {
			c.report("conserved", "the balances summed to %d in %+v", sum, t)
		}
	}
	for key, balance := range c.Balances {
		if balance != want[key] {
			c.report("conserved", "account %s ends at %d, not %d", key, balance, want[key])
		}
	}
}

// netOf returns what operations add to a counter.
func netOf(ops []Op, key string) (net int64) {
	for _, op := range ops {
		switch {
		case op.Key != key:
		case op.Kind == Give:
			net += op.Amount
		case op.Kind == Take, op.Kind == Hold:
			net -= op.Amount
		}
	}
	return net
}

// checkCounters requires of each take that some order of the commits that overlap it explains its result.
func (c *checker) checkCounters() {
	for key, quantity := range c.Counters {
		var users, commits []*Txn
		var want int64
		for i := range c.Txns {
			t := &c.Txns[i]
			if slices.ContainsFunc(t.Ops, func(op Op) bool { return op.Kind == Take && op.Key == key }) {
				users = append(users, t)
			}
			if net := netOf(t.Ops, key); net != 0 && c.applied[t.ID] {
				commits, want = append(commits, t), want+net
			}
		}
		if quantity != want || want < 0 {
			c.report("counters", "counter %s ends at %d, and its commits sum to %d", key, quantity, want)
		}
		for _, t := range users {
			c.checkTakes(t, key, commits)
		}
	}
}

func (c *checker) checkTakes(t *Txn, key string, commits []*Txn) {
	var least, most int64
	for _, other := range commits {
		switch net := netOf(other.Ops, key); {
		case other == t, other.Start > t.End:
		case other.End < t.Start:
			least, most = least+net, most+net
		default:
			least, most = least+min(net, 0), most+max(net, 0)
		}
	}
	for i, result := range t.Results {
		op := t.Ops[i]
		switch needed := op.Amount - netOf(t.Ops[:i], key); {
		case op.Kind != Take, op.Key != key:
		case result.Short && least >= needed:
			c.report("counters", "counter %s had at least %d, and was short for %+v", key, least, *t)
		case !result.Short && most < needed:
			c.report("counters", "counter %s had at most %d, and was oversold to %+v", key, most, *t)
		}
	}
}
