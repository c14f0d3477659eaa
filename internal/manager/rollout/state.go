// Package rollout takes versions from the deploy command to the old version's
// exit. It is pure. State is what the managers log, and changes only by making a
// new State; a Driver is one leader's soft state, and says what to log next.
//
// At most one rollout is active:
//
//	Queued → Starting → Draining → Retiring → Done
//	   └────────┴→ Dropped
//
// The step into Draining is the cut, which cannot be undone. A rollout skips Retiring if
// blue is kept as a standby, and a rollback that adopts blue's processes skips Starting.
//
// Two versions run at most, except in an incident: a rollback, the deploy that follows
// one, and an urgent deploy start without waiting for older versions to leave.
package rollout

import (
	"cmp"
	"slices"
	"time"

	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/cluster/schema"
	"github.com/placewell/placewell/internal/manager/judge"
)

// The bounds on State.
const (
	MaxQueued = 16  // rollouts that have not ended
	MaxEnded  = 100 // ended rollouts, whose IDs are still recognized
	MaxBuilds = 8   // the serving build and those that rollbacks can reach
	MaxOlder  = 4   // versions before blue that still have requests in flight
	// MaxDeparted bounds the versions that have left ahead of an older one, since the catalog keeps their tables.
	MaxDeparted = 16
)

// Phase is how far a rollout has come. Its values are stored.
type Phase uint8

// The phases. Blue is the version that served before the cut, green the new one.
const (
	Queued   Phase = iota + 1
	Starting       // green starts and serves nobody
	Draining       // green serves, and blue finishes its requests
	Retiring       // blue's processes exit, and then the store fences them
	Done
	Dropped
)

// Build is what a rollout needs to know of a binary and its configuration.
type Build struct {
	// Origin is the version that first deployed it, and names its control.Release.
	Origin control.Version
	Binary string
	// Timeout is the longest that any of its requests may last.
	Timeout time.Duration
	Tables  []schema.Table
	// Commit is the revision of its source, if that is known.
	Commit string `cbor:",omitempty"`
	// Bad says that it was judged so, or that a rollback left it. A rollback goes to it only by name.
	Bad bool `cbor:",omitempty"`
}

// Request is a deploy or a rollback.
type Request struct {
	ID string
	// Build is empty for a rollback until its turn comes, unless that runs its target's binary with other settings.
	Build         Build
	Rollback      bool
	AllowBreaking bool
	// Erase, Revive and Expire are as in schema.Consent.
	Erase, Revive []schema.FieldName `cbor:",omitempty"`
	Expire        []string           `cbor:",omitempty"`
	// KeepSettings gives the build the settings that serve when its turn comes.
	KeepSettings bool
	// Again gives it the whole build that serves then, so that it starts with the present secrets.
	Again bool `cbor:",omitempty"`
	// Fresh keeps a rollback from adopting the standby, whose secrets have changed.
	Fresh bool `cbor:",omitempty"`
	// Urgent starts green, and cuts to it, even if the fleet is overloaded.
	Urgent bool `cbor:",omitempty"`
	// Patience is how long green may take to become ready.
	Patience time.Duration
	// Target is the origin of the build that a rollback restores. If it is 0, that is the latest.
	Target control.Version `cbor:",omitempty"`
	// JudgeFor is how long the version is to be compared with the one before. If it is 0, it is not.
	JudgeFor time.Duration `cbor:",omitempty"`
	// Exempt names what is meant to change, as judge.Watch does.
	Exempt []string `cbor:",omitempty"`
	// Margins says by how much it may be worse.
	Margins judge.Margins `cbor:",omitzero"`
	Note    Note
}

// consent takes the build that starts again after a restore for a rollback, since the store may hold what later builds wrote.
// That build has served, so any consent that it needed has been given.
func (s *State) consent(r Request, wall time.Time) schema.Consent {
	restores := s.Restored && s.Serving.Build.Origin != 0 && (r.Again || r.Build.Origin == s.Serving.Build.Origin)
	return schema.Consent{Breaking: r.AllowBreaking || restores, Rollback: r.Rollback || restores, Erase: r.Erase, Revive: r.Revive, Expire: r.Expire, At: wall}
}

