package agent

import (
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/placewell/placewell/internal/base/outcome"
)

// Every tree of calls is finite, with or without a deadline. Depth alone would not make
// it so, since a method that calls itself twice makes 2^maxDepth calls. So the calls that
// a recursion has under way are bounded too, and once either bound is passed, the
// recursion starts no more calls until it has unwound.
const (
	// maxDepth is how deep calls may nest.
	maxDepth = 1000
	// maxRecursiveCalls is how many calls one request's recursion may have under way from one process.
	maxRecursiveCalls = 8192
	// A recursion that does not wait for its calls has few under way, however fast it grows. So those that
	// begin after their caller has ended are bounded in total, at maxOrphans in each orphanWindow.
	maxOrphans, orphanWindow = 1 << 15, 10 * time.Second
	// surelyRecursive is a depth beyond which calls are taken to be in a cycle, even one
	// that is too long for a chain to show.
	surelyRecursive = 32
)

// chain is what a call tells another process of the calls that led to it.
type chain struct {
	// tree is a random number that all calls of one request or task share.
	tree uint64
	// entries holds the last four methods by which the calls entered a process, in 16 bits each.
	entries uint64
}

// enter adds a method by which the chain enters a process, and reports whether it did so before.
func (c *chain) enter(method int) (repeated bool) {
	entry := uint16(method + 1)
	for earlier := c.entries; earlier != 0; earlier >>= 16 {
		repeated = repeated || uint16(earlier) == entry
	}
	c.entries = c.entries<<16 | uint64(entry)
	return repeated
}

// runawayError says which bound a recursion passed.
type runawayError struct{ Reason string }

func (e runawayError) Error() string { return outcome.ErrRecursion.Error() + ": " + e.Reason }
func (e runawayError) Unwrap() error { return outcome.ErrRecursion }

// errRanAway stands in for an error that a method in another process did not pass up.
var errRanAway = runawayError{fmt.Sprintf("calls of this request nested more than %d deep, or had more than %d under way", maxDepth, maxRecursiveCalls)}

// recursions holds the recursions that have work in this process, by chain.tree. Calls
// outside a cycle never touch it.
type recursions struct {
	mu     sync.Mutex
	byTree map[uint64]*recursion
}

// recursion is forgotten, with its error, when its last holder leaves. So a task that
// has once run away can still make calls.
type recursion struct {
	// holders counts the calls under way, and the work that has come from other processes.
	holders, calls int
	// orphans counts the calls of the present window, which is one of the holders.
	orphans int
	// err is set once it has passed a bound.
	err error
}

// hold keeps a tree's recursion until leave. The caller holds mu.
func (rs *recursions) hold(tree uint64) *recursion {
	r := rs.byTree[tree]
	if r == nil {
		if r = new(recursion); rs.byTree == nil {
			rs.byTree = map[uint64]*recursion{}
		}
		rs.byTree[tree] = r
	}
	r.holders++
	return r
}

// arrive counts recursive work from another process, which must leave.
func (rs *recursions) arrive(tree uint64) {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	rs.hold(tree)
}

// beginCall counts a call of the named method, which must leave even if it may not start.
func (rs *recursions) beginCall(tree uint64, method string, depth int, orphan bool) error {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	r := rs.hold(tree)
	if orphan {
		rs.countOrphan(tree)
	}
	switch r.calls++; {
	case r.err != nil:
	case depth > maxDepth:
		r.err = runawayError{fmt.Sprintf("a call of %s would be nested more than %d deep", method, maxDepth)}
	case r.calls > maxRecursiveCalls:
		r.err = runawayError{fmt.Sprintf("a call of %s would be one of more than %d under way", method, maxRecursiveCalls)}
	case orphan && r.orphans > maxOrphans:
		return runawayError{fmt.Sprintf("a call of %s would be one of more than %d that began after their callers had ended", method, maxOrphans)}
	}
	return r.err
}

// countOrphan counts a call whose caller has ended. The caller holds mu, and the tree's recursion.
func (rs *recursions) countOrphan(tree uint64) {
	r := rs.byTree[tree]
	if r.orphans++; r.orphans > 1 {
		return
	}
	r.holders++
	time.AfterFunc(orphanWindow, func() {
		rs.mu.Lock()
		r.orphans = 0
		rs.mu.Unlock()
		rs.leave(tree, 0)
	})
}

// leave ends a hold, with calls set to 1 if it was a call's, and reports whether the recursion ran away.
func (rs *recursions) leave(tree uint64, calls int) (ranAway bool) {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	r := rs.byTree[tree]
	r.calls -= calls
	if r.holders--; r.holders == 0 {
		delete(rs.byTree, tree)
	}
	return r.err != nil
}

// halt stops a tree's recursion here, since it has run away in another process.
func (rs *recursions) halt(tree uint64) {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	if r := rs.byTree[tree]; r != nil && r.err == nil {
		r.err = errRanAway
	}
}

// endRecursiveCall takes off what each level has wrapped around a runaway's error, which
// would otherwise outgrow the limits on an error and lose its cause.
func (s *scope) endRecursiveCall(err *error) {
	if !s.agent.recursions.leave(s.request.chain.tree, 1) {
		return
	}
	s.request.ranAway.Store(true)
	if runaway, ok := errors.AsType[runawayError](*err); ok && !errors.Is(*err, outcome.ErrUnknown) {
		*err = runaway
	}
}
