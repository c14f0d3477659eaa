package kv

import (
	"errors"
	"maps"
)

// The members that an operator gives up may only be cut off, and go on as a majority of their own. A client can meet them
// if their addresses lead to them from where it is. So the managers tell each client how far the shards have come, and it uses no server that is behind.

var errSuperseded = errors.New("it serves rows from before the shard was recovered, resumed or restored; stop it for good")

// Generations has, for some shards, the least number of a Generation in which each may serve.
type Generations map[ShardID]uint64

// SetGenerations replaces what the client requires of its shards. Once it returns, nothing is sent to a server that was found behind.
func (c *Client) SetGenerations(least Generations) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if old := c.generations.Load(); old != nil && maps.Equal(*old, least) {
		return
	}
	c.generations.Store(&least)
	for _, l := range c.routes.Load().links {
		l.mu.Lock()
		if p := l.path.Load(); p != nil && l.superseded(p) {
			l.dropPath()
		}
		l.mu.Unlock()
	}
}

// superseded reports whether p led to rows that serve in too early a generation. Stopped or empty ones serve nothing, and say so themselves.
func (l *link) superseded(p *path) bool {
	d, least := &p.description, l.client.generations.Load()
	return least != nil && d.ListedIn != 0 && d.ListedIn < ListedIn((*least)[l.id]) && !d.Stopped && d.Holder.Shard != Unnamed
}
