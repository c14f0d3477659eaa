package haproxy

import (
	"slices"
	"time"

	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/manager/admin"
)

const (
	// A gateway that is not warm gets firstShare of its requests, and all of them once it has been healthy for slowStart.
	firstShare, slowStart = 0.05, 20 * time.Second
	// A warm gateway stays so unless its node restarts, or it is down for longAbsence. An HAProxy that is short
	// of CPU marks healthy gateways down, and their slow starts would then pile the load on the others.
	longAbsence = 10 * time.Second
)

// warmth holds the machines that need no slow start.
type warmth map[string]control.Incarnation

// next marks the slots that are warm, and returns their machines.
func (w warmth) next(gateways []admin.Gateway, slotOf map[string]slot) warmth {
	next := warmth{}
	for _, g := range gateways {
		s, seated := slotOf[g.Machine]
		was, known := w[g.Machine]
		stays := known && was == g.Incarnation && was != 0 && (s.up || s.age < longAbsence)
		if s.warm = stays || s.up && s.age >= slowStart; seated && s.warm {
			slotOf[g.Machine], next[g.Machine] = s, g.Incarnation
		}
	}
	return next
}

// share returns the part of its requests that the slot's gateway should get for now. What is sent to one that
// is down goes to each request's second choice. It keeps some, so that it is used again even if this program has stopped.
func (s slot) share() float64 {
	switch {
	case s.warm:
		return 1
	case s.up:
		return min(max(float64(s.age)/float64(slowStart), firstShare), 1)
	}
	return firstShare
}

// fewestBelieved is a quarter of the warm gateways to which the managers give work, and which do not refuse it. If fewer pass
// HAProxy's checks, the fault is most likely its own, and those few could not carry the load anyway. So it then follows the plan regardless.
func fewestBelieved(gateways []admin.Gateway, slotOf map[string]slot) int {
	working := 0
	for _, g := range gateways {
		if s := slotOf[g.Machine]; s.warm && !s.refuses && slices.ContainsFunc(g.Weights, func(w float32) bool { return w > 0 }) {
			working++
		}
	}
	return (working + 3) / 4
}
