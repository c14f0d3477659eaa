package kv

import "time"

// Nothing in a shard proves that it has its latest rows once most of its servers have restarted, or its database has while
// a server is silent. The server then raises a doubt, and serves nothing until the leading manager has asked the machines
// which commits they were told of. That takes at most a lease, unless the operator must speak for the rows.

// A Doubt names one such wait of one server, at random. 0 is none.
type Doubt uint64

// An Appeal asks for the Verdict on a Doubt.
type Appeal struct {
	Doubt Doubt `cbor:",omitempty"`
	// Waited is how long ago the server first raised it.
	Waited time.Duration `cbor:",omitempty"`
	// Term is that in which the server leads an embedded shard. A follower that has no doubt of its own gives the verdict itself.
	Term uint64 `cbor:",omitempty"`
	// Unrecorded is the Inspection.Database of rows that only the operator can vouch for; see Inspection.Unrecorded.
	Unrecorded uint64 `cbor:",omitempty"`
}

// A Verdict ends a Doubt. The shard serves if its rows descend from the commits, and otherwise stops.
type Verdict struct {
	Doubt   Doubt
	Commits []Mark `cbor:",omitempty"`
}

// Testimonies has the Testimony about each shard.
type Testimonies map[ShardID]Testimony

// Add takes commits of any shards.
func (t Testimonies) Add(commits ...Mark) {
	for _, commit := range commits {
		testimony := t[commit.Shard]
		testimony.Add(commit)
		t[commit.Shard] = testimony
	}
}

// Testimonies returns the latest commits that the client has been told of.
func (c *Client) Testimonies() Testimonies {
	all := Testimonies{}
	for _, l := range c.routes.Load().present {
		all.Add(l.witness.testimony().Commits...)
	}
	return all
}
