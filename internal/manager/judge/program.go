package judge

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/placewell/placewell/internal/base/clock"
	"github.com/placewell/placewell/internal/cluster/control"
)

// This file judges what a program does apart from answering: its crashes, its tasks and its own signals.

const (
	// leastCrashes is the number of crashes, or of a task's failures, that prove a fault.
	leastCrashes = 3
	// calmAfter is how long after a crash or a failure the watch waits for the next.
	calmAfter = 10 * time.Second
	// A signal must have come in nearly every signalPeriod, and may be reported signalLag after its request.
	signalPeriod, signalLag = 5 * time.Second, 2500 * time.Millisecond
)

// crashes counts the watched version's since the cut, and all of the version before's.
type crashes struct {
	on        map[string]deaths
	older     int
	last      clock.Time
	lastWords string
}

type deaths struct{ exits, kills, outsideKills int }

func (c *crashes) note(now clock.Time, was, is Machine) {
	exits, kills := max(is.Exits-was.Exits, 0), max(is.Kills-was.Kills, 0)
	if exits+kills == 0 {
		return
	}
	if c.on == nil {
		c.on = map[string]deaths{}
	}
	d := c.on[is.Name]
	c.on[is.Name] = deaths{d.exits + exits, d.kills + kills, d.outsideKills + max(is.OutsideKills-was.OutsideKills, 0)}
	c.last, c.lastWords = now, cmp.Or(is.Problem, c.lastWords)
}

// crashes blames the version for exits on several machines, since one machine may be at fault. A kill from
// outside never counts. Another program may have used up the memory, so other kills count only if they keep
// happening on most machines. Those that come in overtime do not, since that overtime was a wait for them.
func (c *comparison) crashes() finding {
	seen := c.troubles.crashes
	var exits, exited, kills, killed int
	for _, d := range seen.on {
		exits, exited = exits+d.exits, exited+min(d.exits, 1)
		if own := d.kills - d.outsideKills; own >= 2 {
			kills, killed = kills+own, killed+1
		}
	}
	if 2*killed > len(c.troubles.machines) && (c.decided || seen.last.Sub(c.began) <= c.watch.Length) {
		exits, exited = exits+kills, max(exited, killed)
	}
	f := finding{weight: unexplained, early: true}
	f.text = fmt.Sprintf("its processes crashed %d times on %d machines (%.200s)", exits, exited, cmp.Or(seen.lastWords, "see their logs"))
	switch since := c.now.Sub(seen.last); {
	case exits <= seen.older || since > recheckSpan:
		return finding{}
	case exits >= leastCrashes+2*seen.older && exited >= min(2, len(c.troubles.machines)):
		f.weight = proven
	case since < calmAfter:
		f.weight = suspected
	}
	return f
}

// kills is for those that are too few to blame the version. It may still be running out of memory, which would take
// about as long to fill again. So the watch waits for that, and a second kill on any machine leaves it in doubt.
func (c *comparison) kills() finding {
	seen := c.troubles.crashes
	var all, machines, most int
	for _, d := range seen.on {
		all, machines, most = all+d.kills, machines+min(d.kills, 1), max(most, d.kills)
	}
	f := finding{weight: remarked, text: fmt.Sprintf("%d kills of its processes on %d machines, perhaps for lack of memory", all, machines)}
	switch {
	case all == 0:
		return finding{}
	case most >= 2:
		f.weight = unexplained
	case c.patient(c.now) && c.now.Sub(seen.last) < max(calmAfter, seen.last.Sub(c.began)*3/2):
		f.weight = suspected
	}
	return f
}

// Task is a job, or a module's background work, that has failed in either version.
type Task struct {
	// Name is "job:NAME", "task:NAME" or "background:MODULE".
	Name string
	// Failures counts the watched version's: all of a job's, or those that most replicas of other work have had.
	Failures int
	Cause    string
	// Usual says that it has lately failed under the version before.
	Usual bool
}

type task struct {
	Task
	failed clock.Time
}