// IsUrgent reports whether the active rollout must not wait for room. Nothing serves before the first cut, or after a
// Restart, and the requests that wait for the cut would pass for an overload that puts it off.
func (s *State) IsUrgent() bool {
	active := s.Active()
	return active.Urgent || active.Rollback || s.Restored || s.Serving.Version == 0
}

// Rollout is a Request and its history. Its times are only for people to read.
type Rollout struct {
	Request
	Version control.Version
	Phase   Phase
	// Reason says why it was dropped, or is a note on one that is done.
	Reason                         string
	Requested, Started, Cut, Ended time.Time
	// Drained, Retired and Gone are when blue's last request had ended, when it was told to
	// exit, and when it had. They may be after Ended.
	Drained, Retired, Gone time.Time
	MaxHold                time.Duration
	// Verdict and Evidence are the judge's, and Undone is the rollback that overtook it after its cut.
	Verdict, Evidence string          `cbor:",omitempty"`
	Undone            control.Version `cbor:",omitempty"`
	// Tried says on which routes it was tried on copies of requests. A manager of v0.8.0 drops it, which does no harm.
	Tried string `cbor:",omitempty"`
	// Regression says how it did worse after its verdict, unless it was seen to recover.
	Regression string `cbor:",omitempty"`
}

// Running is a version and its build. The zero value is none.
type Running struct {
	Version control.Version
	Build   Build
	// Adopted, if set, is the earlier version whose processes it took over.
	Adopted control.Version
}

// State is the logged state of all rollouts. It is never changed in place.
type State struct {
	// Lease is the length of a lease, fixed for the life of the cluster.
	Lease time.Duration
	// Last is the highest version number that has been given out.
	Last control.Version
	// Serving is the version of the latest cut. Blue is the latest before it that has not departed, until
	// it is gone.
	Serving, Blue Running
	// Older holds the versions before Blue whose drain a later cut has overtaken. They retire with Blue, unless they depart.
	Older []Running `cbor:",omitempty"`
	// Departed holds the versions that have been told to exit ahead of the others. They are gone when Blue is.
	Departed []Departure `cbor:",omitempty"`
	// Closing is the oldest version before Blue that has retired and may still be closing. It is gone when Blue is.
	// Like Older, it is used only once every manager knows it.
	Closing control.Version `cbor:",omitempty"`
	// Standby is set while Blue has drained and is kept warm for a rollback.
	Standby bool
	// StoodBy is the latest version that became a standby. It matters only while that is leased below
	// Floor, to close its modules, so a manager that would forget it has no use for it.
	StoodBy control.Version `cbor:",omitempty"`
	// Waited is how long green has been starting, or else blue standing by, as last logged.
	Waited time.Duration
	// Floor is the oldest version whose processes may be leased.
	Floor control.Version
	// Restored is set from a Restart until the next cut. Serving then stands for
	// whatever ran last, and is neither run nor admitted.
	Restored bool
	// Repeats counts the rollback commands that only repeated a rollback, and Repeated is the last such rollback.
	// A manager of v0.9.0 drops both, and then lets through a deploy that was still being built.
	Repeats  uint64          `cbor:",omitempty"`
	Repeated control.Version `cbor:",omitempty"`
	// Periods has one for each kind of task of the serving build that has a schedule, or has lost one.
	Periods map[string]schema.Period `cbor:",omitempty"`
	// Earlier holds the other builds that have served, which a rollback can restore, latest last.
	Earlier []Build
	// Rollouts is in order of version.
	Rollouts []Rollout
	Data     schema.Catalog
}

// Active returns the first rollout that has not ended, or the zero value.
func (s *State) Active() Rollout {
	return s.find(func(r Rollout) bool { return r.Phase < Done })
}

// Find returns the rollout with an ID, or the zero value.
func (s *State) Find(id string) Rollout {
	return s.find(func(r Rollout) bool { return r.ID == id })
}

// Staged is a version that nodes should run.
type Staged struct {
	Running
	Stage control.Stage
}

