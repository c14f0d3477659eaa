package planner

import (
	"cmp"
	"math"
	"slices"

	"github.com/placewell/placewell/internal/manager/planner/profile"
)

const (
	// Speeds are measured while requests take at least leastUse of the fleet's CPU.
	leastUse = 0.05
	// They are not measured while over mostFailing of the requests fail, since work that is shed takes CPU and is not
	// counted. One slow machine can fail fewer than that for good, unless routing learns that it is slow.
	mostFailing = 0.1
	// A measurement over halfTrust seconds of CPU counts as much as what was expected,
	// since the kernel counts CPU in ticks of 10 ms.
	halfTrust = 0.15
	// No machine is taken to differ from the mean by more than this factor.
	mostSpeed = 4
	// mostError bounds how far a speed makes up for calls that do not go as planned.
	mostError = 1.25
)

// machineSpeed is how fast a machine is: the work that it does in a second of CPU, where the
// mean is 1. Machines of one shape are kept equally busy, so their CPU alone says nothing.
type machineSpeed struct {
	// speed is as it was last measured, and expected as it was when the layout was chosen.
	// A kind that uses more CPU than expected may have slow machines or dear modules. The
	// modules are blamed, and speed takes up at once whatever they do not explain.
	speed, expected float64
	// work and spent are the microseconds that it has lately counted, and used.
	work, spent profile.Mean
	// ran is set once its process has reported runs, for as long as requests keep coming.
	ran bool
}

// noteWork takes in the work of the report whose usage has just been noted.
func (m *machine) noteWork(work float64, ran bool, seconds float64) {
	// A process reports up to a period later than its node, so its first report is only a part.
	if !m.usageIsSteady {
		m.work, m.spent = profile.Mean{}, profile.Mean{}
	} else if m.ran {
		m.work.Add(work/seconds, seconds)
		m.spent.Add(m.usage*1e6, seconds)
	}
	m.ran = ran || m.ran && work > 0
}

// measureSpeeds compares each machine's work with its CPU, given that of each serving kind.
func (p *Planner) measureSpeeds(kinds []profile.Usage, fleet profile.Usage) {
	if p.profile.Failing() > mostFailing || p.profile.Busy(fleet) < leastUse*fleet.Available {
		return
	}
	type sample struct {
		*machine
		kind  int
		speed float64
	}
	var samples []sample
	// explained is the work that the measured speeds account for, by kind.
	explained := make([]float64, len(kinds))
	for _, m := range p.present {
		kind := servingKind(p.routing.serving, m)
		if kind < 0 {
			continue
		}
		speed, available := m.speed, cores(m.info)*1e6
		if p.reporting(m) && m.work.Value > 0 && m.spent.Value > 0 {
			speed = m.work.Value / p.profile.Busy(profile.Usage{Lately: m.spent.Value, Available: available})
			samples = append(samples, sample{m, kind, speed})
		}
		explained[kind] += speed * p.profile.Busy(kinds[kind]) * available / kinds[kind].Available
	}
	var measured, expected float64
	for i := range samples {
		s := &samples[i]
		// Calls do not go quite as planned. A kind's speed is therefore what makes the
		// planned work come to its CPU, so that weights correct every error that shows there.
		if planned := p.profile.Expected(s.kind); planned > 0 {
			s.speed *= min(max(planned/explained[s.kind], 1/mostError), mostError)
		}
		measured, expected = measured+s.speed*cores(s.info), expected+s.expected*cores(s.info)
	}
	byKind := make([][]*machine, len(kinds))
	for _, s := range samples {
		seconds := s.spent.Sum() / 1e6
		s.machine.speed = plausibleSpeed(s.expected + (s.speed*expected/measured-s.expected)*seconds/(seconds+halfTrust))
		byKind[s.kind] = append(byKind[s.kind], s.machine)
	}
	for _, machines := range byKind {
		acceptOutliers(machines)
	}
}

// acceptOutliers revises what is expected of those machines of a kind whose speed has changed
// unlike the others'. Their modules would have slowed them all. Of two, the slower has changed.
func acceptOutliers(machines []*machine) {
	const outlier = 1.2
	if len(machines) < 2 {
		return
	}
	change := func(m *machine) float64 { return m.speed / m.expected }
	slices.SortFunc(machines, func(a, b *machine) int { return cmp.Compare(change(a), change(b)) })
	usual := change(machines[len(machines)/2])
	for _, m := range machines {
		if unlike := change(m) / usual; unlike > outlier || unlike < 1/outlier {
			m.expected *= unlike
		}
	}
}

func plausibleSpeed(speed float64) float64 {
	if math.IsNaN(speed) {
		return 1
	}
	return min(max(speed, 1.0/mostSpeed), mostSpeed)
}

// expectSpeeds makes the measured speeds the ones by which later CPU is judged.
func (p *Planner) expectSpeeds() {
	for _, m := range p.all {
		m.expected = m.speed
	}
}
