package schema

// A Period is the time for which every serving version has had one schedule for a kind of task.
type Period struct {
	// Schedule is as in control.Method. It is 0 once the kind has lost its schedule.
	Schedule uint64
	// Version is the first of those versions, and Since is its cut, in microseconds of Unix time.
	Version, Since uint64
	// After is the Since of the kind's last period with a schedule before this one, or 0. Ended is when that ended, if a time with none followed.
	After, Ended uint64 `cbor:",omitempty"`
	// MayBeOlder is set if the managers do not know the schedules of what served before that. The store's record then decides.
	MayBeOlder bool `cbor:",omitempty"`
}
