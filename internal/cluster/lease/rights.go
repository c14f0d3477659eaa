package lease

import (
	"slices"

	"github.com/placewell/placewell/internal/base/clock"
	"github.com/placewell/placewell/internal/cluster/control"
)

// Rights is what a node may do, on its own clock. The zero value allows nothing.
type Rights struct {
	// Until is when the node's lease ends.
	Until clock.Time
	// Floor is the oldest version that Until covers. Those from OldFloor up to it
	// keep the lease that they had, OldUntil, in which to stop.
	Floor, OldFloor control.Version
	OldUntil        clock.Time
	// ended is nil, or has the Ended of every grant. It is never changed in place.
	ended *[]control.Version
	// Standby is the latest version that is known to have become a standby.
	Standby control.Version
	// Log is that of the latest grant.
	Log uint64
	// Older and Newer are the two latest versions that the node has heard of.
	Older, Newer Window
}

// Window is the time, from From up to but not including Until, in which
// requests may be admitted to a version.
type Window struct {
	Version     control.Version
	From, Until clock.Time
}

// Admit says what to do with a request at now, which must be read after the
// request has arrived. If ok is false, refuse it. Otherwise, if version is not
// 0, pin it to that version. Otherwise hold it, and ask again at holdUntil or
// when the rights change, whichever is first.
func (r Rights) Admit(now clock.Time) (version control.Version, holdUntil clock.Time, ok bool) {
	switch {
	case now >= r.Until || r.Newer.Version == 0:
		return 0, 0, false
	case now >= r.Newer.From && now < r.Newer.Until:
		return r.Newer.Version, 0, true
	case now >= r.Newer.From:
		return 0, r.Until, true // a cut is due, and its outcome has not been heard
	case now >= r.Older.From && now < r.Older.Until:
		return r.Older.Version, 0, true
	}
	return 0, min(r.Newer.From, r.Until), true
}

// Closed reports whether no request will ever again be admitted to v. With the
// same rights, the answer changes only at Newer.From.
func (r Rights) Closed(v control.Version, now clock.Time) bool {
	return v < r.Older.Version || v < r.Newer.Version && now >= r.Newer.From
}

// Begun reports whether the instant of v's cut has passed, given that the cut is logged.
// Every right to an older version has then ended, on every node. With the same rights,
// the answer changes only at Newer.From.
func (r Rights) Begun(v control.Version, now clock.Time) bool { return r.Closed(v-1, now) }

// LeasedUntil returns when the node's processes of version v must stop working.
func (r Rights) LeasedUntil(v control.Version) clock.Time {
	switch {
	case r.hasEnded(v):
	case v >= r.Floor:
		return r.Until
	case v >= r.OldFloor:
		return r.OldUntil
	}
	return 0
}

func (r Rights) hasEnded(v control.Version) bool {
	return r.ended != nil && slices.Contains(*r.ended, v)
}

// noteEnded takes a grant's Ended. Another log may give those numbers to other builds.
func (r *Rights) noteEnded(g Grant) {
	ended := slices.Clone(g.Ended)
	if r.ended != nil && g.Log == r.Log {
		ended = append(ended, *r.ended...)
	}
	slices.Sort(ended)
	ended = slices.DeleteFunc(slices.Compact(ended), func(v control.Version) bool { return v < r.OldFloor })
	if r.ended = nil; len(ended) > 0 {
		r.ended = &ended
	}
}

// widen adds w to the windows, keeping those of the two latest versions.
func (r *Rights) widen(w Window) {
	switch {
	case w.Version == 0:
	case w.Version > r.Newer.Version:
		r.Older, r.Newer = r.Newer, w
	case w.Version == r.Newer.Version:
		r.Newer = r.Newer.union(w)
	case w.Version > r.Older.Version:
		r.Older = w
	case w.Version == r.Older.Version:
		r.Older = r.Older.union(w)
	}
}

// union may bridge a gap between two windows: a version that could be admitted
// before the gap and after it was not replaced during it.
func (w Window) union(other Window) Window {
	return Window{w.Version, min(w.From, other.From), max(w.Until, other.Until)}
}
