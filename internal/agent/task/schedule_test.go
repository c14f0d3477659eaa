package task

import (
	"strings"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
)

func TestSchedulesThroughChangesOfTheClocks(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ expression, zone, from, want string }{
		{"0 9 * * MON-FRI", "UTC", "2027-01-08T09:00:00Z", "11 09:00+00, 12 09:00+00, 13 09:00+00"},
		{"30 2 * * *", "America/New_York", "2027-03-13T00:00:00Z", "13 02:30-05, 14 03:30-04, 15 02:30-04"},
		{"30 2 * * *", "Europe/Berlin", "2027-03-27T00:00:00Z", "27 02:30+01, 28 03:30+02, 29 02:30+02"},
		{"0,30 2 * * *", "Europe/Berlin", "2027-03-28T00:00:00Z", "28 03:00+02, 28 03:30+02, 29 02:00+02"},
		{"0,30 2,3 * * *", "America/New_York", "2027-03-14T00:00:00Z", "14 03:00-04, 14 03:30-04, 15 02:00-04"},
		{"30 2 * * *", "Europe/Berlin", "2027-03-28T01:10:00Z", "28 03:30+02, 29 02:30+02, 30 02:30+02"},
		{"15,40 2 * * *", "Australia/Lord_Howe", "2027-10-02T00:00:00Z", "03 02:40+11, 03 02:45+11, 04 02:15+11"},
		{"0 2,3 * * *", "Antarctica/Troll", "2027-03-28T00:00:00Z", "28 03:00+02, 28 04:00+02, 29 02:00+02"},
		{"30 1 * * *", "America/New_York", "2027-11-06T00:00:00Z", "06 01:30-04, 07 01:30-04, 08 01:30-05"},
		{"30 2 * * *", "Europe/Berlin", "2027-10-30T00:00:00Z", "30 02:30+02, 31 02:30+01, 01 02:30+01"},
		{"30 * * * *", "America/New_York", "2027-11-07T05:00:00Z", "07 01:30-04, 07 01:30-05, 07 02:30-05"},
		{"0 * * * FRI", "Africa/Cairo", "2026-04-23T12:00:00Z", "24 01:00+03, 24 02:00+03, 24 03:00+03"},
		{"30 * * * SUN", "Asia/Beirut", "2027-03-24T00:00:00Z", "28 01:30+03, 28 02:30+03, 28 03:30+03"},
		{"30 * * * SAT", "Asia/Beirut", "2027-10-30T20:00:00Z", "30 23:30+03, 30 23:30+02, 06 00:30+02"},
		{"15 * * * *", "Australia/Lord_Howe", "2027-10-02T14:00:00Z", "03 01:15+10, 03 03:15+11, 03 04:15+11"},
		{"0 * * * *", "Europe/Berlin", "2040-12-31T21:30:00Z", "31 23:00+01, 01 00:00+01, 01 01:00+01"},
		{"0 * 1 7 *", "Europe/Berlin", "2040-12-01T00:00:00Z", "01 00:00+02, 01 01:00+02, 01 02:00+02"},
		{"0 * * * *", "Asia/Kolkata", "2027-01-01T00:00:00Z", "01 06:00+05, 01 07:00+05, 01 08:00+05"},
	} {
		s, at := must.Have(ParseSchedule(c.expression, c.zone))(t), must.Get(time.Parse(time.RFC3339, c.from))
		var times []string
		for range 3 {
			at = s.Next(at)
			times = append(times, at.Format("02 15:04-07"))
		}
		if got := strings.Join(times, ", "); got != c.want {
			t.Errorf("%q in %s gives %s, want %s", c.expression, c.zone, got, c.want)
		}
	}
}
