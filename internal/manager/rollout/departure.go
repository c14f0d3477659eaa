package rollout

import (
	"cmp"
	"slices"

	"github.com/placewell/placewell/internal/base/clock"
	"github.com/placewell/placewell/internal/cluster/control"
)

// In an incident several versions drain at once. One that has finished its own requests does not wait for the others: it departs, and
// takes the steps of a retirement by itself. It settles, is told to exit, has its time to close, and then loses its lease and its writes.
// The floors cannot say that while an older version stays, so grants and shards name the version until the floors have passed it.

// A Departure is a version that has been told to exit by itself.
type Departure struct {
	Version control.Version
	// Bad is that of its build. Fenced is set once every shard refuses its writes.
	Bad, Fenced bool `cbor:",omitempty"`
}

// Settlers returns those of a state's versions whose processes should say when they are quiet.
func (d *Driver) Settlers(state *State) (versions []control.Version) {
	for _, v := range state.leaving() {
		if v.Version <= d.Settling() || d.idleSince[v.Version] != 0 {
			versions = append(versions, v.Version)
		}
	}
	return versions
}

// departing returns the state in which one more version has departed, or nil. Unless some have requests, only a bad one needs to.
func (d *Driver) departing(now clock.Time, someBusy bool) *State {
	leaving := d.state.leaving()
	for _, v := range leaving {
		alone := len(leaving) == 1 && (!someBusy || d.state.Serving.Adopted == 0)
		if alone || v.Build.Origin == 0 || !someBusy && !v.Build.Bad {
			continue
		}
		if len(d.Leases.DrainingAlone(now, v.Version, v.Build.Timeout)) == 0 && (v.Build.Bad || d.hasSettled(now, v.Version)) {
			return d.state.depart(v)
		}
	}
	return nil
}

func (d *Driver) hasSettled(now clock.Time, version control.Version) bool {
	switch since := d.idleSince[version]; {
	case since == 0:
		d.idleSince[version] = now
	case now.Sub(since) >= settleTime:
		return true
	case len(d.Leases.WorkingAlone(now, version)) > 0:
		return false
	case !d.Leases.Stirred():
		return true
	}
	d.Leases.AskAgain()
	return false
}

// fenceDeparted adds to an action the next step of a departed version that has closed, or has had its time to.
func (d *Driver) fenceDeparted(now clock.Time, facts Facts, action Action) Action {
	s := d.state
	for i, v := range s.Departed {
		allowed := s.Lease
		if !v.Bad {
			allowed = s.closeTime()
		}
		d.departedSince[v.Version] = cmp.Or(d.departedSince[v.Version], now)
		if v.Fenced || now.Sub(d.departedSince[v.Version]) < allowed && len(d.Leases.ClosingAlone(now, v.Version)) > 0 {
			continue
		}
		d.Leases.End(v.Version)
		action.Fence = append(action.Fence, v.Version)
		if slices.Contains(facts.Fenced, v.Version) && action.Commit == nil && !d.scheduled {
			action.Commit = s.edit(0, func(s *State, _ *Rollout) {
				s.Departed = slices.Clone(s.Departed)
				s.Departed[i].Fenced = true
			})
		}
	}
	return action
}

// noteDepartures brings the leases and the driver's own notes up to date with the state.
func (d *Driver) noteDepartures() {
	for _, v := range d.state.Departed {
		if v.Bad {
			d.Leases.Hurry(v.Version)
		}
		if v.Fenced {
			d.Leases.End(v.Version)
		}
	}
	if d.state.Blue.Version == 0 {
		clear(d.idleSince)
		clear(d.departedSince)
	}
}

// unfenced returns a departed version that the floors must not pass yet, or 0.
func (s *State) unfenced() control.Version {
	if i := slices.IndexFunc(s.Departed, func(v Departure) bool { return !v.Fenced && !v.Bad }); i >= 0 {
		return s.Departed[i].Version
	}
	return 0
}

// depart takes a leaving version out of the orders. The latest of the rest is then blue. If there
// is none, blue stands for the requests of the adopted version, which has no processes of its own.
func (s *State) depart(v Running) *State {
	return s.edit(0, func(s *State, _ *Rollout) {
		leaving := s.leaving()
		s.Closing = cmp.Or(s.Closing, s.Floor)
		rest := slices.DeleteFunc(leaving, func(other Running) bool { return other.Version == v.Version })
		if len(rest) == 0 {
			rest = []Running{{Version: s.Serving.Adopted, Build: Build{Timeout: s.Serving.Build.Timeout}}}
		}
		s.Older, s.Blue = rest[:len(rest)-1], rest[len(rest)-1]
		s.noteDeparture(v)
	})
}

func (s *State) noteDeparture(v Running) {
	s.Departed = append(slices.Clip(s.Departed), Departure{Version: v.Version, Bad: v.Build.Bad})
}
