package kv

// Nothing in a shard proves that it has its latest rows once most of its servers have restarted, or its database has while
// a server is silent. A client that knows better may be paused or cut off, so no wait for clients is long enough. The server
// raises a doubt instead, and serves nothing until the leading manager has heard from every machine that could know.

// A Doubt names one such wait of one server, at random. 0 is none.
type Doubt uint64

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
