package schema

// A Period is the time for which every serving version has had one schedule for a kind of task.
type Period struct {
	// Schedule is as in control.Method.
	Schedule uint64
	// Version is the first of those versions, and Since is its cut, in microseconds of Unix time.
	Version, Since uint64
	// After is the Since of the period that this one has replaced, or 0 if the version before had no schedule for the kind.
	After uint64 `cbor:",omitempty"`
	// MayBeOlder is set if the managers do not know the schedules of what served before that. The store's record then decides.
	MayBeOlder bool `cbor:",omitempty"`
}
