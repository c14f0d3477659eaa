package check

import (
	"cmp"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/placewell/placewell/internal/trial/counter"
	"github.com/placewell/placewell/internal/trial/history"
	"github.com/placewell/placewell/internal/trial/synth"
	"github.com/placewell/placewell/internal/trial/workload"
)

const (
	// Lease is the runtime's documented default.
	Lease = 10 * time.Second
	// leaseSlack covers a grant that was on its way when the machine was cut off,
	// and the moment between a lease check and the audit's reading of the clock.
	leaseSlack = 250 * time.Millisecond
	// Recovery is how long after a fault has healed it may still fail a request.
	Recovery = 30 * time.Second
	// strictRecovery replaces it in a strict run.
	strictRecovery = 5 * time.Second
	// ZoneFailover is how long the loss of a zone may fail requests in a strict run, however long it lasts.
	ZoneFailover = 15 * time.Second
	// Aftermath is how long after a fault's end its latency is still measured.
	Aftermath = 5 * time.Second
	// cutSlack covers the difference between a cut's recorded and true instants.
	cutSlack = time.Second
	// FirstBuild is the label of the build that a trial starts with.
	FirstBuild = "b1"
)

// Judge returns everything that the evidence shows against the runtime.
func Judge(e *Evidence, t *history.Timeline) Violations {
	v := Violations{}
	v.merge(e.Violations)
	v.checkOrder(e.Hosts)
	v.checkBuilds(e.Hosts, t)
	v.checkRollouts(t)
	v.checkFailures(e.Failures, t)
	v.checkLeases(e, t.CutOffs)
	v.checkRecords(e.Records)
	for _, crash := range t.Crashes {
		v.add(NoFailure, "%s", crash)
	}
	for _, what := range t.Unrecovered {
		v.add(ComesBack, "%s", what)
	}
	return v
}

// checkRecords gives each long history a goroutine, and checks the short ones meanwhile.
func (v Violations) checkRecords(records map[Record][]counter.Op) {
	const long = 100
	var mu sync.Mutex
	var wg sync.WaitGroup
	for record, ops := range records {
		check := func() {
			if err := counter.Check(ops); err != nil {
				broken := Linearizable
				if counter.Check(slices.DeleteFunc(ops, func(op counter.Op) bool { return op.Kind == counter.Recent })) == nil {
					broken = NeverTooOld
				}
				mu.Lock()
				defer mu.Unlock()
				v.add(broken, "%s/%s: %v", record.Table, record.Key, err)
			}
		}
		if len(ops) < long {
			check()
		} else {
			wg.Go(check)
		}
	}
	wg.Wait()
}

// checkOrder needs no allowance within one host, where it covers the hoppers.
func (v Violations) checkOrder(hosts []Host) {
	for i, saw := range hosts {
		for j, sent := range hosts {
			slack := saw.ClockError + sent.ClockError
			if i == j {
				slack = 0
			}
			for newer, n := range saw.Versions {
				for older, o := range sent.Versions {
					if older < newer && o.Last > n.First+slack {
						v.add(NoGoingBack, "version %d answered %s at %.6fs, yet version %d served %s, sent at %.6fs",
							newer, n.FirstID, n.First.Seconds(), older, o.LastID, o.Last.Seconds())
					}
				}
			}
		}
	}
}

// Builds works out from the commands which build each version must run. It
// lacks the versions that were never cut to.
func Builds(t *history.Timeline) map[uint64]string {
	builds, stack := map[uint64]string{t.FirstVersion: FirstBuild}, []string{FirstBuild}
	for _, r := range t.Rollouts {
		switch {
		case r.Cut == 0 || r.Do == workload.BadBuild:
			continue
		case r.Do == workload.Rollout || r.Do == workload.BadRelease:
			stack = append(stack, r.Build)
		case len(stack) > 1:
			stack = stack[:len(stack)-1]
		}
		builds[r.Version] = stack[len(stack)-1]
	}
	return builds
}

