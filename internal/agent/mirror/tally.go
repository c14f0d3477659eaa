package mirror

import (
	"cmp"
	"maps"
	"slices"

	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/store/scratch"
)

const (
	// A sample on which the new version differs gets up to maxRounds. Noise does not repeat, and a cache is cold only once.
	maxRounds = 4
	// A copy that has hung for longHang stands for all the rounds of its sample, for which there would be no time.
	longHang = maxRounds * graceTime
	// maxNames bounds the fields, and the causes, that are tallied for a route.
	maxNames = 32
)

const slowOnce scratch.Cause = "the new version was far slower, and its copy could not be run again"

// A sampleTally adds the rounds of one sample to its route's tally.
type sampleTally struct {
	*control.RouteTally
	// compared has the rounds in which all three copies answered, and unanswered counts the others by their status.
	compared   []Round
	unanswered map[string]int
	rounds     int
}

// add counts the result of Trial.Run, and reports whether the sample should have another round.
func (s *sampleTally) add(round Round, stopped scratch.Cause, mayRepeat bool) (again bool) {
	if s.rounds++; s.rounds == 1 {
		s.Running--
	} else {
		s.Repeating--
	}
	s.addFields(round)
	switch {
	case stopped != "":
	case round.unanswered != "":
		again = s.addUnanswered(round)
	default:
		if s.compared = append(s.compared, round); len(s.compared) == 1 {
			s.Compared++
			countCause(&s.Partly, round.partly)
		}
		again = len(round.differed) > 0 || round.slow
	}
	if again && mayRepeat && s.rounds < maxRounds {
		s.Repeating++
		return true
	}
	s.end(stopped)
	return false
}

// end says what has become of the sample, given why its last round was stopped.
func (s *sampleTally) end(stopped scratch.Cause) {
	switch {
	case len(s.compared) == 0 && cmp.Or(stopped, scratch.Fault) == scratch.Fault:
		s.Faults++
	case len(s.compared) == 0:
		countCause(&s.Stopped, stopped)
	case slices.ContainsFunc(s.compared, func(r Round) bool { return !r.slow }):
	case len(s.compared) > 1:
		last := s.compared[len(s.compared)-1]
		s.Slow, s.OldTime, s.NewTime = s.Slow+1, s.OldTime+last.oldTime, s.NewTime+last.newTime
	case s.compared[0].partly == "":
		countCause(&s.Partly, slowOnce)
	}
}

func (s *sampleTally) addUnanswered(round Round) (again bool) {
	sum, runs := &s.Lost, 1
	if round.unanswered == statusHung {
		sum = &s.Hung
	}
	switch {
	case round.unanswered == statusHung && round.newTime >= longHang:
		runs = maxRounds
	case s.rounds == 1: // Any process may be lost or paused once, whatever its version.
		return true
	}
	first := max(1-s.unanswered[round.unanswered], 0)
	update(&s.unanswered, round.unanswered, func(n *int) { *n++ })
	*sum = sum.Add(control.FieldTally{Differed: runs, Samples: first, Example: round.id})
	return runs == 1
}

func (s *sampleTally) addFields(round Round) {
	fields := map[string]control.FieldTally{}
	for _, name := range withAny(round.differed) {
		field := control.FieldTally{Differed: 1, Example: round.id}
		if !slices.ContainsFunc(s.compared, func(r Round) bool { return slices.Contains(withAny(r.differed), name) }) {
			field.Samples = 1
		}
		fields[name] = field
	}
	for _, name := range withAny(round.noise) {
		fields[name] = fields[name].Add(control.FieldTally{Noise: 1})
	}
	for _, name := range round.varied {
		fields[name] = control.FieldTally{Varied: 1}
	}
	for _, name := range round.added {
		fields[name] = control.FieldTally{Added: true}
	}
	for _, name := range slices.Sorted(maps.Keys(fields)) {
		field := fields[name]
		// Names that have never differed may come from the data, and must leave room for those that do. Those that only vary matter least.
		room := maxNames / 2
		if field.Varied > 0 {
			room = maxNames / 4
		}
		if _, known := s.Fields[name]; known || field.Differed > 0 || name == control.AnyField || len(s.Fields) < room {
			update(&s.Fields, name, func(sum *control.FieldTally) { *sum = sum.Add(field) })
		}
	}
}

func withAny(names []string) []string {
	if len(names) == 0 {
		return nil
	}
	return append(slices.Clip(names), control.AnyField)
}

// countCause does nothing for "".
func countCause(counts *map[string]int, cause scratch.Cause) {
	if cause != "" {
		update(counts, string(cause), func(n *int) { *n++ })
	}
}

// update changes a map's value, unless the name is new and the map is full.
func update[T any](values *map[string]T, name string, change func(*T)) {
	if *values == nil {
		*values = map[string]T{}
	}
	if value, known := (*values)[name]; known || len(*values) < maxNames {
		change(&value)
		(*values)[name] = value
	}
}
