//go:build scenarios

package scenario

import (
	"context"
	"encoding/json"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/trial/local"
	"github.com/placewell/placewell/internal/trial/operator"
)

const (
	// eventGap is the time between the two events of a pair. It is shorter than a lease, so that they overlap.
	eventGap = 3 * time.Second
	// returnWithin is how soon after the second event service must be back, and provenFor how long it must then last.
	returnWithin, provenFor = 20 * time.Second, 3 * time.Second
)

// exactAdvice matches a whole command, or the advice for members that all run but are cut apart.
var exactAdvice = regexp.MustCompile("`placewell recover [\\d.: ]+ --accept-data-loss`|check that they can reach one another")

// An event is an ordinary fault, or a deploy.
type event struct {
	name   string
	strike func(*struckFleet)
	// losesZone says that a zone stays away, and rebootsAll that every host loses its memory.
	losesZone, rebootsAll bool
}

func ordinaryEvents() []event {
	events := []event{
		{name: "zone killed", strike: func(f *struckFleet) { f.switchOff(f.leadingZone()...) }, losesZone: true},
		{name: "zone cut off", strike: func(f *struckFleet) { f.cutOff(f.leadingZone()...) }, losesZone: true},
		{name: "power cut", strike: (*struckFleet).cutPower, rebootsAll: true},
		{name: "node lost", strike: func(f *struckFleet) { f.switchOff(f.present(f.Machines)[0]) }},
		{name: "deploy", strike: (*struckFleet).beginDeploy},
	}
	for _, victim := range []struct {
		name   string
		choose func(*struckFleet) *local.Member
	}{
		{"leading manager", func(f *struckFleet) *local.Member { return f.inState(f.Managers, "leader") }},
		{"following manager", func(f *struckFleet) *local.Member { return f.inState(f.Managers, "follower") }},
		{"shard's leader", func(f *struckFleet) *local.Member { return f.inState(f.Shards[0], "leader") }},
		{"shard's follower", func(f *struckFleet) *local.Member { return f.inState(f.Shards[0], "follower") }},
		{"node", func(f *struckFleet) *local.Member { return f.present(f.Machines)[0] }},
	} {
		events = append(events,
			event{name: "crash of " + victim.name, strike: func(f *struckFleet) { f.restart(victim.choose(f), false) }},
			event{name: "restart of " + victim.name, strike: func(f *struckFleet) { f.restart(victim.choose(f), true) }})
	}
	return events
}

// Each ordered pair of events strikes a cluster of three zones, with the default lease and no spares.
func TestServiceReturnsAfterEachPairOfOrdinaryEvents(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes half an hour")
	}
	for _, first := range ordinaryEvents() {
		for _, second := range ordinaryEvents() {
			t.Run(first.name+", "+second.name, func(t *testing.T) {
				t.Parallel()
				strikeTwice(t, first, second)
			})
		}
	}
}

func strikeTwice(t *testing.T, first, second event) {
	f := &struckFleet{rig: newRig(t, local.Options{Managers: 3, Machines: 6, Zones: 3})}
	load := f.startLoad()
	f.noteStates()
	first.strike(f)
	time.Sleep(eventGap)
	f.noteStates()
	second.strike(f)
	struck := time.Now()
	time.Sleep(returnWithin + provenFor)
	attempts := load()

	var lastFailure attempt
	for _, a := range attempts {
		if a.outcome != "done" && !slices.Contains(f.away, a.gateway) && a.sent.After(lastFailure.sent) {
			lastFailure = a
		}
	}
	outage := max(lastFailure.sent.Sub(struck), 0)
	// Most of a group has then rebooted or gone while a member stays away, and that member may hold the only copy of a commit.
	excused := first.losesZone && second.losesZone || first.losesZone && second.rebootsAll || first.rebootsAll && second.losesZone
	switch {
	case outage <= returnWithin:
		t.Logf("service returned after %.1f s", outage.Seconds())
		f.checkCounts(attempts)
		f.deploys.Wait()
	case excused:
		if said, err := f.run("status"); !exactAdvice.MatchString(fmt.Sprint(string(said), err)) {
			t.Errorf("an operator is needed, and status does not say what to do:\n%s%v", said, err)
		}
	default:
		said, err := f.run("status")
		t.Errorf("%.1f s after the second event, %s gave %+v\n%s%v", outage.Seconds(), lastFailure.gateway.Name, lastFailure.reply, said, err)
	}
}

// struckFleet is a cluster that events strike.
type struckFleet struct {
	*rig
	// away holds the members that are off or cut off for good.
	away []*local.Member
	// states has each replica's, by address, as of the last status that a leader gave.
	states  map[string]string
	deploys sync.WaitGroup
}

