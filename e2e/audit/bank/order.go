package bank

import (
	"fmt"
	"slices"
	"strings"
	"time"
)

// A list only grows, so its last value gives the order of its writers, and what a transaction saw of it
// lies between two of those. A history is strictly serializable if these orders and real time form no cycle.
// The idea is that of Elle's list-append workload.

// A node is a transaction, or else a moment at which one started or ended.
type node struct {
	id     int
	moment time.Duration
}

// A graph gives the nodes that must come after each.
type graph map[node][]node

func (g graph) order(before, after node) {
	if before != after {
		g[before] = append(g[before], after)
	}
}

func (c *checker) checkOrder() {
	g, byID := graph{}, map[int]*Txn{}
	for _, list := range c.Lists {
		for i := 1; i < len(list); i++ {
			g.order(node{id: list[i-1]}, node{id: list[i]})
		}
	}
	var moments []time.Duration
	for i, t := range c.Txns {
		byID[t.ID] = &c.Txns[i]
		moments = append(moments, t.Start, t.End)
		g.order(node{moment: t.Start}, node{id: t.ID})
		g.order(node{id: t.ID}, node{moment: t.End})
		c.orderReads(g, t)
	}
	slices.Sort(moments)
	for i := 1; i < len(moments); i++ {
		g.order(node{moment: moments[i-1]}, node{moment: moments[i]})
	}
	var members []string
	for _, n := range g.cycle() {
		if n.id != 0 {
			members = append(members, fmt.Sprintf("%+v", byID[n.id]))
		}
	}
	if len(members) > 0 {
		c.report("serializable", "%d transactions form a cycle, which begins:\n%s", len(members), strings.Join(members[:min(len(members), 6)], "\n"))
	}
}

func (c *checker) orderReads(g graph, t Txn) {
	written := map[string]int{}
	for i, result := range t.Results {
		op := t.Ops[i]
		if op.Kind != Read && !op.writesList() {
			continue
		}
		seen, last := result.List, c.Lists[op.Key]
		others := len(seen) - written[op.Key]
		if others < 0 || others > len(last) || !slices.Equal(seen, slices.Concat(last[:others], slices.Repeat([]int{t.ID}, written[op.Key]))) {
			c.report("serializable", "list %s ends as %v, and so never was as %+v saw it", op.Key, last, t)
			return
		}
		if others > 0 {
			g.order(node{id: last[others-1]}, node{id: t.ID})
		}
		if others < len(last) {
			g.order(node{id: t.ID}, node{id: last[others]})
		}
		if op.writesList() {
			written[op.Key]++
		}
	}
}

// cycle returns the nodes of any cycle in order, or nil.
func (g graph) cycle() []node {
	var path []node
	entered, left := map[node]bool{}, map[node]bool{}
	var visit func(node) []node
	visit = func(n node) []node {
		if left[n] {
			return nil
		}
		if entered[n] {
			return path[slices.Index(path, n):]
		}
		entered[n], path = true, append(path, n)
		for _, next := range g[n] {
			if found := visit(next); found != nil {
				return found
			}
		}
		left[n], path = true, path[:len(path)-1]
		return nil
	}
	for n := range g {
		if found := visit(n); found != nil {
			return found
		}
	}
	return nil
}
