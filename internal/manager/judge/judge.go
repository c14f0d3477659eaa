// Package judge compares a version that has been cut to with the one before it. It is pure: it
// is handed the nodes' reports, the state of the fleet and the time.
//
// It has one rule. Every request that arrived after the cut is accounted for, whether it was
// answered, failed, was abandoned, is still waiting or is no longer routed, and is compared with
// what the same requests got before. The two versions never serve side by side, so a difference
// is the build's only if it looks like a build's: it is there from the first requests, on all
// machines, it does not shrink, and it exceeds what the faults of the moment can explain.
//
// A difference that cannot be blamed on the build is never ignored, and neither is silence.
// "Good" takes answers that the gateways have reported.
package judge

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/placewell/placewell/internal/base/clock"
	"github.com/placewell/placewell/internal/cluster/control"
)

const (
	// DefaultWatch is how long a version with traffic is watched.
	DefaultWatch = 10 * time.Second
	// LongestWatch is the most that a deploy may ask for.
	LongestWatch = 10 * time.Minute
	// overtime is how much longer a watch may last while something looks wrong, or evidence is lacking.
	overtime = 50 * time.Second
	// idleWatch replaces DefaultWatch if neither version has requests. It outlasts the start of a job.
	idleWatch = 3 * time.Second
	// leastAnswers is the evidence that a good verdict needs. It is awaited while requests
	// keep coming, which means no more than longestLull apart.
	leastAnswers = 20
	longestLull  = 5 * time.Second
	// leastOutage is the share of requests by which the old version must have been worse, for a rollback to it to be withheld.
	leastOutage = 0.1
	// maxFindings bounds the findings that a verdict names.
	maxFindings = 3
)

// Result is how a watch has ended. The zero value means that it goes on. Its values are stored.
type Result string

// The results. Only a bad version is rolled back.
const (
	Good Result = "good"
	// Untested is a version of a program that has too few requests to tell, of which none went wrong.
	Untested Result = "untested"
	// Doubtful is a version that cannot be blamed, and cannot be called good either.
	Doubtful Result = "doubtful"
	Bad      Result = "bad"
)

// Verdict is a result and its evidence, or else what the watch waits for.
type Verdict struct {
	Result Result
	Text   string
}

// Watch says which version is judged, and how.
type Watch struct {
	Blue, Green control.Version
	Length      time.Duration
	// Routes holds green's patterns.
	Routes  []string
	Margins Margins
	// Exempt names what is meant to change: patterns, "memory", "signal:NAME", "job:NAME", "task:NAME" and "background:MODULE".
	Exempt []string
}

// Judge is one leader's memory of the traffic. The zero value is ready. It is not safe
// for concurrent use.
type Judge struct {
	// Inherited holds an earlier leader's notes.
	Inherited Notes

	records  map[control.Version]*record
	watch    Watch
	troubles troubles
	// began is when green began to serve, or 0, and decided says that it has had its verdict.
	began   clock.Time
	decided bool
	// knowsBlue is unset in a watch that was taken up after its verdict with no notes, as when the next deploy was dropped.
	knowsBlue bool
	// heard is how much time each machine's reports have covered since began.
	heard map[string]time.Duration
	// usage holds each machine's latest.
	usage map[string]control.Usage
}

// Report counts a machine's report.
func (j *Judge) Report(now clock.Time, machine string, report control.Report) {
	if j.began != 0 && now > j.began {
		j.heard[machine] += report.Elapsed
	}
	lostStore := func(p control.Profile) bool { return p.NoStore }
	if j.watch.Green != 0 && (report.NoStore || slices.ContainsFunc(report.Profiles, lostStore)) {
		j.troubles.note(trouble{machine: machine, noStore: true, from: now.Add(-report.Elapsed), to: now})
	}
	for _, profile := range report.Profiles {
		if len(profile.Accounts) > 0 || len(profile.Signals) > 0 {
			j.record(profile.Version)
		}
	}
	used := j.usedSince(machine, report.Usage)
	for version, r := range j.records {
		watched := version == j.watch.Green
		r.add(now, machine, version, report, watched)
		// Blue's work ends at the cut, and green's begins there.
		if serves := j.began != 0 && now > j.began; version > j.watch.Green || watched == serves {
			r.addWork(now, version, report)
			r.addCosts(now, version, report, used)
		}
		if !watched || j.decided {
			r.trim()
		}
	}
}

