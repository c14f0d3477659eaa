package later

import (
	"fmt"
	"slices"
	"strings"
	"time"
)

// The rules.
const (
	Lost      = "a stored task runs to its end or is reported"
	Phantom   = "a task that was not stored does not run"
	Early     = "no task starts before its time"
	Repeated  = "a task is repeated only if the program asks for that"
	Effects   = "a task's writes are made as often as its options say"
	Identity  = "each task has one ID of its own"
	Versions  = "an attempt runs on one version, which no earlier answer has replaced"
	Held      = "a restored task waits for the operator"
	Needless  = "no task gives up without a fault or an error"
	Scheduled = "a schedule sends each of its times"
)

type checker struct {
	*History
	found map[string][]string
	// answered has the time of each version's first answer.
	answered map[uint64]time.Time
}

// Check returns the violations of each rule.
func Check(h *History) map[string][]string {
	c := checker{h, map[string][]string{}, map[uint64]time.Time{}}
	for _, s := range h.Sends {
		if first, ok := c.answered[s.Version]; !ok || s.End.Before(first) {
			c.answered[s.Version] = s.End
		}
	}
	events, owners := map[string][]Event{}, map[string]string{}
	for _, e := range h.Events {
		events[e.ID] = append(events[e.ID], e)
		owner, taken := owners[e.TaskID]
		c.require(Identity, e.TaskID == events[e.ID][0].TaskID && (!taken || owner == e.ID), e)
		owners[e.TaskID] = e.ID
	}
	for _, s := range h.Sends {
		c.checkStarts(s, events[s.ID])
		c.checkEnd(s, events[s.ID])
	}
	c.checkSchedule(events)
	return c.found
}

func (c *checker) require(rule string, holds bool, evidence ...any) {
	if !holds {
		c.found[rule] = append(c.found[rule], fmt.Sprintf("%+v", evidence))
	}
}

// generation counts the restores that came before a version.
func (c *checker) generation(version uint64) (n int) {
	for n < len(c.Restores) && c.Restores[n].Floor < version {
		n++
	}
	return n
}

func (c *checker) checkStarts(s Send, events []Event) {
	type attempt struct{ generation, number int }
	started := map[attempt]bool{}
	for _, e := range events {
		if e.Callee != 0 {
			c.require(Versions, e.Callee == e.Version, e)
			continue
		}
		a := attempt{c.generation(e.Version), e.Attempt}
		c.require(Repeated, !started[a] && (e.Attempt == 1 || s.Kind == Retried || s.Kind == AtomicRetried), s, events)
		started[a] = true
		c.require(Early, !e.Time.Before(s.Due), s, e)
		c.require(Versions, e.Version >= s.Version, s, e)
		for version, first := range c.answered {
			c.require(Versions, version <= e.Version || first.After(s.Due), s, e, version, first)
		}
		if a.generation > 0 {
			r := c.Restores[a.generation-1]
			c.require(Held, s.End.After(r.Start) || e.Time.After(r.Resumed), s, e, r)
		}
	}
}

func (c *checker) checkEnd(s Send, events []Event) {
	record := c.Records[s.ID]
	cause, gaveUp := c.GaveUp[s.ID]
	require := func(rule string, holds bool) { c.require(rule, holds, s, record, cause, events) }
	mayBeUndone := slices.ContainsFunc(c.Restores, func(r Restore) bool { return s.End.After(r.Safe) && s.Start.Before(r.End) })
	ended := slices.ContainsFunc(events, func(e Event) bool { return e.Callee != 0 })
	if record.Sent || s.Verdict == Stored && !mayBeUndone {
		require(Lost, gaveUp || ended && record.Effects > 0)
	}
	if s.Verdict == NotStored || s.Way != Alone && !record.Sent {
		require(Phantom, record == Record{} && !gaveUp && (len(events) == 0 || mayBeUndone && s.Verdict != NotStored))
	}
	require(Effects, record.Effects <= 1 || s.Kind == Retried)
	if gaveUp {
		require(Effects, record.Effects == 0 || s.Kind != Atomic && s.Kind != AtomicRetried)
		require(Needless, s.Kind != Retried && s.Kind != AtomicRetried && (s.FailFirst || !c.Faultless))
	}
}

// checkSchedule takes each minute from the first Tick to the last for an order. No outage may last a minute.
func (c *checker) checkSchedule(events map[string][]Event) {
	var times []time.Time
	for id, of := range events {
		if strings.HasPrefix(of[0].TaskID, Tick) {
			due, err := time.Parse(time.RFC3339, id)
			c.require(Scheduled, err == nil && due.Second() == 0, of)
			c.checkStarts(Send{Order: Order{Kind: Tick, Due: due}, End: due}, of)
			times = append(times, due)
		}
	}
	slices.SortFunc(times, time.Time.Compare)
	for i := 1; i < len(times); i++ {
		next := times[i-1].Add(time.Minute)
		_, gaveUp := c.GaveUp[next.Format(time.RFC3339)]
		undone := slices.ContainsFunc(c.Restores, func(r Restore) bool { return next.After(r.Safe) && next.Before(r.End) })
		c.require(Scheduled, times[i].Equal(next) || gaveUp || undone, next)
	}
}