func (v Violations) checkBuilds(hosts []Host, t *history.Timeline) {
	builds := Builds(t)
	for _, h := range hosts {
		for version, span := range h.Versions {
			if want, cut := builds[version]; !cut {
				v.add(NeverWrong, "version %d served %s, but no rollout cut to it", version, span.FirstID)
			} else if cmp.Or(span.Build, want) != want {
				v.add(OneVersion, "version %d answered as %s, but was deployed as %s", version, span.Build, want)
			}
			if earlier := t.FirstIsEarlier && span.Build == FirstBuild; span.Unpriced != "" && !earlier {
				v.add(NeverWrong, "version %d gave %s no price", version, span.Unpriced)
			}
			underprices := func(r history.Rollout) bool { return r.How == synth.WrongAnswers && r.Build == span.Build }
			if span.Underpriced != "" && !slices.ContainsFunc(t.Rollouts, underprices) {
				v.add(NeverWrong, "version %d gave %s too low a price", version, span.Underpriced)
			}
		}
	}
}

// flawOnCopies is how the verdict on copies of requests names each flaw that they can show.
var flawOnCopies = map[string]*regexp.Regexp{
	synth.Fails:        regexp.MustCompile(`differs in status\b`),
	synth.WrongAnswers: regexp.MustCompile(`differs in answer:price\b`),
	synth.WrongWrites:  regexp.MustCompile(`differs in write:`),
	synth.Slow:         regexp.MustCompile(`takes \S+ instead of`),
	synth.Costly:       regexp.MustCompile(`takes \S+ instead of`),
}

func droppedForItsFlaw(r history.Rollout) bool {
	_, verdict, _ := strings.Cut(r.Err, "was dropped: on copies of requests")
	return flawOnCopies[r.How] != nil && flawOnCopies[r.How].MatchString(verdict)
}

// checkRollouts holds a command to its word, unless a fault was at work.
func (v Violations) checkRollouts(t *history.Timeline) {
	var schemas []string // of the rollouts that a rollback can undo
	for _, r := range t.Rollouts {
		faulty := slices.ContainsFunc(t.Faults, func(f history.Fault) bool {
			return excuses(t, f, r.Given, r.Returned) && (!t.Strict || !f.OneZone)
		})
		// The rollback of a bad release drops the deploys that wait behind it.
		overtaken := r.Cut == 0 && slices.ContainsFunc(t.Rollouts, func(back history.Rollout) bool {
			return back.Do == history.AutoRollback && r.Given <= back.Given && back.Given <= r.Returned
		})
		// A deploy whose version the operator rolls back before its verdict fails, and says so.
		recalled := r.Cut != 0 && r.Do != workload.Rollback && slices.ContainsFunc(t.Rollouts, func(back history.Rollout) bool {
			return back.Do == workload.Rollback && back.Cut > r.Cut && back.Given <= r.Returned &&
				strings.HasSuffix(r.Err, fmt.Sprintf("version %d was overtaken by a rollback, version %d", r.Version, back.Version))
		})
		stopped := r.Undone != 0 || r.Do == workload.BadRelease && r.Cut == 0 && droppedForItsFlaw(r)
		// The runtime rightly doubts a version whose traffic stops at its cut, and here the trial stopped it.
		unjudged := r.Cut != 0 && r.Cut >= t.End-cutSlack && strings.Contains(r.Err, "are needed to call it good")
		mayFail := r.Do == workload.BadBuild || stopped || faulty || overtaken || recalled || unjudged
		if r.Do == workload.Rollback {
			// Going back over a change of schema is refused if the old build could misread.
			mayFail = mayFail || len(schemas) == 0 || schemas[len(schemas)-1] != workload.Same
		}
		switch {
		case r.Do == workload.BadBuild && (r.Err == "" || r.Cut != 0):
			v.add(NeverWrong, "the bad build at %.1fs was not dropped", r.Given.Seconds())
		case r.Do == workload.Rollout && r.Undone != 0:
			v.add(BadIsUndone, "the good build at %.1fs was rolled back: %s", r.Given.Seconds(), r.Err)
		case r.Do == workload.BadRelease && r.Cut != 0 && r.Undone == 0 && !faulty:
			v.add(BadIsUndone, "the bad release at %.1fs was not rolled back", r.Given.Seconds())
		case r.Undone != 0 && r.Err == "":
			v.add(BadIsUndone, "the deploy at %.1fs succeeded, though it was rolled back", r.Given.Seconds())
		case r.Returned == history.Never && t.Beyond == "":
			v.add(ComesBack, "the %s at %.1fs never ended: %s", r.Do, r.Given.Seconds(), r.Err)
		case r.Err != "" && !mayFail:
			v.add(NoFailure, "the %s at %.1fs failed: %s", r.Do, r.Given.Seconds(), r.Err)
		case r.Err == "" && r.Cut == 0:
			v.add(NeverWrong, "the %s at %.1fs succeeded, but the status shows no cut", r.Do, r.Given.Seconds())
		}
		if r.Cut != 0 && (r.Do == workload.Rollout || r.Do == workload.BadRelease) {
			schemas = append(schemas, r.Schema)
		} else if r.Cut != 0 && len(schemas) > 0 {
			schemas = schemas[:len(schemas)-1]
		}
	}
}

