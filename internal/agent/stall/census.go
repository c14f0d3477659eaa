package stall

import (
	"time"

	"github.com/placewell/placewell/internal/agent/traffic"
	"github.com/placewell/placewell/internal/cluster/control"
)

const (
	// leakGrace is how long a call may outlast its route's timeout before it has leaked.
	leakGrace = 2 * time.Second
	// taskTimeout stands in for a route's timeout, for the calls of background work and of tasks.
	taskTimeout = 5 * time.Minute

	// One method, or the handler, of one route is full when the process has maxLeaked
	// leaked calls of it, or maxEntered calls of it from other processes under way.
	maxLeaked  = 4096
	maxEntered = 32768
)

// Subject is what can stall: a method in all routes together, or one route's handler.
type Subject struct {
	// Route is set only if Method is control.Handler.
	Method, Route int
}

// Sample is the state of a subject's calls in one process.
type Sample struct {
	// Entered and Finished count since the process began. A call that returns after its
	// context has ended has not finished.
	Entered, Finished uint64
	// Failed counts the finished calls that failed, and OwnFailed those of them that followed no other
	// call's failure. FailedKeys has a bit for each key that has failed since the last sample.
	Failed, OwnFailed, FailedKeys uint64
	// Running counts the calls under way that wait for no other call, nor for the store or a
	// client. So the callers of a hung method are not blamed. Leaked counts those of them
	// that have outlasted their route's timeout.
	Running, Leaked int
	// Insisted is set if a call has come back since the last sample, after no other replica would take it.
	Insisted bool
	// Oldest is about the age of the oldest call under way.
	Oldest time.Duration
	// Timeout is the shortest of the routes that have calls running.
	Timeout time.Duration
	// Runnable counts the whole process's goroutines that wait for a processor, and LeftOut says
	// that the manager has granted its withdrawal. OnlyCopy says that it runs a module with MaxReplicas(1). Take sets none of these.
	Runnable          int
	LeftOut, OnlyCopy bool
	// Nodes holds the subject's node in each route.
	Nodes []Node
}

// Node is a subject within one route.
type Node struct {
	*traffic.Node
	// Full is set if it may have no more calls.
	Full bool
}

// Census reads a process's counters. It may not be used concurrently.
type Census struct {
	graph   *traffic.Graph
	program *control.Program
	ages    map[*traffic.Edge]*ages
	// These are kept, so that a Take makes no garbage.
	tallies map[*traffic.Node]tally
	samples map[Subject]Sample
	// Live counts the calls from other processes that were under way at the last Take, and had not leaked.
	Live int
}

// NewCensus returns a census of graph. There may be only one.
func NewCensus(graph *traffic.Graph, program *control.Program) *Census {
	return &Census{
		graph: graph, program: program,
		ages: map[*traffic.Edge]*ages{}, tallies: map[*traffic.Node]tally{}, samples: map[Subject]Sample{},
	}
}

// tally adds up the edges of one node.
type tally struct {
	entered, finished uint64
	// fromOutside is the part of underWay that entered the process here.
	underWay, fromOutside, leaked int
	// calling counts the local calls that its runs have under way.
	calling int
	oldest  time.Duration
}