// Describe gives the patterns of a version's routes, in the order of their indexes. Without them its costs are not judged.
// It has an effect only once the version has been heard of, so it should be called again and again.
func (j *Judge) Describe(version control.Version, patterns []string) {
	if r := j.records[version]; r != nil {
		r.patterns = patterns
	}
}

// usedSince returns the CPU that a machine has used since its last report, or nil if that is not known.
func (j *Judge) usedSince(machine string, now control.Usage) control.Usage {
	if j.usage == nil {
		j.usage = map[string]control.Usage{}
	}
	before := j.usage[machine]
	if j.usage[machine] = now; before == nil || now[0] <= before[0] {
		return nil
	}
	used := control.Usage{}
	for version, cpu := range now {
		if earlier, ran := before[version]; ran {
			used[version] = max(cpu-earlier, 0)
		}
	}
	return used
}

// Follow starts a watch, unless that is under way. It should begin while green starts. With
// no green, it only forgets the versions before blue.
func (j *Judge) Follow(w Watch) {
	maps.DeleteFunc(j.records, func(v control.Version, _ *record) bool { return v < w.Blue })
	if w.Margins = w.Margins.withDefaults(); w.Green != j.watch.Green {
		clear(j.usage) // so that the machines which have gone are forgotten
		j.watch, j.troubles, j.began, j.decided, j.heard = w, troubles{}, 0, false, map[string]time.Duration{}
		if j.knowsBlue = j.Inherited.Green == w.Green; j.knowsBlue {
			j.troubles.inherit(j.Inherited)
		}
	}
}

// Observe notes the state of the fleet. It should be called several times a second during a watch.
func (j *Judge) Observe(now clock.Time, fleet Fleet) { j.troubles.observe(now, fleet, j.began != 0) }

// Cut says that green serves from the given time on. Only the first call counts.
func (j *Judge) Cut(at clock.Time) { j.began = cmp.Or(j.began, at) }

// Decide returns the verdict so far. Cut must have been called.
func (j *Judge) Decide(now clock.Time) Verdict {
	j.knowsBlue = true
	c := j.compare(now)
	findings, blue := c.findings(), j.watch.Blue
	age, length := now.Sub(j.began), j.watch.Length
	patient := j.patient(now)
	if c.all.arrived() == 0 && !c.usual.Busy && length <= DefaultWatch {
		length = min(length, idleWatch)
	}
	proof, suspicion, doubt := describe(findings, proven), describe(findings, suspected), describe(findings, suspected, unexplained)
	answers, unheard := c.all.Ended.Count[control.Answered], j.unheard(length)
	if len(c.usual.Routes) > 0 { // otherwise nothing says that rejections are right
		answers += c.all.Ended.Count[control.Rejected]
	}
	scant := fmt.Sprintf("it has answered %d requests, and %d are needed to call it good", answers, leastAnswers)
	switch failing := c.usual.failing(); {
	case proof != "" && failing > 1.5*failures(c.all).mean()+leastOutage:
		return awaiting(age < length, fmt.Sprintf("%s; but version %d failed more, %.3g%% of all requests", proof, blue, 100*failing))
	case proof != "":
		return Verdict{Bad, describe(findings, proven, suspected) + advice(findings)}
	case suspicion != "" && patient:
		return Verdict{Text: "judging: " + suspicion}
	case age < length:
		return Verdict{Text: fmt.Sprintf("judging it against version %d", blue)}
	case patient && undecided(findings) != "":
		return Verdict{Text: "judging: " + undecided(findings)}
	case doubt != "" && j.troubles.upset():
		return Verdict{Doubtful, fmt.Sprintf("%s; from %d to %d machines were up during its rollout", doubt, j.troubles.up.Least, j.troubles.up.Most)}
	case doubt != "":
		return Verdict{Doubtful, doubt}
	case 2*unheard >= len(j.troubles.machines) || unheard > j.troubles.down() && answers < leastAnswers:
		return awaiting(patient, fmt.Sprintf("%d of %d machines have not reported on it", unheard, len(j.troubles.machines)))
	case answers >= leastAnswers:
		return Verdict{Good, c.figures(describe(findings, remarked))}
	case c.usual.Steady:
		return awaiting(patient, fmt.Sprintf("%s; version %d had steady traffic until the cut", scant, blue))
	case patient && c.all.arrived() > 0 && now.Sub(c.latest.time()) < longestLull:
		return awaiting(true, scant)
	case c.wentWrong() > 0:
		return Verdict{Doubtful, fmt.Sprintf("%s; %.0f went wrong", scant, c.wentWrong())}
	}
	return Verdict{Untested, scant}
}

