package manager

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/cluster/notice"
	"github.com/placewell/placewell/internal/manager/fleet"
	"github.com/placewell/placewell/internal/manager/judge"
	"github.com/placewell/placewell/internal/manager/mirroring"
)

// This file puts what nodes and operators say in the judge's terms.

const (
	// failedLately is how long a task's failure under the old version shows that it is not the new one's.
	failedLately = 2 * time.Minute
	// maxExempt bounds the changes that a deploy may name.
	maxExempt = 100
)

// checkExempt refuses a change that names nothing, since the route that was meant would be guarded without a word.
func (r *leaderState) checkExempt(names []string, program control.Program) error {
	if len(names) == 0 {
		return nil
	}
	routes := program.Routes
	_, placers := r.running()
	for _, p := range placers {
		routes = slices.Concat(routes, p.release.Program.Routes)
	}
	if len(names) > maxExempt {
		return fmt.Errorf("a deploy may expect at most %d changes", maxExempt)
	}
	for _, name := range names {
		kind, rest, _ := strings.Cut(name, ":")
		pattern, _ := mirroring.SplitExpected(name)
		known := name == "memory" || control.IsField(name) || rest != "" && (kind == "signal" || kind == "job" || kind == "task") ||
			kind == "background" && slices.ContainsFunc(program.Modules, func(m control.Module) bool { return m.Name == rest }) ||
			slices.ContainsFunc(routes, func(route control.Route) bool { return judge.SameRoute(route.Pattern, pattern) })
		if !known || len(name) > maxNote {
			return fmt.Errorf("cannot expect a change in %.100q: give the whole pattern of a route of this version or of the one that serves, "+
				"a field that a dropped deploy has named, memory, or signal:NAME, job:NAME, task:NAME or background:MODULE", name)
		}
	}
	return nil
}

// ofRunningVersions returns the profiles of the versions that have a placer.
func ofRunningVersions(profiles []control.Profile, placers []*placer) (known []control.Profile) {
	for _, profile := range profiles {
		if slices.ContainsFunc(placers, func(p *placer) bool { return p.release.Version == profile.Version }) {
			known = append(known, profile)
		}
	}
	return known
}

// observeFleet describes the machines as they concern a release.
func observeFleet(nodes []fleet.Node, older control.Version, watched *control.Release) (seen judge.Fleet) {
	suspected := map[string]bool{}
	for _, n := range nodes {
		for _, name := range n.Silent {
			suspected[name] = suspected[name] || n.Up
		}
	}
	replicas := map[string]int{}
	seen.Grown = map[control.Incarnation]int64{}
	var before, now []notice.Notice
	for _, n := range nodes {
		m := judge.Machine{Name: n.Machine.Name, Up: n.Up, Suspected: suspected[n.Machine.Name]}
		for _, p := range n.Find(older).Processes {
			m.OlderExits, before = m.OlderExits+p.Exits, append(before, p.Notices...)
			seen.OlderGrown += p.Grown
		}
		for _, p := range n.Find(watched.Version).Processes {
			m.Exits, m.Kills = m.Exits+p.Exits, m.Kills+p.Crashes-p.Exits-p.FailedStarts
			m.OutsideKills += p.OutsideKills
			if p.Grown > 0 {
				seen.Grown[p.Incarnation] = p.Grown
			}
			m.Problem, now = cmp.Or(p.Problem, m.Problem), append(now, p.Notices...)
			for _, running := range p.Running {
				if m.Up {
					replicas[watched.Program.ModuleName(running.Module)]++
				}
			}
		}
		seen.Machines = append(seen.Machines, m)
	}
	seen.Missing = slices.ContainsFunc(watched.Program.Modules, func(m control.Module) bool { return replicas[m.Name] == 0 })
	seen.Tasks = observeTasks(before, now, replicas)
	return seen
}

// observeTasks adds up the processes' notices of failures, under the old version and the new. Background work and
// a kind of task count by their median replica, so that neither one sick machine nor one failure on each of many is a fault.
func observeTasks(before, now []notice.Notice, replicas map[string]int) (tasks []judge.Task) {
	nameOf := func(n notice.Notice) string {
		switch {
		case n.Kind == notice.TaskFailing:
			return "task:" + n.Job
		case n.Job != "":
			return "job:" + n.Job
		}
		return "background:" + n.Module
	}
	for _, n := range before {
		if n.CountsFailures() && time.Since(n.Since) < failedLately {
			tasks = append(tasks, judge.Task{Name: nameOf(n), Usual: true})
		}
	}
	byTask := map[string][]notice.Notice{}
	for _, n := range now {
		if n.CountsFailures() {
			byTask[nameOf(n)] = append(byTask[nameOf(n)], n)
		}
	}
	for name, restarts := range byTask {
		slices.SortFunc(restarts, func(a, b notice.Notice) int { return cmp.Compare(b.Times, a.Times) })
		task := judge.Task{Name: name, Cause: restarts[0].Text}
		for i, n := range restarts {
			if strings.HasPrefix(name, "job:") || i == replicas[n.Module]/2 {
				task.Failures += int(n.Times)
			}
		}
		tasks = append(tasks, task)
	}
	return tasks
}
