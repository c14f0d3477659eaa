package judge

import (
	"cmp"
	"slices"
	"time"

	"github.com/placewell/placewell/internal/base/clock"
	"github.com/placewell/placewell/internal/cluster/control"
)

const (
	// A fault fails requests from up to noticeTime before it is seen until settleTime after.
	noticeTime, settleTime = 2 * time.Second, 2 * time.Second
	// reach is how many times its share of the fleet's requests one machine can fail, since a
	// request visits several.
	reach = 10
	// A fleet is upset if the machines that are up change by one part in upsetParts, and by leastUpset, as when a zone is lost or returns.
	upsetParts, leastUpset = 4, 2
	// Requests are congested if they wait twice as long in queues as before, and leastQueue seconds more.
	// At a wait of fullQueue, nearly all of them may time out.
	leastQueue, fullQueue = 0.01, 0.25
	// longestTurn is how long a gateway may keep a request waiting for its turn.
	longestTurn = 4 * time.Second
	// saturated is the busy share of cores that have no time to spare.
	saturated = 0.85
)

// Fleet is the state of the machines, as it concerns the version that is watched.
type Fleet struct {
	Machines []Machine
	Tasks    []Task
	// Grown holds the bytes that each process has kept since its modules opened, if they are many. OlderGrown is their sum for the version before.
	Grown      map[control.Incarnation]int64
	OlderGrown int64
	// Outage says that the store is in trouble.
	Outage bool
	// Missing says that some module runs on no machine that is up.
	Missing bool
}

// Machine is one of a Fleet.
type Machine struct {
	Name string
	Up   bool
	// Suspected says that another machine finds it silent.
	Suspected bool
	// Exits counts the version's processes that ended with an error, and Kills those that a signal ended.
	Exits, Kills int
	// OutsideKills counts the Kills that are known to be neither the node's nor for lack of memory.
	OutsideKills int
	// OlderExits is Exits for the version before.
	OlderExits int
	// Problem is the cause of the latest crash, if that is known.
	Problem string
}

// troubles remembers what befell the fleet during a watch. A machine that stays down is no trouble,
// since it gets no work, unless its loss was part of an upset.
type troubles struct {
	// machines holds those that have been up.
	machines map[string]Machine
	events   []trouble
	crashes  crashes
	growth   growth
	tasks    map[string]task
	// members names the machines that the fleet had at first, up or down, and up is how many of those have been up at once.
	// One that joins later upsets nothing, since no shard or module has been missing it.
	members map[string]bool
	up      Range
	// size is how many members the watch's first leader knew. A successor cannot tell them from those that have joined.
	size int
}

// Range holds the least and the most of some counts, or zeros if there has been none.
type Range struct{ Least, Most int }

func (r Range) with(n int) Range {
	if r == (Range{}) {
		return Range{n, n}
	}
	return Range{min(r.Least, n), max(r.Most, n)}
}

// upset reports whether the fleet has lost or regained many machines. Its modules and its shards' leads then move, and the
// store is short of replicas. That can fail requests for longer than a watch lasts, and the leader learns of it late.
func (t *troubles) upset() bool {
	change := t.up.Most - t.up.Least
	return change >= leastUpset && upsetParts*change >= t.up.Most
}

// trouble lasted from one time to another. With no machine, it concerned them all.
type trouble struct {
	machine string
	// noStore says that the machine could not reach the store. Calls go on coming to it, so it may fail them all.
	noStore  bool
	from, to clock.Time
}

// covers reports whether the trouble may have failed the requests of a slot.
func (e trouble) covers(s slot) bool {
	return s >= slotOf(e.from.Add(-noticeTime)) && s <= slotOf(e.to.Add(settleTime))
}

// lostStore reports whether some machine was without the store in a slot.
func (t *troubles) lostStore(s slot) bool {
	return slices.ContainsFunc(t.events, func(e trouble) bool { return e.noStore && e.covers(s) })
}

// struck reports whether the machines without the store were enough to fail all of a slot's requests.
func (t *troubles) struck(s slot) bool {
	without := 0
	for _, e := range t.events {
		if e.noStore && e.covers(s) {
			without++
		}
	}
	return reach*without >= max(len(t.machines), 1)
}