// Versions returns the versions that nodes should run, oldest first.
func (s *State) Versions() []Staged {
	var versions []Staged
	active := s.Active()
	for _, old := range s.leaving() {
		switch {
		case s.Standby:
			versions = append(versions, Staged{old, control.Standby})
		case old.Build.Origin != 0:
			versions = append(versions, Staged{old, control.Draining})
		}
	}
	switch {
	case s.Serving.Version == 0 || s.Restored:
	case active.Version == s.Serving.Version || s.Blue.Version != 0:
		versions = append(versions, Staged{s.Serving, control.Serving})
	default:
		versions = append(versions, Staged{s.Serving, control.Alone})
	}
	if active.Phase == Starting {
		versions = append(versions, Staged{Running{Version: active.Version, Build: active.Build}, control.Starting})
	}
	return versions
}

// NextSettings returns the version that will serve if no rollout is dropped, and the
// origin of the build whose settings it will have. The origin is 0 if there is none.
func (s *State) NextSettings() (version, origin control.Version) {
	version, origin = s.Serving.Version, s.Serving.Build.Origin
	for _, r := range s.Rollouts {
		if r.Phase > Starting {
			continue
		}
		if !r.KeepSettings && !r.Again {
			origin = cmp.Or(s.BuildOf(r.Request).Origin, origin)
		}
		version = r.Version
	}
	return version, origin
}

// Builds returns every build that runs or may yet run. Some may be listed twice.
func (s *State) Builds() []Build {
	builds := append([]Build{s.Serving.Build, s.Blue.Build}, s.Earlier...)
	for _, old := range s.Older {
		builds = append(builds, old.Build)
	}
	for _, r := range s.Rollouts {
		if r.Phase < Done {
			builds = append(builds, r.Build)
		}
	}
	return slices.DeleteFunc(builds, func(b Build) bool { return b.Origin == 0 })
}

// rollout returns the rollout of a version, or the zero value.
func (s *State) rollout(version control.Version) Rollout {
	return s.find(func(r Rollout) bool { return r.Version == version })
}

// waitingFor returns the version whose wait Waited measures, or 0.
func (s *State) waitingFor() control.Version {
	if active := s.Active(); active.Phase == Starting {
		return active.Version
	} else if s.Standby {
		return s.Blue.Version
	}
	return 0
}

func (s *State) find(match func(Rollout) bool) Rollout {
	if i := slices.IndexFunc(s.Rollouts, match); i >= 0 {
		return s.Rollouts[i]
	}
	return Rollout{}
}

// edit returns a copy of s that change has been applied to. It is handed the
// copy's rollout of the given version, or nil.
func (s *State) edit(version control.Version, change func(*State, *Rollout)) *State {
	next := *s
	next.Earlier, next.Rollouts, next.Data = slices.Clone(s.Earlier), slices.Clone(s.Rollouts), s.Data.Clone()
	var r *Rollout
	if i := slices.IndexFunc(next.Rollouts, func(r Rollout) bool { return r.Version == version }); i >= 0 {
		r = &next.Rollouts[i]
	}
	change(&next, r)
	// All rollouts share one record of the log, and these texts quote the program.
	for i := range next.Rollouts {
		r := &next.Rollouts[i]
		r.Reason, r.Evidence = control.Clip(r.Reason), control.Clip(r.Evidence)
	}
	if next.waitingFor() != s.waitingFor() {
		next.Waited = 0
	}
	// However often the serving build restarts, its standing is not forgotten.
	excess, standing := len(next.Rollouts)-next.unfinished()-MaxEnded, next.Standing(next.Serving.Version).Version
	next.Rollouts = slices.DeleteFunc(next.Rollouts, func(r Rollout) bool {
		forgotten := excess > 0 && r.Phase >= Done && r.Version != standing
		if forgotten {
			excess--
		}
		return forgotten
	})
	return &next
}

func (s *State) unfinished() int {
	n := 0
	for _, r := range s.Rollouts {
		if r.Phase < Done {
			n++
		}
	}
	return n
}

// String returns the phase's name.
func (p Phase) String() string {
	names := []string{"none", "queued", "starting", "draining", "retiring", "done", "dropped"}
	if int(p) >= len(names) {
		return "unknown"
	}
	return names[p]
}
