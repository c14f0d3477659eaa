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
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/scratch"
	"github.com/placewell/placewell/internal/transport/relay"
)

const (
	// A request that took over longestRequest is not copied.
	longestRequest = 3 * time.Second
	// A copy is overdue after twice as long as its request took, or the first copy, and graceTime. The old version's is
	// then stopped. The new one's may be filling a cache, and has its route's CopyTimeout.
	graceTime = 2 * time.Second
	// A copy is slow if it takes twice as long as the slower of the old ones, and slowMargin.
	slowMargin = 5 * time.Millisecond
)

// IDPrefix begins the request ID of each copy.
const IDPrefix = "copy-"

// The statuses of a copy whose handler's answer does not stand.
const (
	statusFailed  = "failed"
	statusNoRoute = "no route"
	statusLost    = "lost"
	statusHung    = "hung"
)

var tooLong = scratch.Cause(fmt.Sprintf("it takes over %v", longestRequest))

// Such copies have taken another path than the request did, and so say nothing of that.
const unlikeRequest scratch.Cause = "the old version's copies do not end as the request did"

// A Copier runs copies, as a gateway.Gateway does.
type Copier interface {
	Copy(ctx context.Context, sample gateway.Sample, version control.Version, id string, host scratch.Host) (relay.Answer, error)
}

// A Target is where a copy runs.
type Target struct {
	Copier
	Version control.Version
}

// A Trial says how samples are run.
type Trial struct {
	// Targets run a sample in turn. The second is the one in question.
	Targets [3]Target
	Source  scratch.Source
	// These are as in control.Mirror.
	Barred, Expected []string
	Stored           []control.StoredForm
	// Overdue, if set, is given 1 when the second copy is overdue, and -1 when that ends.
	Overdue func(change int)
}

// A Round compares three copies of one sample.
type Round struct {
	// differed names the fields in which the second copy alone differed, in order.
	differed []string
	// noise names those in which one of the others alone did, varied those in which all did, and added those that only the second has.
	noise, varied, added []string
	// partly says why something could not be compared.
	partly scratch.Cause
	// id is the second copy's. Unanswered is its status if it gave no answer, and then nothing was compared.
	id, unanswered string

	slow             bool
	oldTime, newTime time.Duration
}

// Differed names the fields in which the second copy alone differed, in order.
func (r Round) Differed() (names []string) {
	for _, field := range r.differed {
		names = append(names, control.FieldName(field))
	}
	return names
}

// A result is what a copy did.
type result struct {
	id, status string
	answer     relay.Answer
	changes    []scratch.Change
	took       time.Duration
	// asRequest is set if it had the real request's status, and wrote where that did.
	asRequest bool
	// twice has the records that it has changed again, where it could not be told its first write.
	twice []kv.Key
	store *scratch.Store
}

func (r *result) isUnanswered() bool { return r.status == statusLost || r.status == statusHung }

// class is the same for statuses such as 200 and 201.
func (r *result) class() string {
	if len(r.status) == len("200") {
		return r.status[:1]
	}
	return r.status
}

// Run runs a round from a new snapshot. If the sample says nothing of the version it returns the cause, and the round has only noise.
func (t *Trial) Run(ctx context.Context, sample gateway.Sample) (Round, scratch.Cause) {
	from := t.snapshot(sample)
	switch {
	case sample.Took > longestRequest:
		return Round{}, tooLong
	case from.Gap() != "":
		return Round{}, from.Gap()
	}
	var results [3]result
	var cause scratch.Cause
	for i := range results {
		var stopped scratch.Cause
		switch results[i], stopped = t.run(ctx, i, sample, from, 2*max(sample.Took, results[0].took)+graceTime); {
		case len(results[i].twice) > 0:
			cause = stopped
		case i == 1 && cause == "" && stopped.IsOwnWrite():
			return Round{}, inNew(stopped, results[0])
		case stopped != "":
			return Round{}, stopped
		case cause != "" && results[i].isUnanswered():
			return Round{}, cause
		case i != 1 && results[i].isUnanswered(), ctx.Err() != nil:
			return Round{}, scratch.Fault
		case results[i].isUnanswered() && !results[0].asRequest:
			return Round{}, unlikeRequest
		case results[i].isUnanswered():
			return Round{id: results[i].id, unanswered: results[i].status, newTime: results[i].took}, ""
		}
	}
	if cause != "" {
		return t.compareTwice(results, cause)
	}
	round := t.compare(results)
	if !results[0].asRequest || !results[2].asRequest {
		return Round{noise: round.noise}, unlikeRequest // The new copy may be the odd one by the same chance in other rounds.
	}
	round.id = results[1].id
	round.oldTime, round.newTime = max(results[0].took, results[2].took), results[1].took
	round.slow = round.newTime > 2*round.oldTime+slowMargin && !slices.Contains(t.Expected, control.LatencyField)
	return round, ""
}

// Once runs a single copy on the second target, and returns why it was stopped, or "".
func (t *Trial) Once(ctx context.Context, sample gateway.Sample) scratch.Cause {
	_, stopped := t.run(ctx, 1, sample, t.snapshot(sample), 2*sample.Took+graceTime)
	return stopped
}

func (t *Trial) snapshot(sample gateway.Sample) *scratch.Snapshot {
	return scratch.NewSnapshot(t.Source, sample.Undo, sample.Arrived, sample.Done)
}

func (t *Trial) run(ctx context.Context, target int, sample gateway.Sample, from *scratch.Snapshot, due time.Duration) (result, scratch.Cause) {
	store := from.NewStore(t.Barred)
	r, began := result{id: fmt.Sprintf("%s%016x", IDPrefix, rand.Uint64()), store: store}, time.Now()
	running := ctx
	if target != 1 {
		var cancel context.CancelFunc
		running, cancel = context.WithTimeout(ctx, due)
		defer cancel()
	} else if t.Overdue != nil {
		timer := time.AfterFunc(due, func() { t.Overdue(1) })
		defer func() {
			if !timer.Stop() {
				t.Overdue(-1)
			}
		}()
	}
	var err error
	r.answer, err = t.Targets[target].Copy(running, sample, t.Targets[target].Version, r.id, store)
	r.took = time.Since(began)
	astray := store.Astray()
	switch stopped := store.Stopped(); {
	case stopped != "" && stopped != scratch.Lost:
		r.twice = store.Rewritten(nil)
		return r, stopped
	case astray.IsOwnWrite() && (err != nil || stopped != ""): // It may have been waiting to see that write.
		return r, astray
	case errors.Is(err, gateway.ErrNoRoute):
		r.status = statusNoRoute
	case errors.Is(err, outcome.ErrRefused), running.Err() != nil:
		return r, scratch.Fault
	case errors.Is(err, gateway.ErrTimedOut) && stopped == "":
		r.status = statusHung
		return r, ""
	case err != nil || stopped == scratch.Lost:
		r.status = statusLost
		return r, ""
	case r.answer.Outcome != relay.Done:
		r.status, r.asRequest = statusFailed, !sample.Done
	default:
		r.status, r.asRequest = strconv.Itoa(r.answer.Status), sample.Done && r.answer.Status == sample.Status
	}
	r.asRequest = r.asRequest && store.WroteAsItsRequest()
	if r.changes, err = store.Changes(ctx); err != nil {
		return r, scratch.Fault
	}
	r.twice = store.Rewritten(r.changes)
	return r, astray
}