func (t *troubles) observe(now clock.Time, fleet Fleet, serving bool) {
	first := t.machines == nil
	if first {
		t.machines, t.members = map[string]Machine{}, map[string]bool{}
	}
	older, membersUp := 0, 0
	for _, m := range fleet.Machines {
		if first {
			t.members[m.Name] = true
		}
		if m.Up && t.members[m.Name] {
			membersUp++
		}
		was, known := t.machines[m.Name]
		if !known && !m.Up {
			continue
		}
		// Crashes before the cut did not keep the version from being ready.
		if known && serving {
			t.crashes.note(now, was, m)
		}
		// A machine on which the version crashes falls silent for that reason.
		if t.crashes.on[m.Name].exits == 0 && (m.Up && m.Suspected || !first && (m.Up != was.Up || m.Kills > was.Kills)) {
			t.note(trouble{machine: m.Name, from: now, to: now})
		}
		t.machines[m.Name], older = m, older+m.OlderExits
	}
	t.crashes.older, t.growth.older = max(t.crashes.older, older), max(t.growth.older, fleet.OlderGrown)
	t.growth.note(now, fleet.Grown)
	t.noteTasks(now, fleet.Tasks)
	// A module is missing through no fault of the version's only if its machines are down. If all
	// seem so, it is the leader that is cut off.
	up := len(t.machines) - t.down()
	if fleet.Outage || serving && fleet.Missing && up > 0 && up < len(fleet.Machines) {
		t.note(trouble{from: now, to: now})
	}
	t.size = cmp.Or(t.size, len(t.members))
	t.up = t.up.with(min(membersUp, t.size))
	if first { // a new leader cannot know for how long they have lasted
		for i := range t.events {
			t.events[i].from = 0
		}
	}
}

func (t *troubles) down() (n int) {
	for _, m := range t.machines {
		if !m.Up {
			n++
		}
	}
	return n
}

func (t *troubles) note(next trouble) {
	for i, e := range slices.Backward(t.events) {
		if e.machine == next.machine && next.from.Sub(e.to) < noticeTime+settleTime {
			t.events[i].to, t.events[i].noStore = next.to, e.noStore || next.noStore
			return
		}
	}
	t.events = append(t.events, next)
}

// conditions are those that the requests of one slot met, whatever their version's code.
type conditions struct {
	// faults is the share of requests that troubles may have failed, and noStore the share of machines without the store.
	faults, noStore float64
	// queued is the mean wait in queues, in seconds. If that is far more than before, and the version's own
	// need for CPU is not the reason, they were congested, and a share of them may have been timeouts.
	queued, timeouts float64
	congested        bool
	// starved says that the congestion came from a shortage of CPU, which other programs or more requests had caused.
	starved bool
	// costly says that the version needs far more CPU than the one before.
	costly bool
}

func (c *comparison) conditionsAt(s slot) conditions {
	now, known := c.conditions[s]
	if known {
		return now
	}
	struck, most := 0.0, nearlyAll
	for _, e := range c.troubles.events {
		switch {
		case !e.covers(s):
		case e.machine == "":
			now.faults = 1
		default:
			share := 1 / float64(max(len(c.troubles.machines), 1))
			struck += share
			if e.noStore {
				now.noStore, most = now.noStore+share, 1
			}
		}
	}
	if c.troubles.upset() && !c.decided {
		struck = 1
	}
	now.faults = max(now.faults, min(reach*struck, most))

	var queued, timed, busy, elapsed float64
	for _, each := range c.green.work.between(s, s+slotsIn(3*time.Second)) {
		w := &each.value
		queued, timed, busy, elapsed = queued+w.Queued, timed+w.Timed, busy+w.Busy, elapsed+w.Elapsed
	}
	now.queued, now.costly = ratio(queued, timed), c.costly
	if c.congests(now.queued) {
		now.congested, now.timeouts = true, min(now.queued/fullQueue, nearlyAll)
		now.starved = ratio(busy, elapsed) > saturated && c.frugal
	}
	c.conditions[s] = now
	return now
}

// congests reports whether a mean wait in queues is congestion, of which the version is not the cause.
func (c *comparison) congests(queued float64) bool {
	return queued > min(2*ratio(c.usual.Work.Queued, c.usual.Work.Timed)+leastQueue, fullQueue/2) && !c.costly
}

// cost compares the CPU that green has lately used with blue's. Both are the nodes' own, and leave out the rest
// of the host. A version that is starved uses no more in all, and one that is overloaded no more for each request.
func (c *comparison) cost(lately Work) (costly, frugal bool) {
	before, begun := c.usual.Work, lately.Ran
	for _, machine := range c.green.waiting {
		for _, w := range machine.cohorts {
			begun += float64(w.count)
		}
	}
	inAll := ratio(ratio(lately.CPU, lately.Elapsed), ratio(before.CPU, before.Elapsed))
	forEach := ratio(ratio(lately.CPU, begun), ratio(before.CPU, before.Ran))
	return inAll > 1.1 && forEach > 2.5, inAll < 1.1 || forEach < 1.5
}
