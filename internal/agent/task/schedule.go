package task

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/gdgvda/cron"
)

// longestSkip is the most by which any zone sets its clocks forward for the summer.
const longestSkip = 2 * time.Hour

// A Schedule is a cron expression in a time zone.
type Schedule struct {
	text string
	// times is given dates in the zone in which it is to read them.
	times cron.Schedule
	zone  *time.Location
	// everyHour is set if the field of hours is a star.
	everyHour bool
}

// ParseSchedule reads the five fields of a cron expression, and the IANA name of a time zone.
func ParseSchedule(expression, zone string) (*Schedule, error) {
	fields := strings.Fields(expression)
	if len(fields) != 5 {
		return nil, fmt.Errorf("the schedule %q must have five fields: minute, hour, day of the month, month and day of the week", expression)
	}
	if zone == "" || zone == "Local" {
		return nil, errors.New(`a schedule needs the name of its time zone, such as "UTC" or "Europe/Lisbon"`)
	}
	location, err := time.LoadLocation(zone)
	if err != nil {
		return nil, fmt.Errorf(`%w; if this machine has no database of zones, import _ "time/tzdata"`, err)
	}
	parser, err := cron.NewDefaultParser(cron.Minute | cron.Hour | cron.Dom | cron.Month | cron.Dow)
	if err != nil {
		return nil, err
	}
	times, err := parser.Parse(strings.Join(append(fields[:4:4], weekdays(fields[4])), " "))
	if err != nil {
		return nil, fmt.Errorf("the schedule %q: %w", expression, err)
	}
	s := &Schedule{strings.Join(fields, " ") + " " + zone, times, location, fields[1] == "*"}
	if s.Next(time.Now()).IsZero() {
		return nil, fmt.Errorf("the schedule %q names no time in the next five years", expression)
	}
	return s, nil
}

// toSunday matches a day of the week, or a range of them with its step, that ends the week.
var toSunday = regexp.MustCompile(`^(?i)(?:([0-7]|[a-z]{3})-)?(7|sun)(?:/([1-9]))?$`)

// weekdays spells out each item of a field that has Sunday as the last day, since the library has it only as the first.
func weekdays(field string) string {
	var items []string
	for item := range strings.SplitSeq(field, ",") {
		m := toSunday.FindStringSubmatch(item)
		if m == nil || m[1] == "" && item != "7" {
			items = append(items, item)
			continue
		}
		first, err := strconv.Atoi(cmp.Or(m[1], "7"))
		if err != nil {
			first = slices.Index([]string{"SUN", "MON", "TUE", "WED", "THU", "FRI", "SAT"}, strings.ToUpper(m[1]))
		}
		if first < 0 || first == 0 && m[2] != "7" {
			items = append(items, item)
			continue
		}
		step, _ := strconv.Atoi(cmp.Or(m[3], "1"))
		for day := first; day <= 7; day += step {
			items = append(items, strconv.Itoa(day%7))
		}
	}
	return strings.Join(items, ",")
}

// Hash returns control.Method.Schedule. The schedule may be nil.
func (s *Schedule) Hash() uint64 {
	if s == nil {
		return 0
	}
	return xxhash.Sum64String(s.text) | 1
}

// Next returns the first of the schedule's times after t, or zero. When clocks change, a schedule that
// names its hours keeps each of its times once, and one for every hour goes on at its usual pace.
func (s *Schedule) Next(t time.Time) time.Time {
	if s.everyHour {
		return s.nextShown(t)
	}
	// Just after the clocks have gone forward, the times that they skipped are still to come.
	from := slices.MinFunc([]time.Time{s.shown(t), s.shown(t.Add(-longestSkip)).Add(longestSkip)}, time.Time.Compare)
	var first time.Time
	for shown := s.times.Next(from); !shown.IsZero(); shown = s.times.Next(shown) {
		next := time.Date(shown.Year(), shown.Month(), shown.Day(), shown.Hour(), shown.Minute(), 0, 0, s.zone)
		next = next.Add(max(shown.Sub(s.shown(next)), 0)) // A time that the clocks skip comes after the change.
		if next.After(t) && (first.IsZero() || next.Before(first)) {
			first = next
		}
		if !first.IsZero() && !s.shown(first).After(shown) { // A skipped time may have been put behind a later one.
			break
		}
	}
	return first
}

// nextShown returns the first moment after t at which the clocks show one of the schedule's times.
// The library passes over a day that has no midnight, so it is asked about one offset at a time.
func (s *Schedule) nextShown(t time.Time) time.Time {
	for within := t.In(s.zone); ; t = within.Add(-time.Second) {
		_, offset := within.Zone()
		_, end := within.ZoneBounds()
		if !end.IsZero() && !end.After(within) { // Package time ends a leap year's last period a day early.
			end = end.Add(24 * time.Hour)
		}
		next := s.times.Next(t.In(time.FixedZone("", offset)))
		if next.IsZero() || end.IsZero() || next.Before(end) {
			return next.In(s.zone)
		}
		within = end
	}
}

// shown returns what the zone's clocks show at t, as a date in UTC.
func (s *Schedule) shown(t time.Time) time.Time {
	_, offset := t.In(s.zone).Zone()
	return t.UTC().Add(time.Duration(offset) * time.Second)
}

// lastUntil returns the last of the times from due on that is not after end.
func (s *Schedule) lastUntil(due, end time.Time) time.Time {
	for next := due; !next.IsZero() && !next.After(end); next = s.Next(next) {
		due = next
	}
	return due
}