// Take returns a sample of each subject, given the time since the last Take.
// The next Take overwrites them.
func (c *Census) Take(elapsed time.Duration) map[Subject]Sample {
	samples := c.samples
	for subject, s := range samples {
		samples[subject] = Sample{Nodes: s.Nodes[:0]}
	}
	c.tally(elapsed)
	for node, t := range c.tallies {
		subject := Subject{Method: node.Method}
		if node.Method == control.Handler {
			if subject.Route = node.Route.Index; subject.Route == control.NoRoute {
				continue // background work or a check, which no other replica could take over
			}
		}
		s := samples[subject]
		running, leaked := max(t.underWay-t.calling-int(node.Waits.Load()), 0), max(t.leaked-t.calling, 0)
		s.Entered, s.Finished, s.Running, s.Leaked = s.Entered+t.entered, s.Finished+t.finished, s.Running+running, s.Leaked+leaked
		if timeout := c.timeout(node); running > 0 && (s.Timeout == 0 || timeout < s.Timeout) {
			s.Timeout = timeout
		}
		failed, own, keys := node.Errors.Take()
		s.Failed, s.OwnFailed, s.FailedKeys = s.Failed+failed, s.OwnFailed+own, s.FailedKeys|keys
		s.Oldest, s.Insisted = max(s.Oldest, t.oldest), node.Insisted.Load() && node.Insisted.Swap(false) || s.Insisted
		s.Nodes = append(s.Nodes, Node{node, leaked >= maxLeaked || t.fromOutside >= maxEntered})
		samples[subject] = s
	}
	return samples
}

func (c *Census) tally(elapsed time.Duration) {
	tallies := c.tallies
	clear(tallies)
	c.Live = 0
	for from, e := range c.graph.Edges() {
		if c.ages[e] == nil {
			c.ages[e] = new(ages)
		}
		if from != nil && from.Unbounded.Load() {
			e.To.Unbounded.Store(true)
		}
		underWay := e.UnderWay()
		leaked := c.ages[e].leaks(e, underWay, elapsed, c.timeout(e.To)+leakGrace)
		if e.To.Route.Index == control.NoRoute || e.To.Unbounded.Load() {
			leaked = 0
		}
		to := tallies[e.To]
		to.oldest = max(to.oldest, c.ages[e].oldest)
		to.entered, to.finished = to.entered+e.Entered(), to.finished+e.Finished()
		if to.underWay, to.leaked = to.underWay+underWay, to.leaked+leaked; from == nil {
			to.fromOutside, c.Live = underWay, c.Live+underWay-leaked
		}
		if tallies[e.To] = to; from != nil && underWay > 0 {
			caller := tallies[from]
			caller.calling += underWay
			tallies[from] = caller
		}
	}
}

// MarkAgain is for when a subject's calls begin to be diverted. All that are stuck in it, and
// their callers, are then found to have leaked together, and not most of them a timeout later.
func (c *Census) MarkAgain() {
	for e, ages := range c.ages {
		if ages.sinceMark < c.timeout(e.To)/2 { // or else repeated diversions could hide a leak for ever
			ages.sinceMark = 0
			e.Mark()
		}
	}
}

func (c *Census) timeout(node *traffic.Node) time.Duration {
	switch {
	case node.Route.Index != control.NoRoute:
		return c.program.Routes[node.Route.Index].Timeout
	case node.Method == control.Handler:
		return taskTimeout
	}
	return max(taskTimeout, c.program.Methods[node.Method].Timeout)
}

// ages is what is known of how old an edge's calls are.
type ages struct {
	sinceMark, sinceEntry time.Duration
	// oldest is how long some marked call has always been under way.
	oldest  time.Duration
	entered uint64
	leaked  int
}

// leaks returns how many of the edge's calls are known to be older than limit. It learns of
// the first as soon as that is so old, and of the others within as long again.
func (a *ages) leaks(e *traffic.Edge, underWay int, elapsed, limit time.Duration) int {
	a.sinceMark, a.sinceEntry = a.sinceMark+elapsed, a.sinceEntry+elapsed
	if entered := e.Entered(); entered != a.entered {
		a.entered, a.sinceEntry = entered, 0
	}
	marked := e.Marked()
	if a.oldest += elapsed; marked == 0 {
		a.oldest = 0
	}
	if marked == 0 || a.sinceMark > limit {
		if a.leaked, a.sinceMark = marked, 0; underWay > 0 {
			e.Mark()
		}
	}
	if a.leaked = min(a.leaked, e.Marked(), underWay); a.sinceEntry > limit {
		return underWay
	}
	return a.leaked
}
