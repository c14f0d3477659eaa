package admin

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/cluster/notice"
)

func TestHeadlinesSayWhatIsHappening(t *testing.T) {
	now := time.Now()
	kill := func(s *Status, machines ...int) {
		for _, i := range machines {
			s.Machines[i].State, s.Machines[i].Processes = MachineExpired, nil
		}
	}
	refuse := func(s *Status, ago time.Duration, cpu float64) {
		s.Routes[0].Recent.Outcomes["refused"], s.Routes[1].Recent.Outcomes["refused"] = 20, 30
		s.Notices = []notice.Notice{{Subject: notice.Subject{Kind: notice.RouteOverloaded}, Since: now.Add(-ago), Times: 1}}
		for i := range s.Machines {
			s.Machines[i].CPU = cpu
		}
	}
	for name, c := range map[string]struct {
		change func(*Status)
		want   string
	}{
		"all is well":          {func(*Status) {}, ""},
		"half a zone":          {func(s *Status) { kill(s, 0) }, ""},
		"a zone":               {func(s *Status) { kill(s, 0, 1) }, "false Zone a is down. The other machines, 2 of 4, carry the load, and the busiest uses 40% of its CPU."},
		"a zone, no load":      {func(s *Status) { kill(s, 0, 1); s.Routes = nil }, "false Zone a is down. The other machines, 2 of 4, run every module, and have had no request lately."},
		"a module's only zone": {func(s *Status) { kill(s, 2, 3) }, "true Zone b is down. The other machines, 2 of 4, do not yet run vault."},
		"a drain": {
			func(s *Status) {
				s.Controls.DrainedZones, s.Machines[0].State, s.Machines[1].State = []string{"a"}, MachineDrained, MachineDraining
			},
			"false Zone a is drained. The other machines, 2 of 4, carry the load, and the busiest uses 40% of its CPU.",
		},
		"every machine": {func(s *Status) { kill(s, 0, 1, 2, 3) }, "true No machine is up. None of the 4 reports, so no request is served and no task runs."},
		"a zone, with too little room": {
			func(s *Status) { kill(s, 0, 1); refuse(s, time.Second, 0.97) },
			"true Zone a is down. The other machines, 2 of 4, have not carried the load: 20.0% of recent requests were refused or lost, and the busiest uses 97% of its CPU.\n" +
				"true Gateways are refusing requests for overload. The machines are short of CPU, with 97% in use. Recent refusals: /book (30), /quote (20).",
		},
		"a slow store": {
			func(s *Status) { refuse(s, time.Second, 0.3) },
			"true Gateways are refusing requests for overload. The machines use 30% of their CPU, and the busiest 30%. /book spends most of its time in (store). Recent refusals: /book (30), /quote (20).",
		},
		"a zone and a shard": {
			func(s *Status) { kill(s, 0, 1); s.Store.Silence = "shard 1 does not answer" },
			"true Zone a is down. The other machines, 2 of 4, cannot use all of the store: shard 1 does not answer.",
		},
		"refusals while a shard is down": {
			func(s *Status) { refuse(s, time.Second, 0.3); s.Store.Silence = "shard 1 does not answer" },
			"true Gateways are refusing requests for overload. The likely cause is the store: shard 1 does not answer. Recent refusals: /book (30), /quote (20).",
		},
		"refusals long after an overload": {func(s *Status) { refuse(s, time.Minute, 0.3) }, ""},
	} {
		s := Status{Serving: 1, Shapes: []Shape{{Modules: []string{"front", "vault"}}}}
		for i, zone := range []string{"a", "a", "b", "b"} {
			running := Process{Version: 1, Modules: []string{"front", "vault"}[:1+i/2]}
			s.Machines = append(s.Machines, Machine{Zone: zone, State: MachineUp, CPU: 0.1 * float64(i+1), Processes: []Process{running}})
		}
		for _, pattern := range []string{"/quote", "/book"} {
			took := &RouteTime{Parts: []TimePart{{Kind: InQueue}, {Kind: InStore}}}
			s.Routes = append(s.Routes, Route{Pattern: pattern, Recent: Recent{Outcomes: map[string]uint64{"done": 100}}, Time: took})
		}
		c.change(&s)
		var got []string
		for _, h := range s.Headlines(now) {
			got = append(got, fmt.Sprint(h.Grave, " ", h.Title, " ", h.Text))
		}
		if strings.Join(got, "\n") != c.want {
			t.Errorf("%s: got %q, want %q", name, got, c.want)
		}
	}
}
