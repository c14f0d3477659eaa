package fleet

import (
	"encoding/json"
	"errors"
	"fmt"

	"github.com/placewell/placewell/internal/trial/workload"
)

// The values of Scenario.Name.
const (
	// Steady has no events.
	Steady = "steady"
	// Rollout has one good rollout.
	Rollout = "rollout"
	// Full has a good rollout, a bad release, and a rollout in which machines and the leading manager are struck.
	Full = "full"
	// Tail has five faults in turn, each of one member, through two rollouts.
	Tail = "tail"
	// In these the leading manager's zone is struck in a rollout, and later returns. It is
	// killed, cut off silently from the clients too, or made to lose 2% of its packets.
	ZoneKill = "zone-kill"
	ZoneCut  = "zone-cut"
	ZoneLoss = "zone-loss"
)

// Each of Tail's faults lasts tailFaultS, and the next comes once its aftermath has been measured.
const (
	tailFaultS = 7
	tailEveryS = 13
)

// A zone is struck zoneAfterS into the rollout, for zoneFaultS, and the traffic goes on for zoneReturnS after that.
const (
	zoneAfterS  = 5
	zoneFaultS  = 60
	zoneReturnS = 30
)

// Scenario replaces a workload's phases and events. It keeps the program and the first mix.
type Scenario struct {
	Name string
	// Load is a share of the workload's peak.
	Load float64
	// Ramp warms a cold cluster up, in steps such as "30:0.15": that many seconds, at that share of Load.
	Ramp []string
	// SteadyS is the time at that load before the first event, and RolloutS the time given to each deploy.
	SteadyS, RolloutS float64
	// Before is how many plain rollouts come ahead of the scenario's own events.
	Before int
}

type event map[string]any

func rollout(at float64) event { return event{"at_s": at, "do": workload.Rollout} }

// apply returns the text of the workload with this scenario.
func (s Scenario) apply(file []byte) ([]byte, error) {
	w, err := workload.Parse(file)
	if err != nil {
		return nil, err
	}
	if !(s.Load > 0 && s.SteadyS >= 1 && s.RolloutS >= 1 && s.Before >= 0) {
		return nil, errors.New("--load must be above 0, --steady and --rollout at least 1, and --rollouts-before at least 0")
	}
	start, ramp := s.SteadyS, make([]workload.Phase, len(s.Ramp))
	for i, step := range s.Ramp {
		p := &ramp[i]
		if _, err := fmt.Sscanf(step+"\n", "%g:%g\n", &p.Seconds, &p.Load); err != nil || !(p.Seconds > 0 && p.Load >= 0) {
			return nil, fmt.Errorf("--ramp has %q, but each step must be SECONDS:SHARE, such as 30:0.15", step)
		}
		start += p.Seconds
	}
	var events []event
	for i := range s.Before {
		events = append(events, rollout(start+float64(i)*s.RolloutS))
	}
	before := float64(s.Before) * s.RolloutS
	own, seconds, err := s.events(start + before)
	if err != nil {
		return nil, err
	}
	events, seconds = append(events, own...), before+seconds
	traffic, first := w.Traffic, w.Traffic.Phases[0]
	traffic.Phases = nil
	for _, p := range append(ramp, workload.Phase{Seconds: s.SteadyS + seconds, Load: 1}) {
		first.Seconds, first.Load = p.Seconds, p.Load*s.Load
		traffic.Phases = append(traffic.Phases, first)
	}
	var all map[string]any
	if err := json.Unmarshal(w.Text, &all); err != nil {
		return nil, err
	}
	all["traffic"], all["events"] = traffic, events
	return json.Marshal(all)
}

// events returns those from start on, and how long the traffic lasts after start.
func (s Scenario) events(start float64) (events []event, seconds float64, err error) {
	strike := func(at float64, do, target string, lasting any) event {
		return event{"at_s": at, "do": do, "target": target, "for_s": lasting}
	}
	switch s.Name {
	case Steady:
		return nil, 0, nil
	case Rollout:
		return []event{rollout(start)}, s.RolloutS, nil
	case Full:
		last := start + 2*s.RolloutS
		return []event{
			rollout(start),
			{"at_s": start + s.RolloutS, "do": workload.BadRelease, "percent": 10},
			rollout(last),
			strike(last+10, workload.Kill, "machines:1%", nil),
			strike(last+10, workload.Partition, "machines:1%", 20),
			strike(last+15, workload.Kill, workload.Leader, 20),
		}, 2*s.RolloutS + max(s.RolloutS, 45), nil
	case Tail:
		events = []event{rollout(start), rollout(start + 2.5*tailEveryS)}
		for i, f := range [][2]string{
			{workload.Pause, "machines:1"}, {workload.Slow, "machines:1"}, {workload.Loss, "machines:1"},
			{workload.Pause, workload.StoreLeader}, {workload.Kill, "machines:1"},
		} {
			events = append(events, strike(start+2+float64(i)*tailEveryS, f[0], f[1], tailFaultS))
		}
		return events, max(s.RolloutS, 5*tailEveryS+5), nil
	case ZoneKill, ZoneCut, ZoneLoss:
		blow := strike(start+zoneAfterS, workload.Kill, workload.LeaderZone, zoneFaultS)
		if s.Name != ZoneKill {
			blow["do"], blow["percent"] = workload.Loss, map[string]int{ZoneCut: 100, ZoneLoss: 2}[s.Name]
		}
		return []event{rollout(start), blow}, max(s.RolloutS, zoneAfterS+zoneFaultS+zoneReturnS), nil
	}
	return nil, 0, fmt.Errorf("--scenario is %q, but must be %s, %s, %s, %s, %s, %s or %s", s.Name, Steady, Rollout, Full, Tail, ZoneKill, ZoneCut, ZoneLoss)
}