// DuringFault reports whether any fault, or the recovery from it, excuses a
// failure in a time.
func DuringFault(t *history.Timeline, from, to time.Duration) bool {
	return slices.ContainsFunc(t.Faults, func(f history.Fault) bool { return excuses(t, f, from, to) })
}

func excuses(t *history.Timeline, f history.Fault, from, to time.Duration) bool {
	if t.Strict && f.OneZone {
		return to >= f.Start && from <= f.Start+ZoneFailover
	}
	if t.Strict {
		return !f.Tolerated && overlaps(f, from, to, strictRecovery)
	}
	return Overlaps(f, from, to)
}

func (v Violations) checkFailures(failures []Failure, t *history.Timeline) {
	for _, f := range failures {
		breaking := func(r history.Rollout) bool {
			return r.Schema == workload.Breaking && r.Cut != 0 && f.Ended >= r.Cut-cutSlack && f.Due <= r.Returned
		}
		// A bad release fails requests until its rollback, and checkRollouts sees that there is one.
		meant := func(r history.Rollout) bool {
			return r.Do == workload.BadRelease && r.Cut != 0 && f.OnPurpose() &&
				f.Ended >= r.Cut-cutSlack && f.Due <= cmp.Or(r.Undone, history.Never)+cutSlack
		}
		check := NoFailure
		switch during := DuringFault(t, f.Due, f.Ended); {
		case f.Shed, slices.ContainsFunc(t.Rollouts, breaking), slices.ContainsFunc(t.Rollouts, meant), during && (!t.Strict || f.traced(t)):
			continue
		case during:
			check = OnlyTouched
		case DuringFault(t, 0, f.Ended):
			check = ComesBack
		}
		if f.Why == "" && v[check] != nil {
			v[check].Count++
		} else {
			v.add(check, "%s", f.Example())
		}
	}
}

func (v Violations) checkLeases(e *Evidence, cutOffs []history.CutOff) {
	for _, c := range cutOffs {
		seconds := e.Served[c.Gateway]
		for _, s := range slices.Sorted(maps.Keys(seconds)) {
			if time.Duration(s)*time.Second > c.Start+Lease+leaseSlack && seconds[s] < c.End {
				v.add(LeaseEnds, "%s was cut off at %.1fs, and served a request sent after %ds", c.Gateway, c.Start.Seconds(), s)
			}
		}
	}
}

// The generator has fallen behind if it sent more than lateShare of a host's
// requests more than lateBy after they were due.
const (
	lateShare = 0.01
	lateBy    = 100 * time.Millisecond
)

// Behind says why the run does not count, or is empty.
func (e *Evidence) Behind() string {
	for i, h := range e.Hosts {
		if h.Trouble != "" {
			return h.Trouble
		}
		if lag := h.Lag.Quantile(1 - lateShare); lag > float64(lateBy.Milliseconds()) {
			return fmt.Sprintf("client host %d sent %v%% of its requests %.0f ms late or more", i, 100*lateShare, lag)
		}
	}
	return ""
}
