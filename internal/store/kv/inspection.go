package kv

// Inspection is a shard's own account of itself.
type Inspection struct {
	// Empty means that its servers run and hold no shard.
	Empty bool
	// Removed means that it has left the store, and was not asked.
	Removed bool `cbor:"-"`
	// Problem says why it gave no account.
	Problem string
	// Leader names the member of an embedded shard that serves, or that may.
	Leader string

	// The rest is set only if it serves, and then Settings has a Map.
	Settings Settings
	// Members are the present replicas of an embedded shard.
	Members []string
	// Forwarded means that followers have lately forwarded calls to it.
	Forwarded bool
	// Used means that clients have written records that it holds.
	Used bool
	// Held means that a restore has begun and not ended.
	Held bool
	// Lacking means that it does not own every slot that its map gives it.
	Lacking bool
	// Stopped means that it has gone back in time, and serves nothing until a new Generation begins.
	// Its encoded name is the one that v0.8.0 reads.
	Stopped bool `cbor:"Unconfirmed,omitempty"`
	// Rewound means that a recovery does not explain why it has stopped, so nobody may have accepted its loss.
	Rewound bool `cbor:",omitempty"`
	// Mark is where its rows stand, if they keep their history.
	Mark Mark `cbor:",omitzero"`
	// Doubtful means that the server needs a Verdict on the rows. Restarted means that it has trusted none since it started.
	Doubtful, Restarted bool `cbor:",omitempty"`
	// Database is the engine.Reading.Database of the server that gave the account.
	Database uint64 `cbor:",omitempty"`
	// Cluster and Start are those of its engine.Reading. A server of an empty shard gives them too.
	Cluster, Start uint64 `cbor:",omitempty"`
	// Unrecorded means that the database is a former standby which the rows do not name as synchronous.
	// Nameless means that its synchronous standby has no name that the rows could record.
	Unrecorded, Nameless bool `cbor:",omitempty"`
	// Split names two servers that use different databases, and Unheard one that did not show its own.
	Split, Unheard string `cbor:"-"`
	// Keeps lists the slots that it owns or is giving up.
	Keeps []Span
	// Seal is a note that the managers keep in the shard's log. It goes back in time
	// with the shard's records, and a restore removes it.
	Seal []byte
	// Restore says how far its latest restore has come.
	Restore RestoreMark `cbor:",omitzero"`
	// Backup says how far its continuous backup has come.
	Backup BackupProgress `cbor:",omitzero"`
	// Extent is what the leader last found in the backup's target, if it has looked.
	Extent *BackupExtent `cbor:",omitempty"`

	// Server is the address of the one that gave the account.
	Server string `cbor:"-" json:"-"`
}

// Answered reports whether the shard is set up and gave its account.
func (in Inspection) Answered() bool { return in.Settings.Map != nil }

// Holder says whose rows the server has.
func (in Inspection) Holder() Holder { return Holder{Shard: in.Settings.ID(), Members: in.Members} }

// Reseal replaces the seal From by To.
type Reseal struct{ From, To []byte }

// Serves reports whether the shard takes clients' writes.
func (in Inspection) Serves() bool { return in.Answered() && !in.Held && !in.Stopped }

// HoldsInstant reports whether a restore from a continuous backup has replaced the shard, and has not opened it.
func (in Inspection) HoldsInstant() bool { return in.Held && !in.Restore.ofFile() }

// Holdings says which slots a shard's snapshot has.
type Holdings struct {
	Map   *Map
	Owned []Span
	// Leaving has been given up. Its records are whole until another shard owns it.
	Leaving Span
	// Format is that of its rows. A server of v0.9.0 gives none.
	Format uint64 `cbor:",omitempty"`
}
