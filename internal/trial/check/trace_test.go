package check

import (
	"testing"
	"time"

	"github.com/placewell/placewell/internal/trial/history"
	"github.com/placewell/placewell/internal/trial/workload"
)

func TestAStruckMachineExcusesOnlyWhatTouchedIt(t *testing.T) {
	const struck, other = "http://m1:80", "http://m2:80"
	unknown := func(gateway, cause string) history.Attempt {
		return history.Attempt{
			Gateway: gateway, Status: 504, Outcome: history.Unknown,
			Version: 1, Body: []byte("it may have run\ncause: " + cause),
		}
	}
	elsewhere, replay := unknown(other, "call 10.0.0.2:7401: lost"), unknown(struck, "call 10.0.0.2:7401: lost")
	replay.Version, replay.Original = 0, 1
	inquiry := unknown(other, "call 10.0.0.1:7401: lost")
	inquiry.Version, inquiry.Original, inquiry.Probe = 0, 1, true
	running := history.Attempt{Gateway: other, Status: 409, Outcome: history.Running}
	for name, c := range map[string]struct {
		attempts []history.Attempt
		want     string
	}{
		"its gateway":               {[]history.Attempt{unknown(struck, "no lease")}, ""},
		"its gateway, and retries":  {[]history.Attempt{{Gateway: struck, Lost: history.Broken}, running}, ""},
		"a call to it":              {[]history.Attempt{unknown(other, "on m3: call 10.0.0.1:7401: lost")}, ""},
		"a call to it by IPv6":      {[]history.Attempt{unknown(other, "call [fd00::1]:7401: lost")}, ""},
		"a failure on it":           {[]history.Attempt{unknown(other, "on m3: on m1: no lease")}, ""},
		"a cause found later":       {[]history.Attempt{running, inquiry}, ""},
		"no cause ever found":       {[]history.Attempt{running}, OnlyTouched},
		"a call to another":         {[]history.Attempt{elsewhere}, OnlyTouched},
		"a longer name and address": {[]history.Attempt{unknown(other, "on m11: call 10.0.0.11:7401: lost")}, OnlyTouched},
		"no cause":                  {[]history.Attempt{{Gateway: other, Lost: history.Silent}}, OnlyTouched},
		"a connect that it refused": {[]history.Attempt{{Gateway: struck, Lost: history.NoConnect}, elsewhere}, OnlyTouched},
		"only a replay from it":     {[]history.Attempt{{Gateway: other, Lost: history.Silent}, replay}, OnlyTouched},
	} {
		t.Run(name, func(t *testing.T) {
			x := newScene(t)
			x.first("r").Gateway, x.first("u").Gateway, x.Faults[0].Confined = struck, struck, true
			x.Faults[0].Machines = []history.Machine{{Name: "m1", Gateway: struck, IPs: []string{"10.0.0.1", "fd00::1"}}}
			for i, a := range c.attempts {
				a.Sent = 8*s + time.Duration(i)*s
				x.add("f", a)
			}
			expect(t, x.judge(t, 1), "")
			x.Strict = true
			expect(t, x.judge(t, 1), c.want)
		})
	}
}

func FuzzTrace(f *testing.F) {
	f.Add([]byte("it may have run\ncause: on m1: call [::1]:1: read 10.0.0.1:2->@placewell-0f"))
	f.Fuzz(func(t *testing.T, body []byte) {
		failure := failureOf(&history.Request{Route: new(workload.Route), Attempts: []history.Attempt{{Gateway: "g", Body: body}}})
		if failure.Places[0] != "g" || len(failure.Cause) > 1000 {
			t.Errorf("got %+v", failure)
		}
	})
}