func (t *troubles) noteTasks(now clock.Time, tasks []Task) {
	if t.tasks == nil {
		t.tasks = map[string]task{}
	}
	for _, is := range tasks {
		was := t.tasks[is.Name]
		if is.Failures > was.Failures {
			was.failed = now
		}
		is.Usual = is.Usual || was.Usual
		t.tasks[is.Name] = task{is, was.failed}
	}
}

func (t *troubles) usualTasks() []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(t.tasks)), func(name string) bool { return !t.tasks[name].Usual })
}

func (c *comparison) tasks() (findings []finding) {
	for _, name := range slices.Sorted(maps.Keys(c.troubles.tasks)) {
		t := c.troubles.tasks[name]
		f := finding{weight: suspected, subject: name, text: fmt.Sprintf("%.100s has failed %d times (%.200s)", name, t.Failures, t.Cause)}
		switch since := c.now.Sub(t.failed); {
		case t.Usual || t.Failures == 0 || c.exempt(name) || since > recheckSpan || since > calmAfter && t.Failures < leastCrashes:
			continue
		case t.Failures >= leastCrashes && c.conditionsAt(slotOf(t.failed)).faults < 1:
			f.weight = proven
		}
		findings = append(findings, f)
	}
	return findings
}

// signals finds the program's own counts that have fallen by half. Requests that are lost make no
// signals either, so a fall is looked into only if nothing else stands against the version.
func (c *comparison) signals(others []finding) (findings []finding) {
	if slices.ContainsFunc(others, func(f finding) bool { return f.weight > remarked }) {
		return nil
	}
	// A process that is short of CPU reports its signals late.
	work := total(c.green.work.last(recentSlots))
	prompt := ratio(work.Queued, work.Timed) < 5*leastQueue && c.all.Ended.Count[control.Shed] == 0
	for _, name := range slices.Sorted(maps.Keys(c.usual.Work.Signals)) {
		whole, lately := c.signal(name, 0), c.signal(name, slotOf(c.now.Add(-2*signalPeriod)))
		f := finding{weight: suspected, subject: "signal:" + name}
		f.text = fmt.Sprintf("%.100s was counted %.0f times, where version %d would have counted %.0f", f.subject, lately.got, c.watch.Blue, lately.want)
		last := c.signal(name, slotOf(c.now.Add(-signalPeriod)))
		latest := c.signal(name, slotOf(c.now.Add(-signalLag)))
		cleanStart := whole.got > 2*whole.want*ratio(latest.got, latest.want)+3
		switch {
		case c.exempt(f.subject) || last.got >= last.want/2 || min(whole.chance(), lately.chance(), last.chance()) >= unlikely:
			continue
		case c.decided && min(whole.chance(), lately.chance()) < implausible:
			f.weight = proven
		case whole.chance() < implausible && prompt && !cleanStart && c.now.Sub(c.began) >= c.latestSignal()+signalPeriod:
			f.weight = proven
		}
		findings = append(findings, f)
	}
	return findings
}

// latestSignal returns how long after the cut the first signals may come. A request may count one as it ends.
func (c *comparison) latestSignal() time.Duration {
	lag := signalLag
	for _, route := range c.usual.Routes {
		lag = max(lag, time.Duration(latencies(route.All).mean()*float64(time.Second)))
	}
	return lag
}

// signalCount is how often a signal came, and how often it would have under the old version.
type signalCount struct{ got, want float64 }

// signal counts from a slot on. It wants as many as before for each answer, or for each second if that is
// fewer, so that neither a lull nor a flood of other requests looks like a fall.
func (c *comparison) signal(name string, from slot) signalCount {
	before, end := c.usual.Work, slotOf(c.now)+1
	due := total(c.green.work.between(max(from, slotOf(c.began.Add(signalLag))), end))
	return signalCount{
		total(c.green.work.between(from, end)).Signals[name],
		before.Signals[name] * min(ratio(due.Answered, before.Answered), ratio(due.Elapsed, before.Elapsed)),
	}
}

// chance is the Chernoff bound on so low a count, if the true mean is half of what is wanted.
func (s signalCount) chance() float64 {
	mean := s.want / 2
	if s.got >= mean {
		return 1
	}
	return math.Exp(s.got - mean - s.got*math.Log(max(s.got, 1)/mean))
}
