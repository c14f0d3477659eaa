package bank

import (
	"maps"
	"slices"
	"testing"
	"time"
)

func ended(id int, start, end time.Duration, verdict string, ops []Op, results ...Result) Txn {
	return Txn{Order: Order{ID: id, Ops: ops}, Answer: Answer{verdict, results}, Start: start, End: end}
}

func TestCheckFindsEachAnomaly(t *testing.T) {
	readX, readY := Op{Kind: Read, Key: "x"}, Op{Kind: Read, Key: "y"}
	writeX, writeY := Op{Kind: Append, Key: "x"}, Op{Kind: Append, Key: "y"}
	give, take := Op{Kind: Give, Key: "c", Amount: 1}, Op{Kind: Take, Key: "c", Amount: 1}
	writer := ended(1, 10, 20, Committed, []Op{writeX, give, readY}, Result{}, Result{}, Result{})
	onlyX, both := map[string][]int{"x": {1}}, map[string][]int{"x": {1}, "y": {2}}
	for name, test := range map[string]struct {
		rule     string
		second   Txn
		lists    map[string][]int
		quantity int64
	}{
		"an overlapping read":  {"", ended(2, 15, 40, Committed, []Op{readX}, Result{}), onlyX, 1},
		"a stale read":         {"serializable", ended(2, 30, 40, Committed, []Op{readX}, Result{}), onlyX, 1},
		"a read of the future": {"serializable", ended(2, 1, 2, Declined, []Op{readX}, Result{List: []int{1}}), onlyX, 1},
		"a dirty read":         {"serializable", ended(2, 15, 40, Committed, []Op{readY}, Result{List: []int{3}}), onlyX, 1},
		"write skew":           {"serializable", ended(2, 15, 40, Committed, []Op{readX, writeY}, Result{}, Result{}), both, 1},
		"an abort that wrote":  {"atomic", ended(2, 30, 40, Aborted, []Op{writeY}), both, 1},
		"half a transaction":   {"atomic", ended(2, 30, never, Unknown, []Op{writeX, writeY}), both, 1},
		"half a transfer":      {"conserved", ended(2, 30, 40, Committed, []Op{{Kind: Balance}}, Result{Balance: 1}), onlyX, 1},
		"a true shortage":      {"", ended(2, 15, 40, Declined, []Op{take}, Result{Short: true}), onlyX, 1},
		"a false shortage":     {"counters", ended(2, 30, 40, Declined, []Op{take}, Result{Short: true}), onlyX, 1},
		"a take before a give": {"counters", ended(2, 1, 2, Declined, []Op{take}, Result{}), onlyX, 1},
		"a lost give":          {"counters", ended(2, 30, 40, Aborted, nil), onlyX, 0},
	} {
		found := Check(&History{Txns: []Txn{writer, test.second}, Lists: test.lists, Counters: map[string]int64{"c": test.quantity}})
		if rules := append(slices.Collect(maps.Keys(found)), ""); len(found) > 1 || rules[0] != test.rule {
			t.Errorf("%s gave %v, and not the rule %q", name, found, test.rule)
		}
	}
}
