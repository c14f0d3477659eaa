// Package judge compares a version that has just been cut to with the one before it. It is
// pure: it is handed the nodes' reports, the state of the fleet and the time.
//
// The two versions never serve side by side, so a bad build can be told from bad luck only by
// when the trouble began and by what else happened then. Taking back a good build is the worse
// mistake. So a finding must be too large for chance, must have begun with the cut, must last,
// and must exceed what lost machines and overload can explain.
package judge

import (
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
	// overtime is how much longer a watch may last while something looks wrong.
	overtime = 50 * time.Second
	// idleAfter ends the watch of a version that has had no request, unless a longer watch was asked for.
	idleAfter = 2 * time.Second
	// maxFindings bounds the routes that a verdict names.
	maxFindings = 3
)

// Result is how a watch has ended. The zero value means that it goes on. Its values are stored.
type Result string

// The results.
const (
	Good Result = "good"
	// Doubtful is a version that stands, although something was wrong while it served.
	Doubtful Result = "doubtful"
	Bad      Result = "bad"
)

// Verdict is a result and its evidence, or else what the watch waits for.
type Verdict struct {
	Result Result
	Text   string
}

// Notes is what a leader logs during a rollout, so that its successor can go on judging.
type Notes struct {
	Blue, Green control.Version
	Baseline    Baseline
	// Runs holds green's, by route.
	Runs map[string]control.Runs
}

// Judge is one leader's memory of the traffic. The zero value is ready. It is not safe
// for concurrent use.
type Judge struct {
	// Inherited holds an earlier leader's notes. It must be set before Notes or Decide is called.
	Inherited Notes

	records  map[control.Version]*record
	troubles troubles
	watch    watch
}

// watch is the judging of one version.
type watch struct {
	blue, green control.Version
	began       clock.Time
	length      time.Duration
}

// Report counts a gateway's profile of a version that runs program, and the CPU that its
// machine used meanwhile.
func (j *Judge) Report(now clock.Time, program *control.Program, profile control.Profile, cpu time.Duration) {
	if len(profile.Routes) == 0 && profile.InFlight == 0 {
		return
	}
	r := j.record(profile.Version, now)
	r.add(now, program, profile, cpu)
	if profile.Version != j.watch.green {
		r.trim()
	}
}

// Observe notes the state of the fleet. It should be called several times a second, from
// before the cut until the verdict.
func (j *Judge) Observe(now clock.Time, fleet Fleet) { j.troubles.observe(now, fleet) }

// Watching returns the version that is being judged, or 0.
func (j *Judge) Watching() control.Version { return j.watch.green }

// Begin starts to judge green, which serves from the given time on.
func (j *Judge) Begin(at clock.Time, blue, green control.Version, length time.Duration) {
	j.watch = watch{blue, green, at, length}
	j.record(blue, at).closed = at
	clear(j.troubles.exits) // those before the cut did not keep it from being ready
	r := j.record(green, at)
	if j.Inherited.Green == green {
		for pattern, runs := range j.Inherited.Runs {
			r.addRuns(pattern, runs)
		}
	}
}

// Rest ends any watch, and forgets all but the recent traffic of the version that serves.
func (j *Judge) Rest(serving control.Version) {
	j.watch, j.troubles = watch{}, troubles{}
	maps.DeleteFunc(j.records, func(v control.Version, _ *record) bool { return v < serving })
}

// Notes returns what a successor would need in order to judge green.
func (j *Judge) Notes(now clock.Time, blue, green control.Version) Notes {
	notes := Notes{Blue: blue, Green: green, Baseline: j.baseline(now, blue)}
	if r := j.records[green]; r != nil {
		notes.Runs = maps.Clone(r.runs)
	}
	return notes
}

// Decide returns the verdict so far.
func (j *Judge) Decide(now clock.Time) Verdict {
	w := j.watch
	c := comparison{watch: w, now: now, usual: j.baseline(now, w.blue), record: j.records[w.green], troubles: &j.troubles}
	findings := c.findings()
	texts := func(of ...weight) string {
		var all []string
		for _, f := range findings {
			if slices.Contains(of, f.weight) {
				all = append(all, f.text)
			}
		}
		if len(all) > maxFindings {
			all = append(all[:maxFindings], fmt.Sprintf("and %d more", len(all)-maxFindings))
		}
		return strings.Join(all, "; ")
	}
	age, all := now.Sub(w.began), c.record.sum()
	proof, suspicion, doubt := texts(proven), texts(suspected), texts(suspected, unexplained)
	switch {
	case proof != "" && c.usual.Failing > 1.5*share(all.errors, all.ran)+leastRise:
		return Verdict{Doubtful, fmt.Sprintf("%s; but version %d failed more, %s of all requests", proof, w.blue, percent(c.usual.Failing))}
	case proof != "":
		return Verdict{Bad, proof}
	case suspicion != "" && age < w.length+overtime:
		return Verdict{Text: "judging: " + suspicion}
	case all.requests == 0 && doubt == "" && (age >= w.length || age >= idleAfter && w.length <= DefaultWatch):
		return Verdict{Good, "it had no requests to be judged by"}
	case age < w.length:
		return Verdict{Text: fmt.Sprintf("judging it against version %d", w.blue)}
	case doubt != "":
		return Verdict{Doubtful, doubt}
	}
	return Verdict{Good, fmt.Sprintf("no worse than version %d over %d requests", w.blue, all.requests)}
}

func (j *Judge) baseline(now clock.Time, blue control.Version) Baseline {
	r := j.record(blue, now)
	if r.summary == nil {
		var earlier Baseline
		if j.Inherited.Blue == blue {
			earlier = j.Inherited.Baseline
		}
		r.summary = new(r.baseline(earlier))
		r.summary.inherit(earlier)
	}
	return *r.summary
}

func (j *Judge) record(version control.Version, now clock.Time) *record {
	if j.records == nil {
		j.records = map[control.Version]*record{}
	}
	if j.records[version] == nil {
		j.records[version] = &record{origin: now, runs: map[string]control.Runs{}}
	}
	return j.records[version]
}
