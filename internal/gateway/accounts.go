package gateway

import (
	"cmp"
	"net/http"
	"slices"
	"time"

	"github.com/placewell/placewell/internal/base/clock"
	"github.com/placewell/placewell/internal/cluster/control"
)

const (
	// cohortSpan is how long a cohort takes new requests.
	cohortSpan = 500 * time.Millisecond
	// The span doubles for every cohortsPerDoubling that are kept, so that requests which hang
	// for hours, or a leader that takes no reports, cost under 200 cohorts.
	cohortsPerDoubling = 12
)

// account follows a route's requests by their time of arrival, for the leader to judge the
// version by. Gateway.mu guards it. A request allocates only if it is the first of a cohort.
type account struct {
	// cohorts is in order of arrival. Only the last takes new requests, until closes.
	cohorts []*cohort
	closes  clock.Time
}

type cohort struct {
	account     *account
	first, last clock.Time
	// open counts the requests that have no response yet.
	open  uint64
	ended control.Tally
}

// arrive opens a request in the latest cohort.
func (a *account) arrive(now clock.Time) *cohort {
	c := a.latest(now)
	c.open++
	return c
}

func (a *account) latest(now clock.Time) *cohort {
	if len(a.cohorts) == 0 || now >= a.closes {
		a.closes = now.Add(cohortSpan << (len(a.cohorts) / cohortsPerDoubling))
		a.cohorts = append(a.cohorts, &cohort{account: a, first: now})
	}
	c := a.cohorts[len(a.cohorts)-1]
	c.last = now
	return c
}

// take appends the account to a report, and forgets the cohorts that have no open request.
func (a *account) take(report []control.Account, pattern string, now clock.Time) []control.Account {
	var cohorts []control.Cohort
	for _, c := range a.cohorts {
		if c.open > 0 || c.ended != (control.Tally{}) {
			cohorts = append(cohorts, control.Cohort{
				Oldest: now.Sub(c.first), Youngest: now.Sub(c.last), Waiting: c.open, Ended: c.ended,
			})
		}
		c.ended = control.Tally{}
	}
	if n := len(a.cohorts); n > 0 && a.cohorts[n-1].open == 0 {
		a.closes = 0 // an older cohort must not take its place
	}
	a.cohorts = slices.DeleteFunc(a.cohorts, func(c *cohort) bool { return c.open == 0 })
	if cohorts == nil {
		return report
	}
	return append(report, control.Account{Pattern: pattern, Cohorts: cohorts})
}

// countHead ends the wait of an event stream or an upgrade, which has begun. Any other response may
// yet hang halfway. The caller holds Gateway.mu.
func (q *request) countHead(now clock.Time) {
	if q.cohort != nil && q.openEnded {
		q.cohort.open--
		q.toHead = now.Sub(q.pinned)
	}
}

// countFate closes the request in its cohort. The caller holds Gateway.mu.
func (q *request) countFate(now clock.Time, clientGone bool) {
	c, e := q.cohort, q.match.entry
	if c == nil {
		return
	}
	took := q.toHead
	if !q.openEnded {
		c.open--
		took = now.Sub(q.pinned)
	}
	if e == nil {
		return
	}
	// An open-ended request's cohort may be forgotten by now, and a cut may have passed while a request waited for its turn.
	if q.openEnded || c.account != &e.account {
		c = e.account.latest(now)
	}
	fate, has := q.fate(took, clientGone)
	if !has {
		return
	}
	c.ended.End(fate, took)
	// Only a reply tells a queue from a handler that hangs.
	if q.outcome == done && q.stream == nil {
		c.ended.Timed++
		c.ended.Queued += (q.reply.Queued + q.inLedger).Seconds()
	}
}

func (q *request) fate(took time.Duration, clientGone bool) (_ control.Fate, has bool) {
	// A request with a key runs on when its client leaves, and a stream is then done. A client that half-closes does so at once.
	clientGone = clientGone || (q.key != "" || q.stream != nil) && !q.openEnded && took > disconnectGrace && q.r.Context().Err() != nil
	switch {
	case q.turnedAway, clientGone && q.waited > took:
		return control.Shed, true
	case clientGone:
		return control.Abandoned, true
	case q.sent.IsZero() && q.outcome != refused: // it was answered from the ledger
		return 0, false
	case q.outcome != done, max(q.status, q.grpcStatus) >= http.StatusInternalServerError:
		return control.Failed, true
	case max(q.status, q.grpcStatus) >= http.StatusBadRequest:
		return control.Rejected, true
	case q.status >= http.StatusMultipleChoices && q.status != http.StatusNotModified:
		return control.Redirected, true
	}
	return control.Answered, true
}

// formerPattern returns the route that the version before had for a request, if that is gone and no new
// route has taken the request, or "". It then meets the mux's 404, or a wider route such as "/", whose
// own 404s would hide it. A scanner's guesses are not held against a version.
func (q *request) formerPattern() string {
	v, e := q.version, q.match.entry
	switch {
	case v == nil || v.former == nil:
		return ""
	case e == nil && q.match.status < http.StatusBadRequest, e != nil && !v.formerPatterns[e.Pattern]:
		return ""
	}
	_, pattern := v.former.Handler(q.r)
	if kept, had := v.formerPatterns[pattern]; e != nil && (kept || !had) {
		return ""
	}
	return pattern
}

// countFormer counts a request under its formerPattern. The caller holds Gateway.mu.
func (q *request) countFormer(pattern string, now clock.Time, clientGone bool) {
	v, fate, has := q.version, control.Unrouted, true
	took := cmp.Or(q.toHead, now.Sub(q.pinned))
	if q.match.entry != nil {
		fate, has = q.fate(took, clientGone)
	}
	if !has {
		return
	}
	if v.unrouted[pattern] == nil {
		v.unrouted[pattern] = new(account)
	}
	v.unrouted[pattern].latest(now).ended.End(fate, took)
}