// patient reports whether the watch may still go on.
func (j *Judge) patient(now clock.Time) bool { return now.Sub(j.began) < j.watch.Length+overtime }

func awaiting(patient bool, lack string) Verdict {
	if patient {
		return Verdict{Text: "judging: " + lack}
	}
	return Verdict{Doubtful, lack}
}

// Recheck says how green has lately been worse than blue, or "". It is for after the verdict,
// when no rollback hangs on it, so it does not ask when the trouble began.
func (j *Judge) Recheck(now clock.Time) string {
	j.decided = true
	return describe(j.compare(now).findings(), proven)
}

// unheard counts the machines whose reports do not cover a watch. The last second may be on its way.
func (j *Judge) unheard(length time.Duration) (n int) {
	for name := range j.troubles.machines {
		if j.heard[name] <= max(length-1500*time.Millisecond, 0) {
			n++
		}
	}
	return n
}

func (j *Judge) baseline(now clock.Time) Baseline {
	b := j.record(j.watch.Blue).baseline(now, min(cmp.Or(j.began, now), now), j.troubles.struck)
	if j.Inherited.Blue == j.watch.Blue {
		b.inherit(j.Inherited.Usual)
	}
	return b
}

func (j *Judge) record(version control.Version) *record {
	if j.records == nil {
		j.records = map[control.Version]*record{}
	}
	if j.records[version] == nil {
		j.records[version] = &record{routes: map[string]*route{}, waiting: map[string]backlog{}}
	}
	return j.records[version]
}

func describe(findings []finding, weights ...weight) string {
	var all []string
	for _, w := range weights {
		for _, f := range findings {
			if f.weight == w {
				all = append(all, f.text)
			}
		}
	}
	if len(all) > maxFindings {
		all = append(all[:maxFindings], fmt.Sprintf("and %d more", len(all)-maxFindings))
	}
	return strings.Join(all, "; ")
}

// undecided describes the remarks of which more time may make proof.
func undecided(findings []finding) string {
	return describe(slices.DeleteFunc(slices.Clone(findings), func(f finding) bool { return !f.open }), remarked)
}

// advice tells how to deploy a version whose changes are meant.
func advice(findings []finding) string {
	var flags []string
	for _, f := range findings {
		flag := "--expect-change '" + strings.ReplaceAll(f.subject, "'", `'\''`) + "'"
		if f.weight >= suspected && f.subject != "" && !slices.Contains(flags, flag) && len(flags) < maxFindings {
			flags = append(flags, flag)
		}
	}
	if flags == nil {
		return ""
	}
	return "; if that is meant, deploy again with " + strings.Join(flags, " ")
}