// noteStates keeps the earlier states if no manager leads, so that no event waits for the cluster to recover.
func (f *struckFleet) noteStates() {
	ctx, cancel := context.WithTimeout(f.t.Context(), time.Second)
	defer cancel()
	var s operator.Status
	if said, err := f.Run(ctx, "status", "--json"); err != nil || json.Unmarshal(said, &s) != nil {
		return
	}
	f.states = map[string]string{}
	for _, r := range slices.Concat(append(s.Shards, s.Managers)...) {
		f.states[r.Address] = r.State
	}
}

func (f *struckFleet) present(members []*local.Member) []*local.Member {
	return except(members, f.away)
}

func except(members, left []*local.Member) []*local.Member {
	return slices.DeleteFunc(slices.Clone(members), func(m *local.Member) bool { return slices.Contains(left, m) })
}

// inState returns a member of a group that has the state, or else any that is present.
func (f *struckFleet) inState(group []*local.Member, state string) *local.Member {
	group = f.present(group)
	return group[max(0, slices.IndexFunc(group, func(m *local.Member) bool { return f.states[m.Address] == state }))]
}

// leadingZone returns the members in the zone of the leading manager.
func (f *struckFleet) leadingZone() []*local.Member {
	zone := f.inState(f.Managers, "leader").Zone
	return slices.DeleteFunc(f.present(f.Members()), func(m *local.Member) bool { return m.Zone != zone })
}

// cutOff leaves the members running, and drops all packets between them and the others.
func (f *struckFleet) cutOff(members ...*local.Member) {
	heal := must.Have(network.Cut(ips(members...), ips(except(f.Members(), members)...)))(f.t)
	f.t.Cleanup(func() { must.Pass(f.t, heal()) })
	f.away = append(f.away, members...)
}

// switchOff ends the members for good. The others hear nothing from them, not even a reset.
func (f *struckFleet) switchOff(members ...*local.Member) {
	f.cutOff(members...)
	for _, m := range members {
		m.Kill()
	}
}

func (f *struckFleet) cutPower() {
	members := f.present(f.Members())
	for _, m := range members {
		m.Pause()
	}
	for _, m := range members {
		m.Kill()
	}
	for _, m := range members {
		must.Pass(f.t, m.Start())
	}
}

func (f *struckFleet) restart(m *local.Member, clean bool) {
	if clean {
		must.Pass(f.t, m.Stop())
	}
	m.Crash()
	must.Pass(f.t, m.Start())
}

// beginDeploy starts a deploy, whose command may fail, since it may lose the manager that it talks to.
func (f *struckFleet) beginDeploy() {
	f.deploys.Go(func() {
		if err := f.deploy(f.binary("old")); err != nil {
			f.t.Log("the deploy said:", err)
		}
	})
	f.t.Cleanup(f.deploys.Wait)
}

// An attempt is one keyed request that adds 1 to its gateway's counter.
type attempt struct {
	gateway *local.Member
	sent    time.Time
	reply
}

// startLoad sends each gateway five requests a second, whether or not the earlier ones have been answered.
// The result stops that, and returns all the attempts once they have ended.
func (f *struckFleet) startLoad() (stop func() []attempt) {
	var (
		mu       sync.Mutex
		attempts []attempt
		senders  sync.WaitGroup
	)
	ctx, cancel := context.WithCancel(f.t.Context())
	senders.Go(func() {
		for round := 0; ctx.Err() == nil; round++ {
			for _, m := range f.Machines {
				senders.Go(func() {
					a := attempt{gateway: m, sent: time.Now()}
					a.reply = send(m.Gateway+"/add/"+m.Name+"/1", "Idempotency-Key", fmt.Sprint(m.Name, "-", round))
					mu.Lock()
					defer mu.Unlock()
					attempts = append(attempts, a)
				})
			}
			time.Sleep(200 * time.Millisecond)
		}
	})
	stop = func() []attempt { cancel(); senders.Wait(); return attempts }
	f.t.Cleanup(func() { stop() })
	return stop
}

// checkCounts requires that no two answers gave one counter the same value, and that the counters have every
// addition that was confirmed and none that was refused.
func (f *struckFleet) checkCounts(attempts []attempt) {
	for _, m := range f.Machines {
		confirmed, possible := map[string]bool{}, 0
		for _, a := range attempts {
			if a.gateway != m || a.outcome == "refused" {
				continue
			}
			if possible++; a.outcome == "done" {
				if confirmed[a.body] {
					f.t.Errorf("two additions took the counter of %s to %s", m.Name, a.body)
				}
				confirmed[a.body] = true
			}
		}
		got := send(f.present(f.Machines)[0].Gateway + "/add/" + m.Name + "/0")
		if count, err := strconv.Atoi(got.body); err != nil || count < len(confirmed) || count > possible {
			f.t.Errorf("after %d to %d additions, the counter of %s gave %+v", len(confirmed), possible, m.Name, got)
		}
	}
}
