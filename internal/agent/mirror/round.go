package mirror

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"time"

	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/gateway"
	"github.com/placewell/placewell/internal/store/scratch"
	"github.com/placewell/placewell/internal/transport/relay"
)

const (
	// A request that took over longestRequest is not copied.
	longestRequest = 3 * time.Second
	// A copy may take twice as long as its request, or as the first copy, and graceTime.
	graceTime = 2 * time.Second
	// A copy is slow if it takes twice as long as the slower of the old ones, and slowMargin.
	slowMargin = 5 * time.Millisecond
)

// IDPrefix begins the request ID of each copy.
const IDPrefix = "copy-"

// The statuses of a copy whose handler's answer does not stand.
const (
	statusFailed     = "failed"
	statusUnanswered = "no answer"
	statusNoRoute    = "no route"
)

var tooLong = scratch.Cause(fmt.Sprintf("it takes over %v", longestRequest))

// A Copier runs copies, as a gateway.Gateway does.
type Copier interface {
	Copy(ctx context.Context, sample gateway.Sample, version control.Version, id string, host scratch.Host) (relay.Answer, error)
}

// A Target is where a copy runs.
type Target struct {
	Copier
	Version control.Version
}

// A Round compares three copies of one sample.
type Round struct {
	// Differed names the fields in which the second copy alone differed, in order.
	Differed []string
	// noise names those in which one of the others alone did, and added those that only the second has.
	noise, added []string
	// id is the second copy's, and unanswered is set if that gave no answer.
	id         string
	unanswered bool

	slow             bool
	oldTime, newTime time.Duration
}

// A result is what a copy did.
type result struct {
	id, status string
	answer     relay.Answer
	changes    []scratch.Change
	took       time.Duration
}

// Run runs a sample on three targets in turn, of which the second is the one in question. It leaves out the expected
// fields. If a copy is stopped, it returns the cause instead.
func Run(ctx context.Context, sample gateway.Sample, from *scratch.Snapshot, targets [3]Target, expected []string) (Round, scratch.Cause) {
	if sample.Took > longestRequest {
		return Round{}, tooLong
	}
	var results [3]result
	for i, target := range targets {
		timeout := 2*max(sample.Took, results[0].took) + graceTime
		var stopped scratch.Cause
		switch results[i], stopped = target.run(ctx, sample, from, timeout); {
		case stopped != "":
			return Round{}, stopped
		case i != 1 && results[i].status == statusUnanswered, ctx.Err() != nil:
			return Round{}, scratch.Fault
		}
	}
	if results[1].status == statusUnanswered {
		return Round{Differed: []string{control.NoAnswerField}, id: results[1].id, unanswered: true}, ""
	}
	round := compare(results, expected)
	round.id = results[1].id
	round.oldTime, round.newTime = max(results[0].took, results[2].took), results[1].took
	round.slow = round.newTime > 2*round.oldTime+slowMargin && !slices.Contains(expected, control.LatencyField)
	return round, ""
}

// Once runs a single copy, and returns why it was stopped, or "".
func (t Target) Once(ctx context.Context, sample gateway.Sample, from *scratch.Snapshot) scratch.Cause {
	_, stopped := t.run(ctx, sample, from, 2*sample.Took+graceTime)
	return stopped
}

func (t Target) run(ctx context.Context, sample gateway.Sample, from *scratch.Snapshot, timeout time.Duration) (result, scratch.Cause) {
	r, store, began := result{id: fmt.Sprintf("%s%016x", IDPrefix, rand.Uint64())}, from.NewStore(), time.Now()
	bounded, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	var err error
	r.answer, err = t.Copy(bounded, sample, t.Version, r.id, store)
	r.took = time.Since(began)
	switch stopped := store.Stopped(); {
	case stopped != "" && stopped != scratch.Lost:
		return r, stopped
	case errors.Is(err, gateway.ErrNoRoute):
		r.status = statusNoRoute
	case errors.Is(err, outcome.ErrRefused):
		return r, scratch.Fault
	case err != nil || stopped == scratch.Lost:
		r.status = statusUnanswered
		return r, ""
	case r.answer.Outcome != relay.Done:
		r.status = statusFailed
	default:
		r.status = strconv.Itoa(r.answer.Status)
	}
	if r.changes, err = store.Changes(ctx); err != nil {
		return r, scratch.Fault
	}
	return r, ""
}
